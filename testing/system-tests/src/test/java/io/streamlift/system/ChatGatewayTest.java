package io.streamlift.system;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** The example gateway against real processes. */
class ChatGatewayTest {
    @Test
    void itsUsersMissNothingThroughAWaveAndTheDeathOfItsNode() throws Exception {
        NodeJs.install();
        try (TestCluster cluster = new TestCluster("chat-gateway", 4)) {
            cluster.cli("stream defaults --prefix channel/ --max-age 90d --existing")
                    .succeeded();
            NodeJs.run(
                    "gateway/gateway.test.js",
                    Map.of(
                            "CLUSTER",
                            Cli.run("cluster status --json --dir " + cluster.local.dir())
                                    .json()
                                    .toString()));
        }
    }
}
