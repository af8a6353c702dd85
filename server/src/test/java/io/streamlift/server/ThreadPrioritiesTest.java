package io.streamlift.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPrioritiesTest {
    private static final int NICENESS = 19;
    private static final int POLICY = 41;

    /** Prints each of its threads as the kernel sees it, once it has set their priorities. */
    static final class Server {
        private Server() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            ThreadPriorities priorities = new ThreadPriorities();
            priorities.applyToNewThreads();
            startIdle("storage-merger-0");
            startIdle("storage-journal-0");
            startIdle("registry-fetch-0");
            startIdle("registry-lookup-0");
            priorities.applyToNewThreads();
            try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
                for (Path thread : threads.toList()) {
                    if (Files.readString(thread.resolve("comm")).matches("(?s)(C[12] |java|storage|registry).*")) {
                        System.out.print(Files.readString(thread.resolve("stat")));
                    }
                }
            }
        }

        private static void startIdle(String name) throws InterruptedException {
            CountDownLatch named = new CountDownLatch(1);
            Thread.ofPlatform().name(name).daemon().start(() -> {
                named.countDown();
                new Semaphore(0).acquireUninterruptibly();
            });
            named.await();
        }
    }

    @Test
    void aLaterThreadIsInTheBackgroundOnlyIfNoClientWaitsForIt() throws IOException, InterruptedException {
        List<String> threads = threadsOfAServerWith(8);

        assertThat(fieldOf("storage-merger", POLICY, threads)).containsExactly(LinuxScheduler.BATCH);
        assertThat(fieldOf("storage-journal", POLICY, threads)).containsExactly(LinuxScheduler.NORMAL);
        assertThat(fieldOf("registry-fetch", POLICY, threads)).containsExactly(LinuxScheduler.BATCH);
        assertThat(fieldOf("registry-lookup", POLICY, threads)).containsExactly(LinuxScheduler.NORMAL);
        assertThat(nicenessOf("storage", threads)).containsOnly(0);
    }

    @Test
    void everyOptimizingThreadGivesWayAndNoOther() throws IOException, InterruptedException {
        List<String> threads = threadsOfAServerWith(8);

        assertThat(nicenessOf("C2 ", threads)).hasSizeGreaterThan(1).containsOnly(ThreadPriorities.OPTIMIZER_NICENESS);
        assertThat(nicenessOf("C1 ", threads)).containsOnly(0);
        assertThat(nicenessOf("java", threads)).containsOnly(0);
    }

    @Test
    void aLoneCoreIsSharedAsBefore() throws IOException, InterruptedException {
        assertThat(nicenessOf("C2 ", threadsOfAServerWith(1))).containsOnly(0);
    }

    private static List<String> threadsOfAServerWith(int cores) throws IOException, InterruptedException {
        assumeTrue(field(Files.readString(Path.of("/proc/thread-self/stat")), NICENESS) == 0);
        Process server = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:ActiveProcessorCount=" + cores,
                        "-XX:-UseDynamicNumberOfCompilerThreads",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Server.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String printed = new String(server.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(server.waitFor()).isZero();
        return printed.lines().toList();
    }

    private static List<Integer> nicenessOf(String name, List<String> threads) {
        return fieldOf(name, NICENESS, threads);
    }

    private static List<Integer> fieldOf(String name, int number, List<String> threads) {
        return threads.stream()
                .filter(stat -> stat.contains("(" + name))
                .map(stat -> field(stat, number))
                .toList();
    }

    /** Counts from 1. The second field is a name that may hold spaces. */
    private static int field(String stat, int number) {
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[number - 3]);
    }
}
