package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** The archive with its own Java runtime, unpacked outside the checkout. */
record Installation(Path home) {
    private static final Path DIST = Path.of("../../tools/dist").toAbsolutePath();

    /** The archive that Maven built, which has no Java. */
    static final Path PLAIN_ARCHIVE =
            DIST.resolve("target/streamlift-" + System.getProperty("streamlift.version") + ".tar.gz");

    static Installation in(Path home) throws IOException, InterruptedException {
        Installation installation = new Installation(home);
        installation.bash("tar xzf \"$(JAVA_HOME='%s' '%s/add-runtime' '%s' .)\" --strip-components 1"
                .formatted(System.getProperty("java.home"), DIST, PLAIN_ARCHIVE));
        return installation;
    }

    /** Runs the script there, and returns all that it printed. It must succeed. */
    String bash(String script) throws IOException, InterruptedException {
        Path log = Files.createTempFile(Path.of("target"), "installation-", ".log");
        Process process = new ProcessBuilder("bash", "-euc", script)
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            boolean passed = process.waitFor(4, TimeUnit.MINUTES) && process.exitValue() == 0;
            assertThat(passed)
                    .as("%s, which printed:%n%s", script, Files.readString(log))
                    .isTrue();
            return Files.readString(log);
        } finally {
            process.destroyForcibly();
        }
    }
}
