package io.streamlift.storage.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.sealed.SealedStore;
import io.streamlift.storage.sealed.States;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.upkeep.Upkeep;
import io.streamlift.storage.upkeep.UpkeepTimes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads that do not wait, on real files. */
class CachedLoadTest {
    private static final Path OWN_IO = Path.of("/proc/thread-self/io");
    private static final int STREAMS = 3_000;
    private static final int STATE_BYTES = 500;

    @TempDir
    Path directory;

    @Test
    void aLoadThatHadToWaitBringsItsWholeTableIntoMemory() throws Exception {
        try (SealedStore store = newStore()) {
            store.apply(
                    IntStream.range(0, STREAMS)
                            .mapToObj(stream -> seal(stream, 1))
                            .toList(),
                    0,
                    0);
            store.spillNow(0);
            States states = new States(store);
            assertThat(states.loadIfCached(name(7)))
                    .as("its index is on the disk")
                    .isEmpty();
            assertThat(states.load(name(7))).isEqualTo(state(7, 1));
            assumeTrue(
                    Arrays.equals(states.loadIfCached(name(7)), state(7, 1)),
                    "needs a file system that reads without waiting");
            dropFromPageCache(store.runs(Tree.STATES).getFirst().tables().getFirst());

            ShuffledTasks tasks = new ShuffledTasks(new Random(1));
            var upkeep = new Upkeep(
                    store, UpkeepTimes.BRIEF, tasks, tasks, InstantSource.system(), () -> Long.MAX_VALUE, () -> {});
            assertThat(states.loadSmall(List.of(name(1_500), name(STREAMS), name(9)), upkeep::loadWaitedFor))
                    .containsExactly(state(1_500, 1), null, state(9, 1));
            tasks.runFor(10_000);

            // The last piece may still be on its way from the disk.
            long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
            for (int stream = 0; stream < STREAMS; stream++) {
                while (requireNonNull(states.loadIfCached(name(stream))).length == 0 && System.nanoTime() < deadline) {
                    Thread.sleep(1);
                }
                assertThat(states.loadIfCached(name(stream))).isEqualTo(state(stream, 1));
                assertThat(states.loadIfCached(name(STREAMS + stream))).isNull();
            }
        }
    }

    @Test
    void noneIsOlderThanTheLastSealWhileBuffersGrowAndAreSpilled() throws Exception {
        try (SealedStore store = newStore();
                ExecutorService reader = Executors.newSingleThreadExecutor()) {
            int total = 100 * STREAMS;
            AtomicInteger sealed = new AtomicInteger();
            Future<?> checked = reader.submit(() -> {
                States states = new States(store);
                for (int count = 0, back = 0; count < total; count = sealed.get(), back = (back + 1) % 50) {
                    int seal = count - 1 - back;
                    byte[] state = seal < 0 ? new byte[0] : requireNonNull(states.loadIfCached(name(seal % STREAMS)));
                    if (state.length > 0) {
                        assertThat(Bytes.getInt(state, 0)).isGreaterThanOrEqualTo(seal / STREAMS);
                        assertThat(state).isEqualTo(state(seal % STREAMS, Bytes.getInt(state, 0)));
                    }
                }
            });
            try {
                for (int seal = 0; seal < total; seal = sealed.incrementAndGet()) {
                    store.apply(List.of(seal(seal % STREAMS, seal / STREAMS)), 0, 0);
                    // After the second spill the buffer starts small again.
                    if (seal % 10_000 < 2) {
                        store.spillNow(0);
                    }
                }
            } finally {
                sealed.set(total);
            }
            checked.get();
        }
    }

    @Test
    void aScanNeverHasTheDiskFetchMuchAtOnce() throws Exception {
        assumeTrue(Linux.IS_PRESENT && Files.isReadable(OWN_IO), "needs Linux's count of what a thread has read");
        try (SealedStore store = newStore()) {
            List<Seal> seals = IntStream.range(0, 10 * STREAMS)
                    .mapToObj(stream -> seal(stream, 1))
                    .sorted(Comparator.comparing(Seal::stream))
                    .toList();
            store.apply(seals, 0, 0);
            store.spillNow(0);
            States states = new States(store);
            // So that no class has yet to be read.
            assertThat(states.load(name(0))).isEqualTo(state(0, 1));
            assertThat(fetchedBytes()).isLessThan(Long.MAX_VALUE);
            dropFromPageCache(store.runs(Tree.STATES).getFirst().tables().getFirst());

            for (int from = 0; from < seals.size(); from += 100) {
                long before = fetchedBytes();
                for (Seal seal : seals.subList(from, from + 100)) {
                    assertThat(states.load(seal.stream())).isEqualTo(seal.state());
                }
                assertThat(fetchedBytes() - before).isLessThan(400_000);
            }
        }
    }

    private static long fetchedBytes() throws IOException {
        return Files.readAllLines(OWN_IO).stream()
                .filter(line -> line.startsWith("read_bytes:"))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                .sum();
    }

    private SealedStore newStore() {
        Folder folder = new DiskFolder(directory, true);
        SealedStore.format(folder, 0);
        return new SealedStore(folder, StoreSizes.within(64 << 20));
    }

    private void dropFromPageCache(Table table) throws Exception {
        String input = "if=" + directory.resolve(table.toString());
        assertThat(new ProcessBuilder("dd", input, "iflag=nocache", "count=0")
                        .start()
                        .waitFor())
                .isZero();
    }

    private static StreamName name(int stream) {
        return StreamName.of("s/" + stream);
    }

    private static Seal seal(int stream, int version) {
        return new Seal(name(stream), state(stream, version), Seal.KEEP_ALL, 0, List.of(), false);
    }

    private static byte[] state(int stream, int version) {
        return ByteBuffer.allocate(STATE_BYTES)
                .putInt(version)
                .putInt(STATE_BYTES - Integer.BYTES, stream)
                .array();
    }
}
