package io.streamlift.system;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example gateway, with the client installed from its packed file, against real processes. */
class ChatGatewayTest {
    @TempDir
    Path project;

    @Test
    void itsUsersMissNothingThroughAWaveAndTheDeathOfItsNode() throws Exception {
        NodeJs.install();
        try (TestCluster cluster = new TestCluster("chat-gateway", 4)) {
            cluster.cli("stream defaults --prefix channel/ --max-age 90d --existing")
                    .succeeded();
            run("gateway/gateway.test.js", cluster);
        }
    }

    @Test
    void itsWatchersAreToldWhatARestoreHasTaken(@TempDir Path backup) throws Exception {
        NodeJs.install();
        try (TestCluster old = new TestCluster("chat-gateway-saved", 1)) {
            old.appendToEach(List.of("channel/a"));
            old.cli("backup create " + backup).succeeded();
        }
        try (TestCluster fresh = new TestCluster("chat-gateway-restored", 1)) {
            fresh.cli("backup restore " + backup).succeeded();
            run("gateway/restored.test.js", fresh);
        }
    }

    private void run(String script, TestCluster cluster) throws Exception {
        Path gateway = TypeScriptProject.in(project).dir().resolve("chat-gateway/gateway.js");
        NodeJs.run(
                script,
                Map.of(
                        "GATEWAY",
                        gateway.toString(),
                        "CLUSTER",
                        Cli.run("cluster status --json --dir " + cluster.local.dir())
                                .json()
                                .toString()));
    }
}
