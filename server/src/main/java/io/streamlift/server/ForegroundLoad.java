package io.streamlift.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How close the threads that clients wait for are to falling behind. Their processor time does not show that, since a thread that is
 * given an eighth of a core has no slack once it needs that much. So this counts the time for which they wait for a core too. For one thread.
 */
final class ForegroundLoad {
    private static final Path THREADS = Path.of("/proc/self/task");

    private Map<Path, Long> runnableNanos = Map.of();
    private long measuredNanos = System.nanoTime();

    /** The share of the time since the last call for which the busiest ran or wanted to. It is 1 where the system does not tell. */
    double busiestShare() {
        long nowNanos = System.nanoTime();
        Map<Path, Long> present = readAll();
        long mostNanos = present.entrySet().stream()
                .mapToLong(thread -> thread.getValue() - runnableNanos.getOrDefault(thread.getKey(), 0L))
                .max()
                .orElse(Long.MAX_VALUE);
        double share = Math.min(1, mostNanos / (double) (nowNanos - measuredNanos));
        runnableNanos = present;
        measuredNanos = nowNanos;
        return share;
    }

    private static Map<Path, Long> readAll() {
        Map<Path, Long> nanos = new HashMap<>();
        try (Stream<Path> threads = Files.list(THREADS)) {
            threads.filter(thread -> !ThreadPriorities.isBackground(thread))
                    .forEach(thread -> nanos.put(thread, runnableNanosOf(thread)));
        } catch (IOException notLinux) {
            // Nothing is known.
        }
        nanos.values().removeIf(each -> each == 0);
        return nanos;
    }

    private static long runnableNanosOf(Path thread) {
        try {
            String[] ranAndWaited =
                    Files.readString(thread.resolve("schedstat")).split(" ", 3);
            return Long.parseLong(ranAndWaited[0]) + Long.parseLong(ranAndWaited[1]);
        } catch (IOException ended) {
            return 0;
        }
    }
}
