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

    /** That release can read neither a token's expiry nor the right to erase. Its command line is built on its Java client. */
    @Test
    void theThirdReleaseRevokesATokenThatItCouldNotHaveMade(@TempDir Path scratch) throws Exception {
        try (SecuredCluster secured = new SecuredCluster("released-revocation", 1)) {
            String where = " --connect " + secured.local.addresses().getFirst() + " --tls " + secured.certs("operator");
            String token = Cli.run("token create later --read a/ --erase a/ --expires 90d --json" + where)
                    .json()
                    .get("token")
                    .asString();

            Release.run(Release.THIRD.build(scratch), "token revoke " + token.split("_", -1)[1] + where);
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
