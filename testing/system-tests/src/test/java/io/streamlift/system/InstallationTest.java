package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class InstallationTest {
    @Test
    void anArchiveRunsTheMainJobOnItsOwnRuntimeAndHoldsNoFaultRunnerJournalOrResults(@TempDir Path home)
            throws Exception {
        Installation installed = Installation.in(home);

        assertThat(installed.bash("find ."))
                .contains("./docs/operations/install.md", "./examples/chat-gateway/gateway.js")
                .doesNotContain("streamlift-fault-run", "grpc-netty", "./journal");
        assertThat(installed.bash("! bin/streamlift faults run")).contains("not part of an installation");
        assertThat(installed.bash(
                        "touch mark; ! bin/streamlift append s {} --dir none 2>/dev/null; find lib -newer mark"))
                .as("what a command wrote beside its jars, where a full disk could change its exit code")
                .isEmpty();
        assertThat(installed.bash("STREAMLIFT_JAVA_OPTS=-XshowSettings:properties bin/streamlift bench --secure"
                        + " --streams 500 --nodes 3 --rate 100 --seconds 1 --dir ."))
                .contains("java.home = " + home.toRealPath().resolve("runtime"), "passed true");
    }

    @Test
    void theDemoRunsFromAnArchiveAndLosesNothing(@TempDir Path home) throws Exception {
        assertThat(
                        Installation.in(home)
                                .bash(
                                        "cd / && \"$OLDPWD/bin/streamlift\" demo --streams 2000 --rate 200 --hot-rate 200 --seconds 2"))
                .contains("console: http://127.0.0.1:", "deleted its disk", "events of 2,000 streams are still there");
    }
}
