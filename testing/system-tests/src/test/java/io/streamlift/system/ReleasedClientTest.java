package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Java client's jars as the last release built them. */
class ReleasedClientTest {
    @Test
    void itAppendsAndTailsThroughAWaveAndAFailover(@TempDir Path scratch) throws Exception {
        Path jars = Release.LAST.unpack("java-client", scratch);
        try (TestCluster cluster = new TestCluster("released-client", 4)) {
            Process chatter = Release.start("Chatter", jars + "/*", cluster.local.addresses());
            try (BufferedReader output = chatter.inputReader()) {
                String leader = output.readLine();
                assertThat(leader).matches("node-[1-4]");

                cluster.local.process(leader).kill();
                chatter.outputWriter().append("killed\n").flush();

                assertThat(output.readAllAsString()).isEqualTo("done\n");
            } finally {
                chatter.destroyForcibly();
            }
        }
    }

    @Test
    void theCommandLineSaysWhichVersionsItSpeaks() {
        assertThat(Cli.run("--version").succeeded().out())
                .contains(
                        "streamlift " + System.getProperty("streamlift.version"),
                        "cluster version 4 to 5",
                        "client protocol 8");
    }
}
