package io.streamlift.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.EarlierStreams;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.GenerationWriter;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.format.Source;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.store.BucketStore;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Backs up and prunes in a {@link FlakyBucket}, also while another run is paused. After every step, the last finished generation must have
 * all that any run has reported as saved. {@code -Dseeds=N} runs more.
 */
class FlakyBucketTest {
    private static final Source SOURCE = new Source(new UUID(1, 1), "");
    private static final int STREAMS = 4;
    private static final int STEPS = 30;

    /** Four seconds after the time of every event. */
    private static final long RUN_MILLIS = 5_000;

    private static final double FAULT_SHARE = 0.01;

    private final FlakyBucket.Server server = new FlakyBucket.Server();
    private final List<ChangingStream> streams =
            Stream.generate(ChangingStream::new).limit(STREAMS).toList();
    private final List<String> damage = new CopyOnWriteArrayList<>();
    private final Progress progress = new Progress(damage::add);

    /** How many events each stream had when the last successful run began. */
    private final int[] promised = new int[STREAMS];

    private BucketStore.Sizes sizes = new BucketStore.Sizes(300, 1_024, Duration.ZERO);
    private SplittableRandom random = new SplittableRandom(0);
    private boolean hasBackup;
    private int pausedRuns;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatWasReportedAsSavedCanAlwaysBeRestored(long seed) {
        random = new SplittableRandom(seed);
        for (int step = 0; step < STEPS; step++) {
            step();
        }

        backUp(connect(0), true);
        prune(connect(0), 1);
        requireRestorable(connect(0));
        assertThat(connect(0).generations(Part.WHOLE)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPruneSparesTheLastCopyOfEventsThatARecoveryGaveUp(boolean wereTheFirst) {
        ChangingStream stream =
                recoverAfterABackup(wereTheFirst ? 6 : 4, new Retention(wereTheFirst ? 2 : 0, 0, 0, false, 0));

        assertThatThrownBy(() -> prune(connect(0), 1)).hasMessageContaining("has given up, in [s0]");

        stream.first = 6;
        stream.record = stream.record.retaining(Retention.EVERYTHING.from(6));
        backUp(connect(0), true);
        prune(connect(0), 1);
        assertThat(connect(0).generations(Part.WHOLE)).hasSize(1);
    }

    @Test
    void anEntryThatOnlyPointsIntoAnEarlierGenerationIsNoCopy() {
        ChangingStream stream = streams.getFirst();
        stream.append(2, 2);
        backUp(connect(0), false);
        streams.getLast().append(3);
        backUp(connect(0), false);
        stream.recoverWith(0);
        backUp(connect(0), false);

        assertThatThrownBy(() -> prune(connect(0), 1)).hasMessageContaining("has given up, in [s0]");
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0, 0", "2, 0, 0, 2", "2, 0, 7, 0", "2, 1000, 0, 0"})
    void aRecoveryThatLostNothingButWhatWasToGoStopsNoPrune(
            long first, long maxAgeMillis, long maxCount, long truncatedBelow) {
        recoverAfterABackup(6, new Retention(first, maxAgeMillis, maxCount, false, truncatedBelow));

        prune(connect(0), 1);

        assertThat(connect(0).generations(Part.WHOLE)).hasSize(1);
    }

    /** Of six saved events, the stream is left with those below that end which the retention keeps. It gains three, and is saved in full. */
    private ChangingStream recoverAfterABackup(int end, Retention left) {
        ChangingStream stream = streams.getFirst();
        stream.append(2, 2, 2);
        backUp(connect(0), false);
        stream.record = stream.record.retaining(left);
        stream.first = (int) left.firstPosition();
        stream.recoverWith(end);
        stream.append(3);
        backUp(connect(0), true);
        return stream;
    }

    @Test
    void aPruneSparesWhatARunningBackupMayBuildOn() {
        backUp(connect(0), false);
        backUp(connect(0), true);
        try (var _ = connect(0).begin(Part.WHOLE, SOURCE, false)) {
            assertThatThrownBy(() -> prune(connect(0), 1)).hasMessageContaining("generation 3 of part 1/1 is running");
        }

        assertThat(connect(0).generations(Part.WHOLE)).hasSize(3);
    }

    @Test
    void aRunThatHasBeenOvertakenAndPrunedReportsNoSuccess() {
        try (GenerationWriter slow = connect(0).begin(Part.WHOLE, SOURCE, false)) {
            slow.writeSegment(0, _ -> {});
            backUp(connect(0), true);
            prune(connect(0), 1);

            assertThatThrownBy(() -> slow.finish(1, false, List.of())).hasMessageContaining("has finished first");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunThatOverlapsAFullOneKeepsNoEarlierGenerationFromThePrune(boolean isKilled) {
        streams.forEach(stream -> stream.append(3));
        backUp(connect(0), false);
        try (GenerationWriter full = connect(0).begin(Part.WHOLE, SOURCE, true);
                GenerationWriter scheduled = connect(0).begin(Part.WHOLE, SOURCE, false)) {
            fill(scheduled, false);
            fill(full, true);
            var _ = full.finish(1, false, List.of());
            if (!isKilled) {
                assertThatThrownBy(() -> scheduled.finish(1, false, List.of())).hasMessageContaining("a full run");
            }
        }

        backUp(connect(0), false);
        prune(connect(0), 1);

        assertThat(connect(0).generations(Part.WHOLE).getFirst().number()).isEqualTo(2);
        requireRestorable(connect(0));
    }

    @Test
    void aPruneFailsIfTheLastGenerationBuildsOnThoseBeforeAFullOne() {
        streams.forEach(stream -> stream.append(3));
        backUp(connect(0), false);
        backUp(connect(0), true);
        String manifest = "part-1-of-1/000002/manifest";
        byte[] late = requireNonNull(server.objects.remove(manifest));
        String index = "part-1-of-1/000002/000000.index";
        byte[] lateIndex = requireNonNull(server.objects.remove(index));
        server.objects.remove("part-1-of-1/000002/000000.checkpoint");
        backUp(connect(0), false);
        server.objects.put(index, lateIndex);
        server.objects.put(manifest, late);

        assertThatThrownBy(() -> prune(connect(0), 1)).hasMessageContaining("before the full one, 2");
    }

    @Test
    void aRunFailsWhereNoListingShowsItsGeneration() {
        server.listsNothing = true;

        assertThatThrownBy(() -> backUp(connect(0), false)).hasMessageContaining("no command would find the backup");
    }

    @Test
    void shortStreamsShareTheirRequests() {
        sizes = BucketStore.Sizes.USUAL;
        streams.forEach(stream -> IntStream.range(0, 100).forEach(_ -> stream.append(4)));
        backUp(connect(0), false);
        server.gets.set(0);

        requireRestorable(connect(0));

        assertThat(server.gets).as("the requests for 400 extents").hasValueLessThan(20);
    }

    private void step() {
        streams.get(random.nextInt(STREAMS)).append(random.nextInt(1, 7), random.nextInt(1, 7));
        server.deliverSome(random);
        try (BackupDirectory directory = connect(FAULT_SHARE)) {
            switch (hasBackup ? random.nextInt(5) : 0) {
                case 0, 1 -> backUp(directory, random.nextInt(2) == 0);
                case 2, 3 -> prune(directory, random.nextInt(1, 3));
                default -> verify(directory);
            }
        } catch (UncheckedIOException e) {
            assertThat(e).hasMessageContaining("no answer");
        } catch (BackupException e) {
            assertThat(e).hasMessageMatching(".*(has finished first|nothing is deleted).*");
        }
        damage.clear();
        server.deliverSome(random);
        if (hasBackup) {
            requireRestorable(connect(0));
        }
    }

    private BackupDirectory connect(double faultShare) {
        return new BackupDirectory(
                new BucketStore(new FlakyBucket(server, random.nextLong(), faultShare, this::runOthers), sizes));
    }

    private void runOthers() {
        if (pausedRuns < 1) {
            pausedRuns++;
            IntStream.range(0, random.nextInt(1, 4)).forEach(_ -> step());
            pausedRuns--;
        }
    }

    private void backUp(BackupDirectory directory, boolean full) {
        int[] sizesAtStart =
                streams.stream().mapToInt(stream -> stream.events.size()).toArray();
        try (GenerationWriter writer = directory.begin(Part.WHOLE, SOURCE, full)) {
            fill(writer, full);
            var _ = writer.finish(RUN_MILLIS, false, List.of());
        }
        hasBackup = true;
        IntStream.range(0, STREAMS).forEach(index -> promised[index] = Math.max(promised[index], sizesAtStart[index]));
    }

    private void fill(GenerationWriter writer, boolean full) {
        EarlierStreams earlier = writer.earlierStreams();
        for (int number = 0; number < STREAMS / 2; number++) {
            int first = 2 * number;
            writer.writeSegment(number, segment -> {
                for (int index = first; index < first + 2; index++) {
                    StreamName name = StreamName.of("s" + index);
                    ChangingStream stream = streams.get(index);
                    var backup = new StreamBackup(
                            new StreamEntry(name, stream.record), 1, false, earlier.find(name), full, () -> 1);
                    segment.add(name, backup::saved);
                    backup.update(stream, segment, progress);
                }
            });
        }
    }

    private void prune(BackupDirectory directory, int keep) {
        Generation last = lastIn(directory);
        List<Generation> unneeded = Prune.unneeded(last, keep, progress);
        Prune.requireNoLastCopies(last, unneeded);
        for (Generation generation : unneeded) {
            int madeBefore = server.made.size();
            try {
                generation.delete();
            } catch (BackupException e) {
                if (!String.valueOf(e.getMessage()).contains("still has files")) {
                    throw e;
                }
                // That is true only if a write that was held up, or a paused run, has put one there meanwhile.
                assertThat(server.made.stream().skip(madeBefore))
                        .anyMatch(
                                key -> String.valueOf(e.getMessage()).contains(key.substring(0, key.lastIndexOf('/'))));
                return;
            }
        }
    }

    /** A server that does not answer must not pass for damage, for which a restore would cut streams short. */
    private void verify(BackupDirectory directory) {
        pausedRuns++;
        try {
            requireRestorable(directory);
        } finally {
            pausedRuns--;
        }
    }

    private void requireRestorable(BackupDirectory directory) {
        Generation last = lastIn(directory);
        SavedEvents events = new SavedEvents(last);
        List<List<UUID>> restored = new ArrayList<>();
        last.forEachSegment(
                damage::add,
                segment -> segment.forEach(saved -> {
                    restored.add(new ArrayList<>());
                    events.read(saved, (_, piece) -> restored.getLast().addAll(ChangingStream.idsOf(piece)));
                }));

        assertThat(damage).isEmpty();
        assertThat(restored).hasSize(STREAMS);
        for (int index = 0; index < STREAMS; index++) {
            List<UUID> ids = restored.get(index);
            assertThat(ids)
                    .hasSizeGreaterThanOrEqualTo(promised[index])
                    .isEqualTo(streams.get(index).keptIds().subList(0, ids.size()));
        }
    }

    private Generation lastIn(BackupDirectory directory) {
        return directory.finished(null, 0, damage::add).getFirst();
    }
}
