package io.streamlift.storage.disk;

import com.sun.management.OperatingSystemMXBean;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShardStorage;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Not a test: seals 800,000 streams at a given rate while another shard times small journal writes. Its arguments are
 * an empty directory, seconds, seals a second, and the bytes of each seal's chunk (0 for none). See docs/storage.md.
 */
public final class SealLoad {
    private static final int STREAMS = 800_000;
    private static final int SEALS_A_CALL = 1000;

    private SealLoad() {}

    public static void main(String[] args) throws Exception {
        long nanos = TimeUnit.SECONDS.toNanos(Long.parseLong(args[1]));
        try (DiskStorage disk = DiskStorage.open(Path.of(args[0]), 512 << 20, 2, error -> {
                    System.err.println(error);
                    Runtime.getRuntime().halt(1);
                });
                ExecutorService prober = Executors.newSingleThreadExecutor()) {
            NodeStorage storage = disk.storage();
            storage.save(Samples.identity(1));
            OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
            long cpuBefore = system.getProcessCpuTime();
            long deadline = System.nanoTime() + nanos;
            var probed = prober.submit(() -> probe(storage, deadline));
            long seals = seal(storage, deadline, Long.parseLong(args[2]), Integer.parseInt(args[3]));
            long[] micros = probed.get();
            System.out.printf(
                    "%.0f seals/s, %.2f cores, %d MiB; journal p50 %d us, p99 %d us, p99.9 %d us%n",
                    seals * 1e9 / nanos,
                    (double) (system.getProcessCpuTime() - cpuBefore) / nanos,
                    storage.usedBytes() >> 20,
                    micros[micros.length / 2],
                    micros[micros.length * 99 / 100],
                    micros[micros.length * 999 / 1000]);
        }
    }

    private static long seal(NodeStorage storage, long deadline, long perSecond, int chunkBytes)
            throws InterruptedException {
        BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
        ShardStorage shard = storage.openShard(inbox::add);
        Random random = new Random(1);
        EventBlock events = Samples.chunk(StreamName.of("any"), 0, 1, chunkBytes, System.currentTimeMillis())
                .events();
        int[] ends = new int[STREAMS];
        long began = System.nanoTime();
        long sealed = 0;
        for (long now = began; now < deadline; now = System.nanoTime()) {
            if (sealed >= (now - began) * perSecond / 1_000_000_000) {
                LockSupport.parkNanos(1_000_000);
                continue;
            }
            List<Seal> seals = new ArrayList<>();
            for (int i = 0; i < SEALS_A_CALL; i++) {
                int stream = random.nextInt(STREAMS);
                byte[] state = Samples.chunk(StreamName.of("state"), sealed + i, sealed + i + 1, 170)
                        .events()
                        .bytes();
                List<Chunk> chunks =
                        chunkBytes == 0 ? List.of() : List.of(new Chunk(ends[stream]++, new byte[8], events));
                seals.add(new Seal(StreamName.of("channel/" + stream), state, false, chunks, false, false));
            }
            if (sealed > 0) {
                inbox.take().run();
            }
            shard.seal(seals, 0, () -> {});
            sealed += SEALS_A_CALL;
        }
        return sealed;
    }

    private static long[] probe(NodeStorage storage, long deadline) throws InterruptedException {
        BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
        ShardStorage shard = storage.openShard(inbox::add);
        LongStream.Builder micros = LongStream.builder();
        // Timed from when each was due, so that a stall counts for all the writes that it holds up.
        for (long due = System.nanoTime(); due < deadline; due += 2_000_000) {
            while (System.nanoTime() < due) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
            shard.journal(new byte[2000], _ -> {});
            inbox.take().run();
            micros.add((System.nanoTime() - due) / 1000);
        }
        return micros.build().sorted().toArray();
    }
}
