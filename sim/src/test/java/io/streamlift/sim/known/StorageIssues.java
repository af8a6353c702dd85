package io.streamlift.sim.known;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Seal;
import io.streamlift.storage.file.OpenFile;
import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.journal.Recovery;
import io.streamlift.storage.journal.Remains;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.sealed.History;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.upkeep.Upkeep;
import io.streamlift.storage.upkeep.UpkeepTimes;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Open bugs of storage, each shown on one of its classes. */
@ExtendWith(ExpectedToFail.class)
class StorageIssues {
    private static final Geometry GEOMETRY = new Geometry(64, 256, 512, 2);
    private static final int FRAME_HEADER_BYTES = 32;
    private static final long SALT = 1;
    private static final StreamName STREAM = StreamName.of("long");

    private final MemoryFolder folder = new MemoryFolder();
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    @Test
    void aSalvageReportsALastFrameWhoseHeaderIsErased() {
        Journal.format(folder, GEOMETRY);
        var journal = new Journal(folder, Recovery.scan(folder, GEOMETRY, SALT, 0), tasks::add, tasks::add, tasks::add);
        journal.append(new byte[10], _ -> {});
        runTasks();
        long lastFrame = journal.durablePosition();
        journal.append("acknowledged".repeat(10).getBytes(UTF_8), _ -> {});
        runTasks();
        assumeTrue(journal.durablePosition() > lastFrame);
        try (OpenFile segment = folder.open(Collections.min(folder.list()))) {
            segment.write(lastFrame, new byte[FRAME_HEADER_BYTES], FRAME_HEADER_BYTES);
        }

        List<String> found = new ArrayList<>();
        new Remains(folder, GEOMETRY, SALT, _ -> found.add("a batch"), found::add).replay(0, 0);

        assertThat(found).as("two batches, or one and a word of damage").hasSize(2);
    }

    @Test
    void aSoundChunkSurvivesAMergeThatMisreadsItThreeTimes() {
        SealedStore store = spillALongStream();
        byte[] victim = chunk(600).events().bytes();
        for (String name : folder.list()) {
            try (OpenFile file = folder.open(name)) {
                int offset =
                        new String(file.read(0, (int) file.size()), ISO_8859_1).indexOf(new String(victim, ISO_8859_1));
                if (offset >= 0) {
                    folder.misread(name, offset + victim.length / 2, 3);
                }
            }
        }

        merge(store, Long.MAX_VALUE);

        assumeTrue(store.runs(Tree.HISTORY).size() == 1);
        assertThat(new History(store)
                        .read(STREAM, 0, 1_200, false, Integer.MAX_VALUE)
                        .size())
                .as("chunks that can be read")
                .isEqualTo(1_200);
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
