package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.Reaper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A test on a {@link PodCluster}. It runs in a JVM of its own, since only a new JVM can be given a hosts file. */
interface PodScenario {
    Duration SLOWEST_ALLOWED = Duration.ofSeconds(2);

    void play(Path dir) throws Exception;

    static void run(Class<? extends PodScenario> scenario, Path dir) throws IOException, InterruptedException {
        try (Reaper reaper = new Reaper()) {
            Process process = PodCluster.java(
                            dir, PodCluster.CLIENT, PodScenario.class, List.of(scenario.getName(), dir.toString()))
                    .start();
            reaper.watch(process);
            boolean passed = process.waitFor(Duration.ofMinutes(5)) && process.exitValue() == 0;
            keepLogs(dir, ServerLogs.keptAs(scenario.getSimpleName()));
            String output = Files.readString(dir.resolve(PodCluster.CLIENT + ".log"));
            assertThat(passed).as(output).isTrue();
            System.out.print(output);
        }
    }

    static void main(String[] arguments) throws Exception {
        Class.forName(arguments[0])
                .asSubclass(PodScenario.class)
                .getDeclaredConstructor()
                .newInstance()
                .play(Path.of(arguments[1]));
    }

    private static void keepLogs(Path dir, Path kept) throws IOException {
        try (var logs = Files.newDirectoryStream(dir, "*.log")) {
            for (Path log : logs) {
                Files.write(kept.resolve(log.getFileName()), Files.readAllBytes(log));
            }
        }
    }
}
