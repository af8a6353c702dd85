package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A hot stream moves to a node that has never held it, and that must know its recent ids before it takes an append. */
class HotHandoverTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimNode heir = cluster.node("b");

    @Test
    void theNewLeaderGathersTheIdsBeforeItLeadsAndKnowsEveryRetry() {
        List<Append> sent = new ArrayList<>();
        while (sent.size() < 100) {
            sent.add(store(Collections.nCopies(1_000, "x".repeat(200)).toArray(String[]::new)));
        }
        stream.moveTo("b", "c");
        long gatheredWhileMoving = 0;
        while (!stream.isSettledOn("b", "c")) {
            sent.add(store("y".repeat(5_000)));
            gatheredWhileMoving = stream.isMoving() ? heir.stats().getOrDefault("id_bytes", 0L) : gatheredWhileMoving;
            cluster.runFor(ofMillis(10));
        }
        cluster.runFor(ofSeconds(1));
        sent.add(store("under the new leader"));

        assertThat(gatheredWhileMoving).as("bytes of ids").isGreaterThan(100_000);
        assertThat(heir.stats()).containsEntry("ids_loaded_early_total", 1L);
        assertThat(stream.inspectOn("b").leading()).isTrue();
        assertThat(heir.stats().get("id_bytes")).as("none is held twice").isLessThan(gatheredWhileMoving * 3 / 2);
        long end = stream.inspectOn("b").end();
        sent.forEach(append -> assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED));
        assertThat(stream.inspectOn("b").end()).isEqualTo(end);
        cluster.healAndVerify();
    }

    private Append store(String... texts) {
        Append append = stream.prepare(Request.ANY_POSITION, texts);
        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
        return append;
    }
}
