package io.streamlift.sim.known;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Seal;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.upkeep.Upkeep;
import io.streamlift.storage.upkeep.UpkeepTimes;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Open bugs of storage, each shown on one of its classes. */
@ExtendWith(ExpectedToFail.class)
class StorageIssues {
    private static final long SALT = 1;
    private static final StreamName STREAM = StreamName.of("long");

    private final MemoryFolder folder = new MemoryFolder();
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    @Test
    void aLongStreamIsMergedOnADiskThatIsTwoThirdsFull() {
        SealedStore store = spillALongStream();

        merge(store, folder.sizeBytes() * 3 / 2);

        assertThat(store.runs(Tree.HISTORY).size())
                .as("runs of history, of which room would leave one")
                .isOne();
    }

    private SealedStore spillALongStream() {
        SealedStore.format(folder, SALT);
        var store = new SealedStore(folder, StoreSizes.TINY);
        for (int first = 0; first < 1_200; first += 40) {
            List<Chunk> chunks = IntStream.range(first, first + 40)
                    .mapToObj(StorageIssues::chunk)
                    .toList();
            store.apply(List.of(new Seal(STREAM, STREAM.utf8(), Seal.KEEP_ALL, 0, chunks, false)), 0, 0);
            store.spillNow(0);
        }
        return store;
    }

    private void merge(SealedStore store, long capacityBytes) {
        var upkeep = new Upkeep(
                store,
                UpkeepTimes.BRIEF,
                tasks::add,
                (_, task) -> tasks.add(task),
                () -> Instant.EPOCH,
                () -> capacityBytes - folder.sizeBytes(),
                () -> {});
        upkeep.spilled(false);
        runTasks();
    }

    private static Chunk chunk(int position) {
        var event = new Event(new UUID(0, position), "t", new byte[0], new byte[200], false);
        return new Chunk(position, new byte[0], EventBlock.of(List.of(event)));
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
