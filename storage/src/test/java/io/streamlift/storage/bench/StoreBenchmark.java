package io.streamlift.storage.bench;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShardStorage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Not a test: measures the sealed store through its contract. It seals a million streams at random, each time a state of
 * 100 bytes and one event of 200, lets merging settle, and then reads in every way that a node does.
 *
 * <p>The arguments are an empty directory, the number of seals, seals a second, how many seals in 10,000 are instead
 * 128 KiB of a hot stream, and whether to time journal writes meanwhile (which then count as processor time).
 */
public final class StoreBenchmark {
    private static final int STREAMS = 1_000_000;
    private static final int HOT_STREAMS = 1000;
    private static final int CALL = 64;

    private final Path directory;
    private final SplittableRandom random = new SplittableRandom(1);
    private final StreamName[] names = new StreamName[STREAMS];
    private final int[] ends = new int[STREAMS];
    private long events;
    private long sealedBytes;

    private StoreBenchmark(Path directory) {
        this.directory = directory;
        Arrays.setAll(names, i -> StreamName.of("saturate/" + i));
    }

    public static void main(String[] args) throws Exception {
        StoreBenchmark benchmark = new StoreBenchmark(Path.of(args[0], "source"));
        try (Bench bench = new Bench(benchmark.directory);
                ExecutorService prober = Executors.newSingleThreadExecutor()) {
            AtomicBoolean probing = new AtomicBoolean(Boolean.parseBoolean(args[4]));
            var probed = prober.submit(() -> probe(bench.storage, probing));
            benchmark.seal(bench, Long.parseLong(args[1]), Long.parseLong(args[2]), Integer.parseInt(args[3]), probing);
            if (Boolean.parseBoolean(args[4])) {
                System.out.println("journal beside it: " + Bench.percentiles(probed.get()));
            }
            benchmark.load(bench);
            benchmark.page(bench, "warm", 200_000);
            benchmark.ids(bench);
            benchmark.export(bench, "warming");
            benchmark.export(bench, "warm");
        }
        Bench.dropFromPageCache(benchmark.directory);
        long began = System.nanoTime();
        try (Bench bench = new Bench(benchmark.directory)) {
            System.out.printf("cold start: %d ms%n", (System.nanoTime() - began) / 1_000_000);
            benchmark.page(bench, "cold", 2000);
        }
        Bench.dropFromPageCache(benchmark.directory);
        try (Bench bench = new Bench(benchmark.directory);
                Bench target = new Bench(Path.of(args[0], "target"))) {
            importInto(target, benchmark.export(bench, "cold"));
        }
    }

    private void seal(Bench bench, long seals, long perSecond, int hotShare, AtomicBoolean probing) throws Exception {
        long now = System.currentTimeMillis();
        EventBlock one = Samples.chunk(names[0], 0, 1, 200, now).events();
        EventBlock many = Samples.chunk(names[0], 0, 562, 200, now).events();
        long cpu = Bench.othersCpuNanos();
        long written = Bench.io("wchar");
        long began = System.nanoTime();
        long worstLag = 0;
        for (long done = 0; done < seals; done += CALL) {
            long lag = System.nanoTime() - began - done * 1_000_000_000 / perSecond;
            worstLag = Math.max(worstLag, lag);
            LockSupport.parkNanos(-lag);
            List<Seal> call = new ArrayList<>();
            for (int i = 0; i < CALL; i++) {
                boolean hot = random.nextInt(10_000) < hotShare;
                call.add(next(hot ? random.nextInt(HOT_STREAMS) * 997 : random.nextInt(STREAMS), hot ? many : one));
            }
            bench.call(4, () -> bench.shard.seal(call, 0, () -> {}));
        }
        bench.call(1, () -> bench.shard.afterSealsDurable(() -> {}));
        bench.finish();
        double seconds = (System.nanoTime() - began) / 1e9;
        probing.set(false);
        Bench.settle();
        double used = (Bench.othersCpuNanos() - cpu) / 1e9;
        System.out.printf(
                "seal: %.0f/s, at worst %d ms behind, %.2f us each, %.0f events a CPU-second; settled after %.0f s%n"
                        + "      %d MB sealed, written %.2f times, %d MB on disk%n",
                seals / seconds,
                worstLag / 1_000_000,
                used * 1e6 / seals,
                events / used,
                (System.nanoTime() - began) / 1e9 - seconds,
                sealedBytes / 1_000_000,
                (double) (Bench.io("wchar") - written) / sealedBytes,
                bench.storage.usedBytes() / 1_000_000);
    }

    private Seal next(int stream, EventBlock pattern) {
        byte[] state = new byte[100];
        random.nextBytes(state);
        Chunk chunk = new Chunk(ends[stream], new byte[8], Bench.withOtherData(pattern, random));
        ends[stream] += pattern.count();
        events += pattern.count();
        sealedBytes += state.length + pattern.sizeBytes();
        return new Seal(names[stream], state, Seal.KEEP_ALL, 0, List.of(chunk), false);
    }

