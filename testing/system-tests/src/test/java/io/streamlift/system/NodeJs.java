package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs the tests under {@code src/test/node}, with the packages that its lock file names. */
final class NodeJs {
    private static final Path HOME = Path.of("src", "test", "node");

    private static final boolean MAY_NOT_SKIP = System.getenv("CI") != null;

    /** Debian's packages, where they are not named after their programs. */
    private static final Map<String, String> PACKAGES = Map.of("promtool", "prometheus");

    interface Step {
        void run() throws IOException, InterruptedException;
    }

    private NodeJs() {}

    /** Installs the packages ahead of the tests, for bin/test. */
    static void main() throws IOException, InterruptedException {
        install();
        TypeScriptProject.build();
    }

    /** Skips the test on a machine without the program, unless that is continuous integration. */
    static void require(String program) {
        assumeTrue(
                MAY_NOT_SKIP
                        || Arrays.stream(System.getenv("PATH").split(":", -1))
                                .anyMatch(dir -> Files.isExecutable(Path.of(dir, program))),
                "it needs %s (apt-get install %s)".formatted(program, PACKAGES.getOrDefault(program, program)));
    }

    static void install() throws IOException, InterruptedException {
        installIn(HOME);
    }

    /** Installs the packages that the directory's lock file names, unless they are there. */
    static void installIn(Path home) throws IOException, InterruptedException {
        Path lockFile = home.resolve("package-lock.json");
        Path installed = home.resolve("node_modules/.installed-from.json");
        inTurn(() -> {
            if (!Files.exists(installed) || Files.mismatch(lockFile, installed) >= 0) {
                run(
                        home,
                        List.of("npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit", "--no-fund"),
                        Map.of());
                Files.copy(lockFile, installed, StandardCopyOption.REPLACE_EXISTING);
            }
        });
    }

    /** Test classes run in several processes at once. */
    static void inTurn(Step step) throws IOException, InterruptedException {
        require("npm");
        try (FileChannel turn = FileChannel.open(
                        Path.of("target", "npm.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = turn.lock()) {
            step.run();
        }
    }

    /** Fails, with all that the script printed, unless it exits with 0. */
    static void run(String script, Map<String, String> environment) throws IOException, InterruptedException {
        run(HOME, List.of("node", script), environment);
    }

    /** As {@link #run}, with a network of its own, and so that every process that the script starts ends with it. */
    static void runIsolated(String script, Map<String, String> environment) throws IOException, InterruptedException {
        String isolated = "exec unshare --net --pid --fork --kill-child --mount-proc ";
        assumeTrue(
                MAY_NOT_SKIP
                        || new ProcessBuilder("sh", "-c", isolated + "ip link add trial type bridge")
                                        .start()
                                        .waitFor()
                                == 0,
                "this test needs root on Linux, and iproute2");
        run(HOME, List.of("sh", "-c", isolated + "node " + script), environment);
    }

    /** Gives what the command printed. */
    static String run(Path dir, List<String> command, Map<String, String> environment)
            throws IOException, InterruptedException {
        Path output = Files.createTempFile(Path.of("target"), "node-", ".log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            boolean passed = process.waitFor(4, TimeUnit.MINUTES) && process.exitValue() == 0;
            assertThat(passed)
                    .as("%s, which printed:%n%s", command, Files.readString(output))
                    .isTrue();
            return Files.readString(output);
        } finally {
            process.destroyForcibly();
        }
    }
}
