package io.streamlift.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilersTest {
    /** Prints each of its threads as the kernel sees it, once the compilers have been told to give way. */
    static final class Server {
        private Server() {}

        public static void main(String[] arguments) throws IOException, InterruptedException {
            Compilers.giveWay();
            try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
                for (Path thread : threads.toList()) {
                    if (Files.readString(thread.resolve("comm")).matches("(?s)(C[12] |java).*")) {
                        System.out.print(Files.readString(thread.resolve("stat")));
                    }
                }
            }
        }
    }

    @Test
    void everyOptimizingThreadGivesWayAndNoOther() throws IOException, InterruptedException {
        List<String> threads = threadsOfAServerWith(8);

        assertThat(nicenessOf("C2 ", threads)).hasSizeGreaterThan(1).containsOnly(Compilers.NICENESS);
        assertThat(nicenessOf("C1 ", threads)).containsOnly(0);
        assertThat(nicenessOf("java", threads)).containsOnly(0);
    }

    @Test
    void aLoneCoreIsSharedAsBefore() throws IOException, InterruptedException {
        assertThat(nicenessOf("C2 ", threadsOfAServerWith(1))).containsOnly(0);
    }

    private static List<String> threadsOfAServerWith(int cores) throws IOException, InterruptedException {
        assumeTrue(niceness(Files.readString(Path.of("/proc/thread-self/stat"))) == 0);
        Process server = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:ActiveProcessorCount=" + cores,
                        "-XX:-UseDynamicNumberOfCompilerThreads",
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
        return threads.stream()
                .filter(stat -> stat.contains("(" + name))
                .map(CompilersTest::niceness)
                .toList();
    }

    /** The nineteenth field, where the second is a name that may hold spaces. */
    private static int niceness(String stat) {
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
