package io.streamlift.storage.bench;

import com.sun.management.OperatingSystemMXBean;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.disk.DiskStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.engine.Volume;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One opened store with one shard, whose loop is the calling thread, and the meters around it. Linux only. */
final class Bench implements AutoCloseable {
    private static final long MEMORY_BYTES = 256 << 20;

    final NodeStorage storage;
    final ShardStorage shard;
    private final DiskStorage disk;
    private final BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
    private int out;

    Bench(Path directory) {
        this(directory, UnaryOperator.identity());
    }

    Bench(Path directory, UnaryOperator<Volume> wrapper) {
        disk = DiskStorage.open(directory, EngineSettings.standard(MEMORY_BYTES), 2, wrapper, error -> {
            System.err.println(error);
            Runtime.getRuntime().halt(1);
        });
        storage = disk.storage();
        storage.save(Samples.identity(1));
        storage.replay(_ -> {});
        storage.finishReplay();
        shard = storage.openShard(inbox::add);
    }

    /** Makes a call that has one callback, once fewer than {@code window} are out. */
    void call(int window, Runnable call) throws InterruptedException {
        awaitBelow(window);
        out++;
        call.run();
    }

    /** Runs the callbacks that have come, for a caller that makes its calls directly. */
    void runCallbacks() {
        for (Runnable callback; (callback = inbox.poll()) != null; ) {
            callback.run();
        }
    }

    Map<String, Long> metrics() {
        return disk.metrics();
    }

    void finish() throws InterruptedException {
        awaitBelow(1);
    }

    /** The same events with other data, so that no block compresses. */
    static EventBlock withOtherData(EventBlock pattern, RandomGenerator random) {
        byte[] bytes = pattern.bytes().clone();
        for (int offset = 0; offset < bytes.length; offset = pattern.after(offset)) {
            for (int at = offset + EventBlock.HEADER_BYTES;
                    at + Long.BYTES <= pattern.after(offset);
                    at += Long.BYTES) {
                Bytes.putLong(bytes, at, random.nextLong());
            }
        }
        return EventBlock.decode(bytes);
    }

    /** Waits until nothing has been written for some seconds. */
    static void settle() throws IOException, InterruptedException {
        for (long before = -1; io("wchar") - before > 10_000; Thread.sleep(3_000)) {
            before = io("wchar");
        }
    }

    /** The processor time of the whole process, collector and compiler included, except for the calling thread. */
    static long othersCpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
                - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static long io(String counter) throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith(counter + ":"))
                .mapToLong(line -> Long.parseLong(line.substring(counter.length() + 2)))
                .sum();
    }

    static void dropFromPageCache(Path directory) throws IOException, InterruptedException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none")
                        .start()
                        .waitFor();
            }
        }
    }

    static String percentiles(long[] micros) {
        Arrays.sort(micros);
        return "p50 %d, p99 %d, p99.9 %d, max %d us"
                .formatted(
                        micros[micros.length / 2],
                        micros[micros.length * 99 / 100],
                        micros[micros.length * 999 / 1000],
                        micros[micros.length - 1]);
    }

    @Override
    public void close() {
        disk.close();
    }

    private void awaitBelow(int window) throws InterruptedException {
        for (; out >= window; out--) {
            inbox.take().run();
        }
    }
}
