package io.streamlift.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Samples;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.ScrubProgress;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.StoreSizes;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScrubPaceTest {
    private static final StreamName STREAM = StreamName.of("s");
    private static final long FIRST_MILLIS = 10;
    private static final long LONGEST_PASS_MILLIS = 500;
    private static final UpkeepTimes TIMES = new UpkeepTimes(1_000, FIRST_MILLIS, 100_000, LONGEST_PASS_MILLIS);

    private final MemoryFolder folder = new MemoryFolder();
    private final ShuffledTasks tasks = new ShuffledTasks(new Random(1));
    private long nowMillis = Samples.NOW_MILLIS;

    @Test
    void aPassEndsInTimeWhateverTheSize() {
        for (int chunks : new int[] {10, 100, 2_000}) {
            MemoryFolder files = new MemoryFolder();
            SealedStore store = filled(files, chunks);
            upkeepOf(store).scrub(_ -> {});

            tasks.runFor(FIRST_MILLIS + LONGEST_PASS_MILLIS);

            assertThat(store.scrub(Tree.HISTORY)).as("%d chunks", chunks).isEqualTo(new ScrubProgress(0, nowMillis));
        }
    }

    @Test
    void theAgeCountsFromTheLastPassAndOutlastsARestart() {
        Upkeep upkeep = upkeepOf(filled(folder, 10));
        upkeep.scrub(_ -> {});
        tasks.runFor(FIRST_MILLIS + LONGEST_PASS_MILLIS);
        nowMillis += 5_000;

        assertThat(upkeepOf(new SealedStore(folder, StoreSizes.TINY)).scrubAgeMillis())
                .isEqualTo(5_000);

        tasks.runFor(TIMES.nextScrubMillis() + LONGEST_PASS_MILLIS);
        assertThat(upkeep.scrubAgeMillis()).isZero();
    }

    @Test
    void aPassEndsByMergingRunsThatWouldOtherwiseStayApart() {
        SealedStore.format(folder, 0);
        SealedStore store = new SealedStore(
                folder, new StoreSizes(1 << 20, 1 << 20, 1 << 20, 4 << 10, 128, 2 << 10, 10, 1 << 20, 0));
        int end = 0;
        for (int events : new int[] {40, 40, 40, 40, 40, 40, 4, 4, 4, 4, 4, 4}) {
            store.apply(
                    List.of(Samples.adding(STREAM, List.of(Samples.chunk(STREAM, end, end + events, 1_000)))), 0, 0);
            store.spillNow(Samples.NOW_MILLIS);
            end += events;
        }
        Upkeep upkeep = upkeepOf(store);
        upkeep.spilled(false);
        tasks.runFor(LONGEST_PASS_MILLIS);
        assertThat(store.runs(Tree.HISTORY)).hasSize(12);

        upkeep.scrub(_ -> {});
        tasks.runFor(FIRST_MILLIS + 2 * LONGEST_PASS_MILLIS);

        assertThat(store.runs(Tree.HISTORY)).hasSize(1);
        assertThat(new History(store).read(STREAM, 0, end, false, Integer.MAX_VALUE))
                .hasSize(12);
    }

    private Upkeep upkeepOf(SealedStore store) {
        return new Upkeep(store, TIMES, tasks, tasks, () -> Instant.ofEpochMilli(nowMillis), () -> {});
    }

    private static SealedStore filled(MemoryFolder folder, int chunks) {
        SealedStore.format(folder, 0);
        SealedStore store = new SealedStore(folder, StoreSizes.TINY);
        store.apply(
                List.of(Samples.adding(
                        STREAM,
                        IntStream.range(0, chunks)
                                .mapToObj(at -> Samples.chunk(STREAM, at, at + 1, 2_000))
                                .toList())),
                0,
                0);
        store.spillNow(Samples.NOW_MILLIS);
        return store;
    }
}
