package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RebalanceTest {
    @Test
    void hotStreamsThatShareANodeAreParted() {
        var cluster = SimulatedCluster.of(11, "a", "b", "c");
        List<SimStream> hot = List.of(cluster.createStreamOn("a"), cluster.createStreamOn("a"));
        List<Traffic> writers = hot.stream()
                .map(stream -> new Traffic(cluster, stream, ofMillis(10)))
                .toList();
        cluster.runFor(ofSeconds(31));

        var started = (RegistryReply.Wave) cluster.registry().administer(new AdminRequest.Rebalance(new UUID(1, 1), 0));
        cluster.runUntil(() -> cluster.wave(started.status().id()).hasEnded());

        assertThat(hot.get(0).quorum()).isNotEqualTo(hot.get(1).quorum());
        writers.forEach(Traffic::finishWithNothingLost);
        cluster.healAndVerify();
    }
}