    private void load(Bench bench) throws Exception {
        for (String round : List.of("first", "second")) {
            long cpu = Bench.othersCpuNanos();
            for (int done = 0; done < STREAMS; done += CALL) {
                List<StreamName> call =
                        random.ints(CALL, 0, STREAMS).mapToObj(i -> names[i]).toList();
                bench.call(4, () -> bench.shard.load(call, _ -> {}));
            }
            bench.finish();
            System.out.printf(
                    "load, %s million: %.2f us each%n", round, (Bench.othersCpuNanos() - cpu) / 1e3 / STREAMS);
        }
    }

    private void page(Bench bench, String label, int pages) throws Exception {
        long[] micros = new long[pages];
        long cpu = Bench.othersCpuNanos();
        long reads = Bench.io("syscr");
        long bytes = Bench.io("read_bytes");
        for (int i = 0; i < pages; i++) {
            int stream = random.nextInt(STREAMS);
            long from = Math.max(0, ends[stream] - 50);
            long began = System.nanoTime();
            bench.call(
                    1,
                    () -> bench.shard.readHistory(
                            names[stream],
                            from,
                            ends[stream],
                            true,
                            1 << 20,
                            false,
                            chunks -> check(
                                    from == ends[stream] || chunks.getFirst().firstPosition() <= from,
                                    "a whole page")));
            bench.finish();
            micros[i] = (System.nanoTime() - began) / 1000;
        }
        System.out.printf(
                "page, %s: %s; each %.1f us of CPU, %.1f reads, %d KB from disk%n",
                label,
                Bench.percentiles(micros),
                (Bench.othersCpuNanos() - cpu) / 1e3 / pages,
                (double) (Bench.io("syscr") - reads) / pages,
                (Bench.io("read_bytes") - bytes) / 1000 / pages);
    }

    private void ids(Bench bench) throws Exception {
        int calls = 200_000;
        long cpu = Bench.othersCpuNanos();
        for (int i = 0; i < calls; i++) {
            int stream = random.nextInt(STREAMS);
            bench.call(
                    CALL,
                    () -> bench.shard.readIds(
                            names[stream], 0, ends[stream], 0, Integer.MAX_VALUE, Objects::requireNonNull));
        }
        bench.finish();
        System.out.printf("all ids of a stream: %.1f us each%n", (Bench.othersCpuNanos() - cpu) / 1e3 / calls);
    }

    /** Reads the whole history of the first tenth of the streams, in name order. */
    private List<Seal> export(Bench bench, String label) throws Exception {
        int[] order = IntStream.range(0, STREAMS / 10)
                .boxed()
                .sorted(Comparator.comparing(i -> names[i]))
                .mapToInt(i -> i)
                .toArray();
        List<Seal> copied = new ArrayList<>();
        long cpu = Bench.othersCpuNanos();
        long began = System.nanoTime();
        for (int i : order) {
            bench.call(
                    CALL,
                    () -> bench.shard.readHistory(names[i], 0, ends[i], false, 64 << 20, true, chunks -> {
                        check(ends[i] == 0 || chunks.getLast().endPosition() == ends[i], "a whole history");
                        copied.add(new Seal(names[i], new byte[100], Seal.KEEP_ALL, 0, chunks, false));
                    }));
        }
        bench.finish();
        report("export, " + label, copied, began, cpu);
        return copied;
    }

    private static void importInto(Bench bench, List<Seal> seals) throws Exception {
        long cpu = Bench.othersCpuNanos();
        long began = System.nanoTime();
        for (int i = 0; i < seals.size(); i += CALL) {
            List<Seal> call = seals.subList(i, Math.min(seals.size(), i + CALL));
            bench.call(4, () -> bench.shard.seal(call, 0, () -> {}));
        }
        bench.call(1, () -> bench.shard.afterSealsDurable(() -> {}));
        bench.finish();
        report("import", seals, began, cpu);
    }

    private static void report(String what, List<Seal> streams, long beganNanos, long cpuBefore) {
        double seconds = (System.nanoTime() - beganNanos) / 1e9;
        double cpuMicros = (Bench.othersCpuNanos() - cpuBefore) / 1e3;
        long bytes = streams.stream()
                .flatMap(seal -> seal.chunks().stream())
                .mapToLong(chunk -> chunk.events().sizeBytes())
                .sum();
        System.out.printf(
                "%s: %.0f streams/s, %.0f MB/s, %.1f us a stream%n",
                what, streams.size() / seconds, bytes / seconds / 1e6, cpuMicros / streams.size());
    }

    private static long[] probe(NodeStorage storage, AtomicBoolean probing) throws InterruptedException {
        BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
        ShardStorage shard = storage.openShard(inbox::add);
        LongStream.Builder micros = LongStream.builder();
        // Timed from when each was due, so that a stall counts for all the writes that it holds up.
        long due = System.nanoTime();
        do {
            while (System.nanoTime() < due) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
            shard.journal(new byte[2000], _ -> {});
            inbox.take().run();
            micros.add((System.nanoTime() - due) / 1000);
            due += 2_000_000;
        } while (probing.get());
        return micros.build().toArray();
    }
}
