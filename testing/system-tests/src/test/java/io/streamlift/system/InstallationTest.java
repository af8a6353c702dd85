package io.streamlift.system;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.condition.EnabledOnOs;
import java.nio.file.Files;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.condition.OS;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.Test;
import java.util.concurrent.TimeUnit;
import static org.assertj.core.api.Assertions.assertThat;

/** The archive with its own Java runtime, unpacked outside the checkout, and the image and manifests that come with it. */
@EnabledOnOs(OS.LINUX)
class InstallationTest {
    private static final Path DIST = Path.of("../../tools/dist").toAbsolutePath();

    @TempDir
    static Path home;

    @BeforeAll
    static void install() throws Exception {
        String plain = DIST + "/target/streamlift-" + System.getProperty("streamlift.version") + ".tar.gz";
        bash("tar xzf \"$(JAVA_HOME='" + System.getProperty("java.home") + "' '" + DIST + "/add-runtime' '" + plain
                + "' .)\" --strip-components 1");
    }

    @Test
    void itHoldsNoFaultRunnerJournalOrResults() throws Exception {
        assertThat(bash("find ."))
                .contains("./docs/operations.md")
                .doesNotContain("fault-run-", "fault-run.jar", "grpc-netty", "./journal", "./docs/results");
        assertThat(bash("! bin/streamlift faults run")).contains("not part of an installation");
    }

    @Test
    void itRunsTheMainJobOnItsOwnRuntime() throws Exception {
        assertThat(bash("STREAMLIFT_JAVA_OPTS=-XshowSettings:properties bin/streamlift bench --secure"
                        + " --streams 500 --nodes 3 --rate 100 --seconds 1 --dir ."))
                .contains("java.home = " + home.toRealPath().resolve("runtime"), "passed true");
    }

    @Test
    void theManifestsFitTheirSchema() throws Exception {
        NodeJs.install();
        NodeJs.run("kubernetes/schema.test.js", Map.of());
    }

    @Test
    void thePodsStartAreUpdatedAndOutlastACrash(@TempDir Path scratch) throws Exception {
        NodeJs.install();
        NodeJs.runIsolated("kubernetes/pods.test.js", Map.of("INSTALLED", home.toString(), "SCRATCH", scratch.toString()));
    }

    private static String bash(String script) throws IOException, InterruptedException {
        Path log = Files.createTempFile(Path.of("target"), "installation-", ".log");
        Process process = new ProcessBuilder("bash", "-euc", script)
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            boolean passed = process.waitFor(4, TimeUnit.MINUTES) && process.exitValue() == 0;
            assertThat(passed).as("%s, which printed:%n%s", script, Files.readString(log)).isTrue();
            return Files.readString(log);
        } finally {
            process.destroyForcibly();
        }
    }
}
