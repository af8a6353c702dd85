package io.streamlift.local;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** What the JDK cannot do or tell about a process. */
public final class Os {
    private Os() {}

    static void signal(ProcessHandle process, String signal) {
        try {
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Whether its ports and locks are free. The JDK calls a zombie alive, and in a container nobody may reap it. Once this is true it
     * stays so: the JDK is asked last, since a zombie that is reaped meanwhile has no status to read.
     */
    static boolean hasEnded(ProcessHandle process) {
        // While the kernel reaps it, its state is X and it may have no thread.
        boolean dead = status(process, "State").matches("[ZX].*");
        return (dead && status(process, "Threads").matches("[01]")) || !process.isAlive();
    }

    static boolean isPaused(ProcessHandle process) {
        return status(process, "State").startsWith("T");
    }

    /** Zero where there is no /proc. */
    static long residentBytes(ProcessHandle process) {
        String kib = status(process, "VmRSS").replace("kB", "").strip();
        return kib.isEmpty() ? 0 : Long.parseLong(kib) << 10;
    }

    /** Empty where there is no /proc. */
    static List<String> openFiles(ProcessHandle process) {
        File[] descriptors = new File("/proc/" + process.pid() + "/fd").listFiles();
        List<String> files = new ArrayList<>();
        for (File descriptor : descriptors == null ? new File[0] : descriptors) {
            try {
                files.add(Files.readSymbolicLink(descriptor.toPath()).toString());
            } catch (IOException closed) {
                // It is no longer open.
            }
        }
        return files;
    }

    /** The cores that this process may run on, in order. */
    public static List<Integer> allowedCores() {
        String ranges = status(ProcessHandle.current(), "Cpus_allowed_list");
        if (ranges.isEmpty()) {
            throw new IllegalStateException("only on Linux can a process be held to some cores");
        }
        List<Integer> cores = new ArrayList<>();
        for (String range : ranges.split(",", -1)) {
            String[] ends = range.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(cores::add);
        }
        return cores;
    }

    /** Polls until the condition holds, and says whether it did in time. */
    static boolean await(Duration limit, BooleanSupplier condition) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
                return false;
            }
            LockSupport.parkNanos(20_000_000);
        }
        return true;
    }

    private static String status(ProcessHandle process, String field) {
        try {
            return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                    .filter(line -> line.startsWith(field + ":"))
                    .map(line -> line.substring(field.length() + 1).strip())
                    .findFirst()
                    .orElse("");
        } catch (IOException gone) {
            return "";
        }
    }
}
