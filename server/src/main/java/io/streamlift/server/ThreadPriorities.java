package io.streamlift.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux which of a server's threads clients wait for, by their names.
 *
 * <p>A loop that wakes on a core where the collector or a merge is running would wait out that thread's time slice, some
 * milliseconds, even while other cores are idle. So the threads that serve ask for short slices, which lets them go first
 * (from Linux 6.12 on), and background threads give up going first. Neither changes anybody's share of a full machine.
 * See journal/thread-priorities.md. They also keep off a core that is busy with interrupts ({@link InterruptLoad}).
 *
 * <p>The optimizing compiler does get a smaller share. For half a minute after a start its threads never rest, just when
 * the loops have a backlog. The quick compiler keeps its share, since what waits for it is interpreted. See
 * journal/bugs/healthy-before-it-is-fast.md.
 */
public final class ThreadPriorities {
    /** A tenth of a loop's share when both want a core, and still all of one that nothing else wants. */
    static final int OPTIMIZER_NICENESS = 10;

    /** About one turn of a loop. */
    static final long SERVING_SLICE_NANOS = 300_000;

    private static final long CHECK_MILLIS = 2_000;
    private static final Path THREADS = Path.of("/proc/self/task");
    private static final Path INTERRUPTS = Path.of("/proc/interrupts");
    private static final String OPTIMIZER = "C2 Compiler";

    /** The kernel keeps the first 15 characters of a name. */
    private static final List<String> SERVING = List.of(
            "shard-",
            "storage-journal",
            "storage-witness",
            "storage-loader",
            "storage-reader",
            "registry-net",
            "registry-wires",
            "registry-raft",
            "registry-propos",
            "registry-barrie",
            "registry-lookup");

    private static final List<String> BACKGROUND = List.of(
            "C1 Compiler",
            OPTIMIZER,
            "ZWorker",
            "storage-",
            "history",
            "warm-up",
            "heap-pager",
            "rocksdb:",
            "registry-fetch",
            "registry-scan",
            "registry-verify");

    private final List<String> serving;
    private final InterruptLoad interrupts = new InterruptLoad();

    /** The threads that keep away from interrupts, and the cores that each now avoids. */
    private final Map<Path, BitSet> avoiding = new HashMap<>();

    private Set<Path> seen = Set.of();

    ThreadPriorities() {
        this(SERVING);
    }

    private ThreadPriorities(List<String> serving) {
        this.serving = serving;
    }

    /** Sees to the threads that exist, and to later ones within seconds. Does nothing on other systems. */
    public static void keep() {
        keep(SERVING);
    }

    /** The same for a process that is no server, with the beginnings of the names of its threads that should go first. */
    public static void keep(List<String> serving) {
        if (!Files.isDirectory(THREADS)) {
            return;
        }
        Thread.ofPlatform().name("priorities").daemon().start(() -> {
            try {
                ThreadPriorities priorities = new ThreadPriorities(serving);
                while (true) {
                    priorities.applyToNewThreads();
                    priorities.avoidInterrupts();
                    Thread.sleep(CHECK_MILLIS);
                }
            } catch (IOException | UnsupportedOperationException failure) {
                LoggerFactory.getLogger(ThreadPriorities.class)
                        .warn(
                                "Cannot set the priorities of threads, so appends may wait longer: {}",
                                failure.toString());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    void applyToNewThreads() throws IOException {
        Set<Path> present;
        try (Stream<Path> threads = Files.list(THREADS)) {
            present = threads.collect(Collectors.toSet());
        }
        for (Path thread : present) {
            if (!seen.contains(thread)) {
                String name = nameOf(thread);
                apply(idOf(thread), name);
                // The main thread counts the cores, and the processes that it starts inherit its own.
                if (serves(name) && !name.strip().equals("java")) {
                    avoiding.put(thread, new BitSet());
                }
            }
        }
        seen = present;
        avoiding.keySet().retainAll(present);
    }

    private void avoidInterrupts() throws IOException {
        BitSet allowed = LinuxScheduler.coresOf((int) ProcessHandle.current().pid());
        if (allowed.cardinality() < InterruptLoad.CORES_PER_AVOIDED
                || avoiding.isEmpty()
                || !Files.isReadable(INTERRUPTS)) {
            return;
        }
        // Some containers are shown an empty file.
        List<String> lines = Files.readAllLines(INTERRUPTS);
        if (!lines.isEmpty()) {
            interrupts.update(lines, System.nanoTime());
            confine(allowed, interrupts.calmOf(allowed));
        }
    }

    void confine(BitSet allowed, BitSet calm) {
        BitSet avoided = (BitSet) allowed.clone();
        avoided.andNot(calm);
        avoiding.replaceAll((thread, before) -> {
            if (!before.equals(avoided)) {
                LinuxScheduler.setCores(idOf(thread), calm);
            }
            return avoided;
        });
    }

    /** Whether no client of a server waits for the thread that has this directory under /proc. */
    static boolean isBackground(Path thread) {
        String name = nameOf(thread);
        return SERVING.stream().noneMatch(name::startsWith)
                && BACKGROUND.stream().anyMatch(name::startsWith);
    }

    private boolean serves(String name) {
        return serving.stream().anyMatch(name::startsWith);
    }

    private static int idOf(Path thread) {
        return Integer.parseInt(thread.getFileName().toString());
    }

    /** A thread inherits from the one that started it, so the others are set back. */
    private void apply(int thread, String name) {
        if (serves(name)) {
            LinuxScheduler.set(thread, LinuxScheduler.NORMAL, 0, SERVING_SLICE_NANOS);
        } else if (BACKGROUND.stream().anyMatch(name::startsWith)) {
            // A busy loop leaves none of a lone core over, and would run slow code for minutes.
            boolean yields = name.startsWith(OPTIMIZER) && Runtime.getRuntime().availableProcessors() > 1;
            LinuxScheduler.set(thread, LinuxScheduler.BATCH, yields ? OPTIMIZER_NICENESS : 0, 0);
        } else {
            LinuxScheduler.set(thread, LinuxScheduler.NORMAL, 0, 0);
        }
    }

    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException ended) {
            return "";
        }
    }
}
