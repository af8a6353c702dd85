package io.streamlift.storage.bench;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Not a test: what the journal of a wave's target waits for, on a {@link ModelledDisk}. Each millisecond brings a batch of 2 KB and
 * five short streams, and histories of 32 KiB to 8 MiB are copied in at a fixed rate.
 *
 * <p>The arguments are an empty directory, the seconds to run, and the MB/s to copy.
 */
public final class WaveBenchmark {
    private static final int PIECE_CHUNKS = 4;
    private static final int SEAL_EVERY_MILLIS = 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final EventBlock longChunk =
            Samples.chunk(StreamName.of("l"), 0, 75, 400, 1).events();
    private final EventBlock shortChunk =
            Samples.chunk(StreamName.of("s"), 0, 4, 400, 1).events();
    private final LongStream.Builder durableMicros = LongStream.builder();
    private final Bench bench;
    private StreamName copying = nextName();
    private long copiedEnd;
    private long chunksLeft = 1;
    private long copiedBytes;

    private WaveBenchmark(Bench bench) {
        this.bench = bench;
    }

    public static void main(String[] args) throws Exception {
        ModelledDisk disk = new ModelledDisk();
        try (Bench bench = new Bench(Path.of(args[0]), disk::wrap)) {
            new WaveBenchmark(bench).run(1000 * Long.parseLong(args[1]), 1000 * Long.parseLong(args[2]));
            long[] rates = disk.rates();
            System.out.printf(
                    "journal behind other writes: %s%nMB/s over 100 ms: median %d, p99 %d%n%s%n",
                    Bench.percentiles(disk.journalWaitMicros()),
                    rates[rates.length / 2],
                    rates[rates.length * 99 / 100],
                    new TreeMap<>(bench.metrics()));
        }
    }

    private void run(long millis, long bytesPerMilli) {
        long began = System.nanoTime();
        for (long now = 0; now < millis; now++) {
            LockSupport.parkNanos(began + now * 1_000_000 - System.nanoTime());
            bench.runCallbacks();
            bench.shard.journal(new byte[2000], _ -> {});
            if (now % SEAL_EVERY_MILLIS == 0) {
                bench.shard.seal(
                        Stream.generate(this::shortStream)
                                .limit(5 * SEAL_EVERY_MILLIS)
                                .toList(),
                        now,
                        () -> {});
            }
            if (copiedBytes < now * bytesPerMilli) {
                copyPiece();
            }
        }
        System.out.println("a copy's wait to be durable: "
                + Bench.percentiles(durableMicros.build().toArray()));
    }

    private Seal shortStream() {
        return new Seal(
                nextName(),
                new byte[100],
                Seal.KEEP_ALL,
                0,
                List.of(new Chunk(0, new byte[8], Bench.withOtherData(shortChunk, random))),
                false);
    }

    private void copyPiece() {
        List<Chunk> chunks = new ArrayList<>();
        for (; chunks.size() < PIECE_CHUNKS && chunksLeft > 0; chunksLeft--) {
            chunks.add(new Chunk(copiedEnd, new byte[8], Bench.withOtherData(longChunk, random)));
            copiedEnd += longChunk.count();
            copiedBytes += longChunk.sizeBytes();
        }
        bench.shard.seal(List.of(Samples.adding(copying, chunks)), 0, () -> {});
        if (chunksLeft == 0) {
            long began = System.nanoTime();
            bench.shard.afterSealsDurable(() -> durableMicros.add((System.nanoTime() - began) / 1000));
            copying = nextName();
            copiedEnd = 0;
            chunksLeft = (long) Math.pow(2, random.nextDouble(8));
        }
    }

    private StreamName nextName() {
        return StreamName.of("wave/" + random.nextLong(1L << 50));
    }
}
