package io.streamlift.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.GenerationWriter;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.format.Source;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.Events;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backup and an export make of a stream that changes while it is read. */
class ChangingStreamTest {
    private static final StreamName NAME = StreamName.of("s");

    private final ChangingStream stream = new ChangingStream();
    private final List<String> failures = new CopyOnWriteArrayList<>();
    private final Progress progress = new Progress(failures::add);

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventsThatExpireMeanwhileLeaveNoHalfAppend(boolean exported) {
        stream.append(3);
        stream.beforeRead.put(1, () -> {
            stream.append(7);
            stream.first = 3;
        });

        assertThat(exported ? export() : idsIn(backUp()))
                .isEqualTo(stream.keptIds())
                .hasSize(7);
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9})
    void aRecoveryMeanwhileIsSavedAsWhatItKept(int regrown) {
        recoverBeforeTheSecondPage(regrown);

        assertThat(idsIn(backUp())).isEqualTo(stream.keptIds()).hasSize(2 + regrown);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9})
    void anExportNamesAStreamThatIsRecoveredMeanwhile(int regrown) {
        recoverBeforeTheSecondPage(regrown);

        assertThat(export()).isNotEqualTo(stream.keptIds());
        assertThat(failures).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void anExportNamesAStreamThatIsTruncatedMeanwhile(int before) {
        stream.append(5, 5);
        stream.beforeRead.put(2, () -> stream.first = before);

        assertThat(export()).hasSize(4);
        assertThat(failures).singleElement().asString().contains("from position 4 on");
    }

    @Test
    void aStreamWhoseCountOvertakesTheBackupIsSavedWithThatManyEvents() {
        stream.record = stream.record.retaining(new Retention(0, Retention.UNLIMITED, 10, false));
        stream.append(5, 5);
        stream.beforeRead.put(2, () -> {
            stream.append(2, 2, 2, 2);
            stream.first = 8;
        });

        assertThat(idsIn(backUp())).isEqualTo(stream.keptIds()).hasSize(10);
    }

    @Test
    void eventsThatOvertakeTheBackupAreAmongItsGoneIds() {
        stream.record = stream.record.retaining(new Retention(0, Retention.UNLIMITED, 1, false));
        stream.append(1);
        stream.beforeRead.put(1, () -> {
            stream.append(1, 1);
            stream.first = 2;
        });

        SavedStream saved = backUp().segments(failures::add).next().getFirst();

        assertThat(saved.firstPosition()).isEqualTo(2);
        assertThat(stream.events.subList(0, 2)).allMatch(saved.goneIds()::mayHold);
    }

    @Test
    void metadataIsSavedWithTheLimitsThatItSet() {
        stream.append(1);
        var set = new StreamMetadata(1, 1_000, Events.json("$metadata", "{}"));
        StreamRecord limited = stream.record.retaining(new Retention(0, 0, 7, false));
        stream.metadata = () -> {
            stream.record = limited;
            return new StreamSource.Described(set, limited.epoch());
        };

        SavedStream saved = backUp().segments(failures::add).next().getFirst();

        assertThat(saved.metadata()).isEqualTo(set);
        assertThat(saved.retention().maxCount()).isEqualTo(7);
    }

    @Test
    void aForkOfTheSameLengthIsCopiedAfresh() {
        stream.append(3);
        assertThat(idsIn(backUp())).isEqualTo(stream.keptIds());
        stream.events.clear();
        stream.append(3);

        assertThat(idsIn(backUp())).isEqualTo(stream.keptIds());
    }

    @Test
    void aFullRunKeepsAStreamThatItCannotReadAndNeedsNoEarlierGeneration() {
        stream.append(3);
        var _ = backUp();
        stream.beforeRead.put(2, () -> {
            throw new BackupException("down");
        });

        Generation full = backUp(true);

        assertThat(idsIn(full)).isEqualTo(stream.keptIds());
        assertThat(Verification.run(full, progress)).isEqualTo(2);
        assertThat(failures).singleElement().asString().contains("down");
    }

    @Test
    void aFullRunGoesOnFromOneThatWasInterrupted() throws IOException {
        stream.append(3);
        var _ = backUp(true);
        Files.delete(dir.resolve("part-1-of-1/000001/manifest"));
        stream.append(2);

        Generation full = backUp(true);

        assertThat(progress.counts().events()).isEqualTo(5);
        assertThat(idsIn(full)).isEqualTo(stream.keptIds());
        assertThat(Verification.run(full, progress)).isEqualTo(2);
    }

    /** The stream is appended to, erased from and truncated, also between two pages of a run, and runs are interrupted. */
    @Test
    void noGenerationHasTheContentOfAnEventThatItSavesAnErasureOf() throws IOException {
        Random random = new Random(11);
        stream.append(3);
        Runnable change = () -> {
            int end = stream.events.size();
            switch (random.nextInt(8)) {
                case 0 -> stream.first = random.nextInt(stream.first, (stream.first + end + 1) / 2);
                case 1, 2, 3 ->
                    stream.erase(random.longs(1 + random.nextInt(3), 0, end).toArray());
                default -> stream.append(1 + random.nextInt(6));
            }
        };
        for (int run = 1; run <= 150; run++) {
            IntStream.range(0, random.nextInt(5)).forEach(_ -> change.run());
            IntStream.range(0, random.nextInt(3))
                    .forEach(_ -> stream.beforeRead.put(stream.reads + 1 + random.nextInt(5), change));
            int before = stream.events.size();

            Generation generation = backUp(random.nextInt(4) == 0);

            List<StoredEvent> saved = eventsIn(generation);
            Set<Long> erased =
                    saved.stream().flatMap(event -> event.erases().stream()).collect(Collectors.toSet());
            assertThat(saved.getLast().position()).isGreaterThanOrEqualTo(before - 1);
            assertThat(saved).as("run %d", run).allSatisfy(event -> {
                assertThat(event.event().id())
                        .isEqualTo(ChangingStream.idsOf(stream.events.get((int) event.position()))
                                .getFirst());
                assertThat(erased.contains(event.position()) && event.kind() == StoredEvent.Kind.ORDINARY)
                        .isFalse();
            });
            if (random.nextInt(4) == 0) {
                Files.delete(dir.resolve("part-1-of-1/%06d/manifest".formatted(generation.number())));
            }
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void anErasureCostsOnlyItsExtentAndLeavesNothingInAFullGeneration() throws IOException {
        stream.append(4, 4, 4);
        var _ = backUp(true);
        Files.delete(dir.resolve("part-1-of-1/000001/manifest"));
        stream.erase(5);
        int reads = stream.reads;

        Generation full = backUp(true);

        assertThat(stream.reads - reads)
                .as("the last saved event, the erasure and the extent")
                .isEqualTo(3);
        assertThat(eventsIn(full))
                .hasSize(13)
                .filteredOn(StoredEvent::erased)
                .extracting(StoredEvent::position)
                .containsExactly(5L);
        List<Extent> extents = full.segments(failures::add).next().getFirst().extents();
        assertThat(dir.resolve("part-1-of-1/000002/000000.data"))
                .hasSize(extents.stream().mapToLong(Extent::storedBytes).sum());
    }

    @Test
    void aDataFileThatCannotBeReadCostsOnlyItsStreams() throws IOException {
        stream.append(3);
        Generation generation = backUp();
        Path data = dir.resolve("part-1-of-1/000001/000000.data");
        Files.delete(data);
        Files.createDirectory(data);

        var _ = Verification.run(generation, progress);

        assertThat(failures).singleElement().asString().startsWith("s: the backup is damaged");
    }

    private void recoverBeforeTheSecondPage(int regrown) {
        stream.append(2, 4, 4);
        stream.beforeRead.put(2, () -> {
            stream.recoverWith(2);
            stream.append(regrown);
        });
    }

    private Generation backUp() {
        return backUp(false);
    }

    private Generation backUp(boolean full) {
        try (GenerationWriter writer =
                new BackupDirectory(dir).begin(Part.WHOLE, new Source(new UUID(1, 1), ""), full)) {
            var backup = new StreamBackup(
                    new StreamEntry(NAME, stream.record),
                    1,
                    true,
                    writer.earlierStreams().find(NAME),
                    full,
                    System::currentTimeMillis);
            writer.writeSegment(0, segment -> {
                segment.add(NAME, backup::saved);
                try {
                    backup.update(stream, segment, progress);
                } catch (BackupException e) {
                    backup.fail(String.valueOf(e.getMessage()), segment);
                }
            });
            return writer.finish(1, false, List.of());
        }
    }

    private List<UUID> idsIn(Generation generation) {
        List<UUID> ids = new ArrayList<>();
        generation.forEachSegment(
                failures::add,
                segment -> new SavedEvents(generation)
                        .read(segment.getFirst(), (_, piece) -> ids.addAll(ChangingStream.idsOf(piece))));
        return ids;
    }

    private List<StoredEvent> eventsIn(Generation generation) {
        List<StoredEvent> events = new ArrayList<>();
        generation.forEachSegment(
                failures::add,
                segment -> new SavedEvents(generation)
                        .read(segment.getFirst(), (position, piece) -> events.addAll(piece.toEvents(position))));
        return events;
    }

    private List<UUID> export() {
        List<UUID> ids = new ArrayList<>();
        new Export(
                        _ -> stream,
                        progress,
                        () -> 1,
                        (_, stored, _) -> ids.add(stored.event().id()))
                .run(Stream.of("s"));
        return ids;
    }
}
