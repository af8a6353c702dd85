package io.streamlift.system;

import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** The unmodified npm package against real processes. Its reads go through KurrentDB's Rust client, which it wraps. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KurrentTest {
    @AutoClose
    private static TestCluster cluster;

    private static Map<String, String> environment;

    @BeforeAll
    static void start() throws Exception {
        NodeJs.install();
        cluster = new TestCluster("kurrent", 4);
        environment = Map.of(
                "CLUSTER",
                Cli.run("cluster status --json --dir " + cluster.local.dir())
                        .json()
                        .toString());
    }

    @Test
    @Order(1)
    void aStockClientWritesReadsAndSubscribes() throws Exception {
        NodeJs.run("kurrent/streams.test.js", environment);
    }

    @Test
    @Order(2)
    void badCallersHarmNobodyElse() throws Exception {
        NodeJs.run("kurrent/hostile.test.js", environment);
    }

    @Test
    @Order(3)
    void aReadThatBreaksOffFails() throws Exception {
        NodeJs.run("kurrent/broken.test.js", environment);
    }

    @Test
    @Order(4)
    void aStockClientGoesOnThroughAWaveAndAFailover() throws Exception {
        NodeJs.run("kurrent/failover.test.js", environment);
    }
}
