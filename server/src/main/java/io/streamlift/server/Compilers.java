package io.streamlift.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM's optimizing compiler give way to the threads that serve.
 *
 * <p>For half a minute after a start its threads never rest, and the kernel gives each as much of a full machine as it
 * gives a loop. That is just when the loops have a backlog, and an election for every stream. The quick compiler keeps
 * its place, since what waits for it is interpreted. See journal/bugs/healthy-before-it-is-fast.md.
 */
public final class Compilers {
    /** A tenth of a loop's share when both want a core, and still all of one that nothing else wants. */
    static final int NICENESS = 10;

    private static final Path THREADS = Path.of("/proc/self/task");
    private static final String OPTIMIZER = "C2 Compiler";

    private Compilers() {}

    /**
     * Works on Linux, for the threads that exist: {@code -XX:-UseDynamicNumberOfCompilerThreads} makes that all of them.
     * A lone core is left as it is. A busy loop leaves none of it over, and would run slow code for minutes.
     */
    public static void giveWay() throws InterruptedException {
        if (Runtime.getRuntime().availableProcessors() == 1 || !Files.isDirectory(THREADS)) {
            return;
        }
        try {
            // The JVM's own flag for this lowers both compilers, and prints a warning unless it is run as root.
            List<String> command = new ArrayList<>(List.of("renice", "-n", Integer.toString(NICENESS), "-p"));
            command.addAll(optimizers());
            new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .waitFor();
        } catch (IOException failure) {
            LoggerFactory.getLogger(Compilers.class)
                    .warn("Cannot lower the compiler's priority, so a start may be slower: {}", failure.toString());
        }
    }

    private static List<String> optimizers() throws IOException {
        List<String> ids = new ArrayList<>();
        try (Stream<Path> threads = Files.list(THREADS)) {
            for (Path thread : threads.toList()) {
                if (nameOf(thread).startsWith(OPTIMIZER)) {
                    ids.add(thread.getFileName().toString());
                }
            }
        }
        return ids;
    }

    private static String nameOf(Path thread) throws IOException {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (NoSuchFileException ended) {
            return "";
        }
    }
}
