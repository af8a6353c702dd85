package io.streamlift.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.DamagedRange;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.Stored;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.States;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class UpkeepTest {
    private static final int DATA_BYTES = 200;
    private static final StreamName STREAM = StreamName.of("m");
    private static final long A_SCRUB_MILLIS = 60_000;

    private static final StoreSizes NEVER_ADOPTING =
            new StoreSizes(16 << 10, 32 << 10, 4 << 10, 4 << 10, 128, 2 << 10, 3, Integer.MAX_VALUE, 512);

    private final MemoryFolder folder = new MemoryFolder();
    private final ShuffledTasks tasks = new ShuffledTasks(new Random(1));
    private final List<DamagedRange> reports = new ArrayList<>();
    private final StoreSizes sizes;
    private final SealedStore store;
    private final Upkeep upkeep;
    private boolean importing;
    private long capacityBytes = Long.MAX_VALUE;
    private long nowMillis = Samples.NOW_MILLIS;

    UpkeepTest(boolean adopts) {
        sizes = adopts ? StoreSizes.TINY : NEVER_ADOPTING;
        SealedStore.format(folder, 0);
        store = new SealedStore(folder, sizes);
        upkeep = new Upkeep(
                store,
                UpkeepTimes.BRIEF,
                tasks,
                tasks,
                () -> Instant.ofEpochMilli(nowMillis),
                () -> capacityBytes - folder.sizeBytes(),
                () -> {});
    }

    @Test
    void aChunkIsMendedOnceItsKeptEventsAre() {
        seal(Samples.adding(STREAM, List.of(Samples.chunk(STREAM, 0, 4, DATA_BYTES))));
        Stored.damage(folder, stored(Kind.CHUNK).getLast());
        upkeep.scrub(reports::add);
        tasks.runFor(A_SCRUB_MILLIS);

        seal(new Seal(STREAM, new byte[1], Seal.KEEP_ALL, 1, chunks(1, 4), false));
        reports.clear();
        tasks.runFor(2 * A_SCRUB_MILLIS);

        assertThat(reports).isEmpty();
        assertThat(stored(Kind.CHUNK)).hasSize(3).allMatch(entry -> entry.value() != null);
    }

    @Test
    void truncatingInsideChunksGivesTheirSpaceBack() {
        List<StreamName> streams =
                IntStream.range(0, 10).mapToObj(i -> StreamName.of("s" + i)).toList();
        seal(streams.stream()
                .map(stream -> Samples.adding(stream, List.of(Samples.chunk(stream, 0, 30, DATA_BYTES))))
                .toArray(Seal[]::new));
        tasks.idle();
        long before = CompactionPolicy.bytesOf(store.runs(Tree.HISTORY));

        seal(streams.stream().map(stream -> Samples.truncating(stream, 29)).toArray(Seal[]::new));
        tasks.idle();

        assertThat(CompactionPolicy.bytesOf(store.runs(Tree.HISTORY))).isLessThan(before / 4);
        assertThat(streams)
                .allSatisfy(stream -> assertThat(new History(store)
                                .read(stream, 29, 30, false, 1)
                                .getFirst()
                                .events()
                                .bytes())
                        .isEqualTo(Samples.chunk(stream, 0, 30, DATA_BYTES)
                                .from(29)
                                .events()
                                .bytes()));
    }

    @Test
    void aRewriteThatMeetsDamageReportsAllOfItsTableAndWaitsUntilTheMendIsSpilled() {
        seal(Samples.adding(STREAM, chunks(0, 12)));
        List<Entry> damaged = stored(Kind.CHUNK).subList(4, 8);
        assertThat(damaged.stream().map(Entry::table).distinct()).hasSize(1);
        damaged.forEach(chunk -> Stored.damage(folder, chunk));
        upkeep.scrub(reports::add);
        seal(Samples.truncating(STREAM, 1));
        List<Boolean> wiped = new ArrayList<>();

        upkeep.wipe(_ -> 1, wiped::add);
        while (wiped.isEmpty()) {
            tasks.runFor(5);
        }
        tasks.runFor(UpkeepTimes.BRIEF.firstScrubMillis() / 2);
        assertThat(reports.stream().map(DamagedRange::from).distinct()).containsExactlyInAnyOrder(4L, 5L, 6L, 7L);

        store.apply(List.of(Samples.adding(STREAM, chunks(4, 8))), 0, 0);
        long writtenBytes = upkeep.writtenBytes();
        tasks.runFor(A_SCRUB_MILLIS);
        assertThat(upkeep.writtenBytes()).as("no rewrite is tried in vain").isEqualTo(writtenBytes);

        seal();
        tasks.runFor(A_SCRUB_MILLIS);
        assertThat(stored(Kind.CHUNK)).hasSize(11).allMatch(entry -> entry.value() != null);
    }

    @Test
    void damageThatIsNeverMendedHidesNoOther() {
        int count = 1_100;
        seal(Samples.adding(STREAM, chunks(0, count)));
        tasks.idle();
        stored(Kind.CHUNK).forEach(chunk -> Stored.damage(folder, chunk));
        upkeep.scrub(reports::add);
        tasks.runFor(A_SCRUB_MILLIS);

        assertThat(reports.stream().distinct().count()).isEqualTo(count);
    }

    @Test
    void runsStayFewAndNoFileIsLeftBehind() {
        for (int round = 0; round < 200; round++) {
            addToTenStreams(round);
            tasks.runFor(100);
            assertThat(upkeep.isCrowded()).isFalse();
        }
        tasks.idle();

        assertThat(store.runs(Tree.HISTORY)).hasSizeLessThan(15);
        assertThat(store.runs(Tree.STATES)).hasSizeLessThan(4);
        assertThat(folder.list())
                .hasSize(2 + tables(Tree.STATES).size() + tables(Tree.HISTORY).size());
        assertThat(new History(store).read(StreamName.of("s3"), 0, 200, false, Integer.MAX_VALUE))
                .hasSize(200);
    }

    @Test
    void aPeakMergesNoHistoryUntilRunsAreManyAndThenWritesEachByteOnceMore() {
        upkeep.setPeak(true);
        for (int round = 0; round < 100; round++) {
            addToTenStreams(round);
            tasks.runFor(100);
            assertThat(store.runs(Tree.STATES)).hasSizeLessThan(10);
            if (round < 29) {
                assertThat(store.runs(Tree.HISTORY)).hasSize(round + 1);
            } else {
                assertThat(store.runs(Tree.HISTORY)).hasSizeBetween(24, 36);
            }
        }
        assertThat(upkeep.writtenBytes()).isLessThan(store.spilledBytes());

        upkeep.setPeak(false);
        tasks.idle();
        assertThat(store.runs(Tree.HISTORY)).hasSizeLessThan(15);
        assertThat(new History(store).read(StreamName.of("s3"), 0, 100, false, Integer.MAX_VALUE))
                .hasSize(100);
    }

    @Test
    void aPeakThatNeverEndsNeverCrowdsTheStore() {
        upkeep.setPeak(true);
        for (int round = 0; round < 600; round++) {
            addToTenStreams(round);
            tasks.runFor(100);
            assertThat(upkeep.isCrowded()).isFalse();
        }
    }

    @Test
    void deletedHistoryIsFreedDuringAPeak() {
        upkeep.setPeak(true);
        seal(Samples.adding(STREAM, chunks(0, 100)));
        seal(new Seal(STREAM, new byte[1], Seal.DROP_ALL, 0, List.of(), false));
        tasks.idle();

        assertThat(stored(Kind.CHUNK)).isEmpty();
    }

    @Test
    void historyIsNotMergedDuringAnImportUnlessThatGoesOnForLong() {
        importing = true;
        for (int round = 0; round < 200; round++) {
            addToTenStreams(round);
            tasks.runFor(100);
            assertThat(upkeep.isCrowded()).isFalse();
            if (round == 19) {
                assertThat(store.runs(Tree.HISTORY)).hasSize(20);
            }
        }

        tasks.idle();
        assertThat(store.runs(Tree.HISTORY)).hasSizeLessThan(15);
    }

    @Test
    void theBacklogCountsMergesThatAreHeldBackAndEndsWithThem() {
        importing = true;
        IntStream.range(0, 20).forEach(this::addToTenStreams);
        tasks.drain();
        long historyBytes = CompactionPolicy.bytesOf(store.runs(Tree.HISTORY));
        assertThat(upkeep.backlogBytes()).isGreaterThanOrEqualTo(historyBytes);

        tasks.idle();

        assertThat(upkeep.backlogBytes()).isZero();
        assertThat(upkeep.writtenBytes()).isGreaterThan(historyBytes / 2);
    }

    @Test
    void aStoreThatIsCrowdedSaysSoAndRecovers() {
        for (int round = 0; round < 50; round++) {
            addToTenStreams(round);
        }
        assertThat(upkeep.isCrowded()).isTrue();
        while (!upkeep.isBehind() && tasks.hasReady()) {
            tasks.step();
        }
        assertThat(upkeep.isBehind()).isTrue();

        tasks.idle();
        assertThat(upkeep.isBehind()).isFalse();
        assertThat(upkeep.isCrowded()).isFalse();
    }

    @Test
    void truncatedHistoryGivesItsSpaceBackOnAnIdleNode() {
        seal(Samples.adding(STREAM, chunks(0, 400)));
        tasks.idle();
        seal(Samples.truncating(STREAM, 300));
        tasks.idle();

        assertThat(stored(Kind.CHUNK)).hasSizeBetween(100, 110);
        assertThat(new History(store).read(STREAM, 300, 400, false, Integer.MAX_VALUE))
                .hasSize(100);
    }

    @Test
    void deletingASmallStreamReadsNoMoreOfALargerStore() {
        seal(IntStream.range(0, 3_000).mapToObj(i -> oneChunk("s" + i, 0)).toArray(Seal[]::new));
        tasks.idle();
        store.cache().clear();
        // The spill spans all the names, as any does under traffic.
        seal(oneChunk("a", 0), Samples.dropping(StreamName.of("s1500")), oneChunk("z", 0));
        long before = folder.readBytes();

        tasks.idle();

        long indexBytes = tables(Tree.HISTORY).stream()
                .mapToLong(table -> table.info().indexBytes())
                .sum();
        assertThat(folder.readBytes() - before).isLessThan(indexBytes / 20);
    }

    @Test
    void smallDeletionsAddUpUntilTheirTableIsRewritten() {
        seal(IntStream.range(0, 9).mapToObj(i -> oneChunk("s" + i, 0)).toArray(Seal[]::new));
        Table table = tables(Tree.HISTORY).getFirst();

        for (int dropped = 0; dropped < 3; dropped++) {
            assertThat(table.isRetired()).isFalse();
            seal(Samples.dropping(StreamName.of("s" + dropped)));
            tasks.idle();
        }

        assertThat(table.isRetired()).isTrue();
    }

    @Test
    void whatIsDeletedDuringAMergeIsFreedFromItsOutput() {
        spillALongStream();
        tasks.runFor(200);
        assertThat(upkeep.backlogBytes()).isPositive();

        seal(Samples.truncating(STREAM, 1_100));
        tasks.idle();

        assertThat(stored(Kind.CHUNK)).hasSizeBetween(100, 130);
    }

    @Test
    void theScrubRemovesEvenTheLeastOfWhatWasDeleted() {
        seal(Samples.adding(STREAM, chunks(0, 400)));
        seal(Samples.truncating(STREAM, 1));
        tasks.idle();
        assertThat(stored(Kind.CHUNK)).hasSize(400);

        upkeep.scrub(reports::add);
        tasks.runFor(A_SCRUB_MILLIS);
        assertThat(stored(Kind.CHUNK)).hasSize(399);
        assertThat(stored(Tree.STATES, Kind.STATE)).hasSize(1);
    }

    @Test
    void damageIsReportedUntilItIsMendedAndThenLeavesTheDisk() {
        seal(Samples.adding(
                STREAM, List.of(Samples.chunk(STREAM, 0, 4, DATA_BYTES), Samples.chunk(STREAM, 4, 8, DATA_BYTES))));
        Stored.damage(folder, stored(Kind.CHUNK).getLast());
        upkeep.scrub(reports::add);
        tasks.runFor(A_SCRUB_MILLIS);
        assertThat(reports).hasSizeGreaterThan(2).containsOnly(new DamagedRange(STREAM, 4, 8));

        seal(Samples.adding(STREAM, chunks(3, 6)));
        reports.clear();
        tasks.runFor(A_SCRUB_MILLIS);
        assertThat(reports).containsOnly(new DamagedRange(STREAM, 6, 8));

        seal(Samples.adding(STREAM, chunks(6, 8)));
        reports.clear();
        tasks.runFor(A_SCRUB_MILLIS);
        assertThat(reports).isEmpty();
        assertThat(stored(Kind.CHUNK)).allMatch(entry -> entry.value() != null);
    }

    @Test
    void mergingGoesOnPastDamageAndKeepsAnOlderIntactCopy() {
        seal(Samples.adding(STREAM, chunks(0, 3)));
        seal(Samples.adding(STREAM, chunks(1, 2)));
        List<Entry> copies = stored(Kind.CHUNK);
        Stored.damage(folder, copies.get(0));
        Stored.damage(folder, copies.get(1));
        mergeWithOtherStreams();

        assertThat(stored(Kind.CHUNK).stream().map(entry -> entry.first() + " " + (entry.value() != null)))
                .containsExactly("0 false", "1 true", "2 true");
    }

    @Test
    void aDamagedStateIsNotMergedAwayInFavourOfAnOlderOne() {
        seal(Samples.adding(STREAM, List.of()));
        seal(Samples.adding(STREAM, List.of()));
        Stored.damage(folder, stored(Tree.STATES, Kind.STATE).getFirst());
        assertThatThrownBy(this::mergeWithOtherStreams).isInstanceOf(DamagedException.class);

        assertThat(stored(Tree.STATES, Kind.STATE)).hasSize(2);
        assertThatThrownBy(() -> new States(store).load(STREAM)).isInstanceOf(DamagedException.class);
    }

    @Test
    void aDamagedStateThatHasBeenReplacedIsCarriedAlongAndHidesTheOlderOne() {
        seal(Samples.adding(STREAM, List.of()));
        seal(Samples.adding(STREAM, List.of()));
        Stored.damage(folder, stored(Tree.STATES, Kind.STATE).getFirst());
        for (int round = 0; round < 30; round++) {
            addToTenStreams(round);
        }
        store.apply(List.of(Samples.adding(STREAM, List.of())), 0, 0);
        tasks.idle();

        assertThat(stored(Tree.STATES, Kind.STATE)).singleElement().matches(entry -> entry.value() == null);
    }

    @Test
    void theScrubFindsADamagedState() {
        seal(Samples.adding(STREAM, List.of()));
        Stored.damage(folder, stored(Tree.STATES, Kind.STATE).getFirst());
        upkeep.scrub(reports::add);
        assertThatThrownBy(() -> tasks.runFor(A_SCRUB_MILLIS)).isInstanceOf(DamagedException.class);
    }

    @Test
    void anUnreadableChunkSparesItsNeighboursAndIsReportedUntilItIsMended() {
        seal(Samples.adding(STREAM, chunks(0, 3)));
        refuseReadsOf(stored(Kind.CHUNK).get(1));
        assertThat(readFrom(0)).hasSize(1);
        assertThat(readFrom(2)).hasSize(1);
        upkeep.scrub(reports::add);
        tasks.runFor(A_SCRUB_MILLIS);
        assertThat(reports).containsOnly(new DamagedRange(STREAM, 1, 2));

        seal(Samples.adding(STREAM, chunks(1, 2)));
        tasks.runFor(A_SCRUB_MILLIS);
        assertThat(readFrom(0)).hasSize(3);
        assertThat(stored(Kind.CHUNK)).allMatch(entry -> entry.value() != null);
    }

    @Test
    void aMergeWaitsForADiskThatIsAway() {
        seal(Samples.adding(STREAM, chunks(0, 3)));
        Entry away = stored(Kind.CHUNK).get(1);
        refuseReadsOf(away);
        IntStream.range(0, 30).forEach(this::addToTenStreams);
        tasks.runFor(60_000);

        folder.refuseReads(away.table().toString(), -1);
        tasks.idle();
        assertThat(away.table().isRetired()).isTrue();
        assertThat(readFrom(0)).hasSize(3);
    }

    @Test
    void mergesGoRoundASectorThatStaysBadAndKeepItsBytes() {
        seal(Samples.adding(STREAM, chunks(0, 3)));
        Entry bad = stored(Kind.CHUNK).get(1);
        refuseReadsOf(bad);
        mergeWithOtherStreams();
        tasks.runFor(86_400_000);

        assertThat(store.runs(Tree.HISTORY)).hasSizeLessThan(8);
        assertThat(readFrom(0)).hasSize(1);
        assertThat(readFrom(2)).hasSize(1);
        folder.refuseReads(bad.table().toString(), -1);
        assertThat(readFrom(0)).hasSize(3);
    }

    @Test
    void damageInManyRunsDoesNotStopTheSpills() {
        for (int round = 0; round < 60; round++) {
            StreamName stream = StreamName.of("damaged" + round);
            seal(Samples.adding(stream, List.of(Samples.chunk(stream, 0, 1, DATA_BYTES))));
            Stored.damage(
                    folder,
                    Stored.entries(store.runs(Tree.HISTORY).subList(0, 1)).stream()
                            .filter(entry -> entry.kind() == Kind.CHUNK)
                            .findFirst()
                            .orElseThrow());
            for (int i = 0; i < 3; i++) {
                addToTenStreams(3 * round + i);
            }
            tasks.runFor(5_000);
            assertThat(upkeep.isCrowded()).isFalse();
        }
    }

    @Test
    void anUnreadableStateIsNotCalledDamagedAndSparesItsNeighbour() {
        StreamName before = StreamName.of("a");
        seal(Samples.adding(before, List.of()), Samples.adding(STREAM, List.of()));
        refuseReadsOf(stored(Tree.STATES, Kind.STATE).getFirst());

        assertThat(new States(store).scan(null, 1)).hasSize(1);
        assertThatThrownBy(() -> new States(store).scan(null, 2)).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(this::mergeWithOtherStreams).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void theSpareCopiesStandInForAnUnreadableManifestAndIndex() {
        seal(Samples.adding(STREAM, chunks(0, 3)));
        Table table = tables(Tree.HISTORY).getFirst();
        folder.refuseReads(table.toString(), table.info().valueBytes());
        folder.refuseReads("manifest-a", 0);
        try (SealedStore reopened = new SealedStore(folder, sizes)) {
            assertThat(new History(reopened).read(STREAM, 0, 3, false, 1 << 20)).hasSize(3);
        }

        upkeep.scrub(reports::add);
        tasks.runFor(A_SCRUB_MILLIS);
        assertThat(tables(Tree.HISTORY)).isNotEmpty().allMatch(Table::copiesAgree);
    }

    @Test
    void aLongStreamIsMergedOnlyAsFarAsThereIsRoom() {
        spillALongStream();
        int runs = store.runs(Tree.HISTORY).size();
        capacityBytes = folder.sizeBytes() * 3 / 2;

        for (int step = 0; step < 2_000; step++) {
            tasks.runFor(5);
            assertThat(folder.sizeBytes()).isLessThanOrEqualTo(capacityBytes);
        }

        assertThat(store.runs(Tree.HISTORY)).hasSizeLessThan(runs / 2);
        assertThat(readFrom(0)).hasSize(1_200);
    }

    @Test
    void aMergeNeedsLittleRoomHoweverLongTheStream() {
        for (int first = 0; first < 1_200; first += 300) {
            seal(Samples.adding(
                    STREAM,
                    IntStream.range(first, first + 300)
                            .mapToObj(at -> Samples.chunk(STREAM, at, at + 1, 2_000))
                            .toList()));
        }
        capacityBytes = folder.sizeBytes() * 6 / 5;

        for (int step = 0; step < 4_000; step++) {
            tasks.runFor(5);
            assertThat(folder.sizeBytes()).isLessThanOrEqualTo(capacityBytes);
        }

        assertThat(store.runs(Tree.HISTORY)).hasSize(1);
        assertThat(readFrom(0)).hasSize(1_200);
    }

    @Test
    void aLongStreamIsMergedOnADiskThatIsTwoThirdsFull() {
        spillALongStream();
        capacityBytes = folder.sizeBytes() * 3 / 2;

        tasks.idle();

        assertThat(store.runs(Tree.HISTORY)).hasSize(1);
    }

    /** The stream was dropped and written again, shorter. What the first copy had beyond that must never come back. */
    @Test
    void aCutHoldsAtEveryStepOfALongStreamsMerge() {
        seal(Samples.adding(STREAM, chunks(0, 3_000)));
        seal(Samples.adding(STREAM, chunks(3_000, 3_200)));
        seal(new Seal(STREAM, STREAM.utf8(), Seal.DROP_ALL, 0, chunks(0, 200), false));
        seal(new Seal(STREAM, STREAM.utf8(), Seal.KEEP_ALL, 50, chunks(200, 400), false));
        seal(Samples.adding(STREAM, chunks(400, 600)));
        List<SortedRun> inputs = store.runs(Tree.HISTORY).subList(0, 4);
        var findings = new Findings(store, new Lane(tasks, tasks), A_SCRUB_MILLIS);
        var merge = new Compaction(
                store, Tree.HISTORY, inputs, null, nowMillis, findings, new LeftOut(Stream::empty), null);

        for (boolean finished = false; !finished; ) {
            finished = merge.step(0);
            try (var restarted = new SealedStore(folder, sizes)) {
                var history = new History(restarted);
                assertThat(history.read(STREAM, 50, 3_200, false, Integer.MAX_VALUE))
                        .hasSize(550);
                assertThat(history.read(STREAM, 49, 50, false, 1)).isEmpty();
                assertThat(history.read(STREAM, 3_100, 3_200, false, 1)).isEmpty();
            }
        }

        assertThat(store.runs(Tree.HISTORY)).hasSize(2);
    }

    /** Each misreads its own copy, at a time when the other's reads well. */
    @Test
    void twoMergesDoNotEachLeaveOutOneOfTwoCopies() {
        seal(Samples.adding(STREAM, chunks(0, 1)));
        seal(Samples.adding(STREAM, chunks(1, 2)));
        seal(Samples.adding(STREAM, chunks(0, 1)));
        seal(Samples.adding(STREAM, chunks(2, 20)));
        List<SortedRun> runs = store.runs(Tree.HISTORY);
        var ofNewer = new LeftOut(Stream::empty);
        Compaction newer = misreadingItsFirstChunk(runs.subList(0, 2), ofNewer);
        assertThat(newer.step(0)).isFalse();
        assertThat(newer.obstacle()).isNull();

        Compaction older = misreadingItsFirstChunk(runs.subList(2, 4), new LeftOut(() -> Stream.of(ofNewer)));
        for (Compaction merge : List.of(older, newer)) {
            for (boolean over = false; !over; ) {
                over = merge.step(0) || merge.obstacle() != null;
            }
        }

        assertThat(readFrom(0)).hasSize(20);
    }

    private Compaction misreadingItsFirstChunk(List<SortedRun> inputs, LeftOut leftOut) {
        Entry first = Stored.entries(inputs).getFirst();
        folder.misread(first.table().toString(), first.offset(), 3);
        var findings = new Findings(store, new Lane(tasks, tasks), A_SCRUB_MILLIS);
        return new Compaction(store, Tree.HISTORY, inputs, null, nowMillis, findings, leftOut, null);
    }

    /** No table holds that stream alone, so none can be freed before the merge has been through all of it. */
    @Test
    void aMergeWhoseRoomIsTakenGivesBackWhatItHasWritten() {
        assumeTrue(sizes.equals(NEVER_ADOPTING), "a merge that adopts these tables writes next to nothing");
        for (int round = 0; round < 30; round++) {
            seal(
                    oneChunk("a", round),
                    Samples.adding(STREAM, chunks(40 * round, 40 * round + 40)),
                    oneChunk("z", round));
        }
        long before = folder.sizeBytes();
        while (folder.sizeBytes() < before * 5 / 4) {
            tasks.runFor(5);
        }

        capacityBytes = 0;
        tasks.idle();

        assertThat(folder.sizeBytes()).isLessThanOrEqualTo(before);
        assertThat(store.runs(Tree.HISTORY))
                .as("the inputs, and the first stream's output")
                .hasSize(31);
        assertThat(readFrom(0)).hasSize(1_200);
    }

    private static Seal oneChunk(String name, int position) {
        StreamName stream = StreamName.of(name);
        return Samples.adding(stream, List.of(Samples.chunk(stream, position, position + 1, 400)));
    }

    private void spillALongStream() {
        for (int first = 0; first < 1_200; first += 40) {
            seal(Samples.adding(STREAM, chunks(first, first + 40)));
        }
    }

    @Test
    void theScrubRestoresTheSpareCopyOfAnIndex() {
        seal(Samples.adding(STREAM, chunks(0, 3)));
        Table table = tables(Tree.HISTORY).getFirst();
        folder.flipBit(table.toString(), Byte.SIZE * (table.info().valueBytes() + 5L));
        upkeep.scrub(reports::add);
        tasks.runFor(A_SCRUB_MILLIS);

        assertThat(tables(Tree.HISTORY)).isNotEmpty().allMatch(Table::copiesAgree);
        assertThat(reports).isEmpty();
    }

    @Test
    void idsAreLeftOutOnceNobodyWillAskForThem() {
        seal(Samples.adding(STREAM, List.of(Samples.chunk(STREAM, 0, 30, DATA_BYTES))));
        assertThat(stored(Kind.IDS)).hasSize(1);

        nowMillis += Limits.ID_MEMORY_MILLIS + 1;
        mergeWithOtherStreams();
        assertThat(stored(Kind.IDS)).isEmpty();
    }

    private void refuseReadsOf(Entry entry) {
        folder.refuseReads(entry.table().toString(), entry.offset());
    }

    private List<Chunk> readFrom(long position) {
        return new History(store).read(STREAM, position, Long.MAX_VALUE, false, Integer.MAX_VALUE);
    }

    private void mergeWithOtherStreams() {
        for (int round = 0; round < 30; round++) {
            addToTenStreams(round);
        }
        tasks.idle();
    }

    private void addToTenStreams(int position) {
        seal(IntStream.range(0, 10)
                .mapToObj(i -> StreamName.of("s" + i))
                .map(stream ->
                        Samples.adding(stream, List.of(Samples.chunk(stream, position, position + 1, DATA_BYTES))))
                .toArray(Seal[]::new));
    }

    private void seal(Seal... seals) {
        store.apply(List.of(seals), 0, 0);
        store.spillNow(nowMillis);
        upkeep.spilled(importing);
    }

    private static List<Chunk> chunks(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(at -> Samples.chunk(STREAM, at, at + 1, DATA_BYTES))
                .toList();
    }

    private List<Table> tables(Tree tree) {
        return store.runs(tree).stream().flatMap(run -> run.tables().stream()).toList();
    }

    private List<Entry> stored(Kind kind) {
        return stored(Tree.HISTORY, kind);
    }

    private List<Entry> stored(Tree tree, Kind kind) {
        return Stored.entries(store.runs(tree)).stream()
                .filter(entry -> entry.is(STREAM.utf8(), kind))
                .toList();
    }
}
