package io.streamlift.system;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** The unmodified npm package against real processes. Its reads go through KurrentDB's Rust client, which it wraps. */
class KurrentTest {
    @Test
    void aStockClientWritesReadsAndSubscribesThroughAWaveAndAFailover() throws Exception {
        NodeJs.install();
        try (TestCluster cluster = new TestCluster("kurrent", 4)) {
            String status = Cli.run("cluster status --json --dir " + cluster.local.dir())
                    .json()
                    .toString();
            NodeJs.run("kurrent/streams.test.js", Map.of("CLUSTER", status));
            NodeJs.run("kurrent/hostile.test.js", Map.of("CLUSTER", status));
            NodeJs.run("kurrent/failover.test.js", Map.of("CLUSTER", status));
        }
    }
}
