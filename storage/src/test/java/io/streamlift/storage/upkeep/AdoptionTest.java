package io.streamlift.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.Stored;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.task.Lane;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Merges take over the tables of long streams without copying them. */
class AdoptionTest {
    private static final StreamName LONG = StreamName.of("m");
    private static final int DATA_BYTES = 500;
    private static final int CHUNKS_A_SPILL = 14;

    private final MemoryFolder folder = new MemoryFolder();
    private final ShuffledTasks tasks = new ShuffledTasks(new Random(1));
    private final SealedStore store;

    AdoptionTest() {
        SealedStore.format(folder, 0);
        store = new SealedStore(folder, StoreSizes.TINY);
    }

    @Test
    void aLongStreamIsWrittenOnce() {
        IntStream.range(0, 6).forEach(this::spillAmongShortStreams);
        List<Table> before = tablesOfLongStream();

        Compaction merge = mergeAll();
        finish(merge, () -> assertThat(positionsAfterRestart()).isEqualTo(range(0, 6 * CHUNKS_A_SPILL)));

        assertThat(store.runs(Tree.HISTORY)).hasSize(1);
        assertThat(tablesOfLongStream())
                .hasSize(6)
                .containsExactlyInAnyOrderElementsOf(before)
                .noneMatch(Table::isRetired);
        assertThat(merge.writtenBytes()).isLessThan(2_000);
    }

    @Test
    void aTableOfWhichAnyPartIsDeletedOrStoredTwiceIsCopied() {
        IntStream.range(0, 6).forEach(this::spillAmongShortStreams);
        List<Table> before = tablesOfLongStream().reversed();
        int end = 6 * CHUNKS_A_SPILL - 1;
        spill(new Seal(LONG, LONG.utf8(), end, 1, chunks(2 * CHUNKS_A_SPILL + 5, 2 * CHUNKS_A_SPILL + 6), false));

        finish(mergeAll(), () -> assertThat(positionsAfterRestart()).isEqualTo(range(1, end)));

        assertThat(before.stream().map(Table::isRetired)).containsExactly(true, false, true, false, false, true);
        assertThat(Stored.entries(store.runs(Tree.HISTORY)))
                .filteredOn(entry -> entry.is(LONG.utf8(), Kind.CHUNK))
                .hasSize(end - 1);
    }

    @Test
    void aMergeThatIsAbandonedAtAnyStepKeepsThem() {
        IntStream.range(0, 6).forEach(this::spillAmongShortStreams);
        for (int steps = 1; store.runs(Tree.HISTORY).size() > 1; steps++) {
            Compaction merge = mergeAll();
            boolean finished = false;
            for (int step = 0; step < steps && !finished; step++) {
                finished = merge.step(0);
            }
            if (!finished) {
                merge.abandon();
            }
            while (store.files(Tree.HISTORY).deleteSome(Long.MAX_VALUE)) {
                assertThat(positionsAfterRestart()).isEqualTo(range(0, 6 * CHUNKS_A_SPILL));
            }
        }
        assertThat(tablesOfLongStream()).hasSize(6).noneMatch(Table::isRetired);
    }

    private void spillAmongShortStreams(int round) {
        spill(
                shortSeal("a", round),
                Samples.adding(LONG, chunks(round * CHUNKS_A_SPILL, (round + 1) * CHUNKS_A_SPILL)),
                shortSeal("z", round));
    }

    private static Seal shortSeal(String name, int position) {
        StreamName stream = StreamName.of(name);
        return Samples.adding(stream, List.of(Samples.chunk(stream, position, position + 1, 10)));
    }

    private void spill(Seal... seals) {
        store.apply(List.of(seals), 0, 0);
        store.spillNow(Samples.NOW_MILLIS);
    }

    private Compaction mergeAll() {
        var findings = new Findings(store, new Lane(tasks, tasks), 1_000);
        return new Compaction(
                store,
                Tree.HISTORY,
                store.runs(Tree.HISTORY),
                null,
                Samples.NOW_MILLIS,
                findings,
                new LeftOut(Stream::empty),
                null);
    }

    private static void finish(Compaction merge, Runnable afterEachStep) {
        for (boolean finished = false; !finished; afterEachStep.run()) {
            finished = merge.step(0);
        }
    }

    private List<Long> positionsAfterRestart() {
        try (var restarted = new SealedStore(folder, StoreSizes.TINY)) {
            restarted.requireNoFileMissing();
            return range(0, 7 * CHUNKS_A_SPILL).stream()
                    .filter(at -> !new History(restarted)
                            .read(LONG, at, at + 1, false, 1)
                            .isEmpty())
                    .toList();
        }
    }

    private List<Table> tablesOfLongStream() {
        return store.runs(Tree.HISTORY).stream()
                .flatMap(run -> run.tables().stream())
                .filter(table -> table.info().holdsOneStream()
                        && Arrays.equals(table.info().firstName(), LONG.utf8()))
                .toList();
    }

    private static List<Long> range(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }

    private static List<Chunk> chunks(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(at -> Samples.chunk(LONG, at, at + 1, DATA_BYTES))
                .toList();
    }
}
