package io.streamlift.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Stops a process again and again for some milliseconds, as a crowded host stops its guest. One shell sends all the signals,
 * since starting a process for each would take as long as a stop. The shell wakes the process when its pipe closes.
 */
public final class Stutter implements AutoCloseable {
    private static final String SCRIPT =
            "trap '' INT TERM HUP; while read -r signal; do kill -$signal $0; done; kill -CONT $0";

    private final CompletableFuture<Void> signals;
    private volatile boolean closed;

    /** The gaps between the stops are random, and make the stops that share of the time. */
    public Stutter(LocalProcess victim, Duration stop, double share) {
        long pid = victim.pid().orElseThrow();
        double meanGapNanos = (double) stop.toNanos() * (1 - share) / share;
        signals = CompletableFuture.runAsync(
                () -> signal(pid, stop.toNanos(), meanGapNanos),
                Thread.ofPlatform().name("stutter").daemon()::start);
    }

    @Override
    public void close() {
        closed = true;
        signals.join();
    }

    private void signal(long pid, long stopNanos, double meanGapNanos) {
        SplittableRandom random = new SplittableRandom();
        try (Writer shell = new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(pid))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .outputWriter(StandardCharsets.US_ASCII)) {
            while (!closed) {
                shell.append("STOP\n").flush();
                LockSupport.parkNanos(stopNanos);
                shell.append("CONT\n").flush();
                LockSupport.parkNanos((long) (meanGapNanos * random.nextExponential()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
