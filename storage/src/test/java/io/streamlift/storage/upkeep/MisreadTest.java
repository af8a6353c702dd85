package io.streamlift.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedRange;
import io.streamlift.storage.Samples;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.Stored;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.StoreSizes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge's reads of a chunk come back with a wrong bit. The file itself is sound. In the controls no read is wrong. */
class MisreadTest {
    private static final StreamName STREAM = StreamName.of("m");
    private static final int CHUNKS = 40;

    private final MemoryFolder folder = new MemoryFolder();
    private final List<DamagedRange> reports = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 10, 20})
    void aChunkThatIsMisreadThroughoutAMergeIsKept(int misreads) {
        assertThat(readAfterMerging(1, misreads)).hasSize(CHUNKS);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "1, 1", "2, 1", "3, 1", "4, 1", "1, 2"})
    void aMergeThatMisreadsASoundChunkOnceKeepsIt(long seed, int misreads) {
        assertThat(readAfterMerging(seed, misreads)).hasSize(CHUNKS);
        assertThat(reports).isEmpty();
    }

    private List<Chunk> readAfterMerging(long seed, int misreads) {
        SealedStore.format(folder, 0);
        SealedStore store = new SealedStore(folder, StoreSizes.TINY);
        ShuffledTasks tasks = new ShuffledTasks(new Random(seed));
        Upkeep upkeep = new Upkeep(
                store, UpkeepTimes.BRIEF, tasks, tasks, () -> Instant.ofEpochMilli(Samples.NOW_MILLIS), () -> {});
        for (int i = 0; i < CHUNKS; i++) {
            store.apply(List.of(Samples.adding(STREAM, List.of(Samples.chunk(STREAM, i, i + 1, 200)))), 0, 0);
            store.spillNow(Samples.NOW_MILLIS);
        }
        Entry victim = Stored.entries(store.runs(Tree.HISTORY)).stream()
                .filter(entry -> entry.kind() == Kind.CHUNK && entry.first() == seed)
                .findFirst()
                .orElseThrow();
        String file = victim.table().toString();
        folder.misread(file, victim.offset() + victim.length() / 2, misreads);

        upkeep.spilled(false);
        tasks.idle();
        assertThat(folder.list()).as("the merge has replaced the table").doesNotContain(file);
        upkeep.scrub(reports::add);
        tasks.runFor(60_000);

        return new History(store).read(STREAM, 0, CHUNKS, false, Integer.MAX_VALUE);
    }
}
