package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimFeed;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream gets the replicas that it was given. */
class OwedFactorScenarioTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aWaveThatWasPausedDuringAVouchAndIsCancelledLeavesThreeReplicas(int goal) {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, goal));
        cluster.registry().administer(new AdminRequest.PauseWave(wave));
        cluster.runFor(ofSeconds(3));
        cluster.nodes().forEach(SimNode::crash);
        List.of("a", "b", "d").forEach(name -> cluster.node(name).start());
        cluster.runFor(ofSeconds(20));
        var _ = cluster.vouching().vouch();
        cluster.runUntil(() -> !stream.quorum().contains("c"));

        cluster.registry().administer(new AdminRequest.CancelWave(wave));
        cluster.runFor(ofMinutes(2));

        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "b", "d");
        cluster.healAndVerify();
    }

    @Test
    void aFeedThatBeganOnOneNodeSurvivesThatNodeOnceTwoMoreHaveJoined() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a");
        SimFeed feed = Objects.requireNonNull(SimFeed.enable(cluster, 2, ofDays(1)));
        cluster.runUntil(feed::isActive);
        feed.addCollector();
        feed.addWorker();
        cluster.runUntil(feed::hasGroup);

        List.of("b", "c")
                .forEach(name ->
                        cluster.addNode(name, Hardware.ordinary(name, 1)).start());
        cluster.runFor(ofMinutes(1));
        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.createStreamOn("b").appendAndAwaitAck("event");

        // A worker also looks for a mirror's note on its group, which only a standby has.
        assertThat(cluster.feedStreams())
                .filteredOn(own -> !own.record().equals(StreamRecord.NONE))
                .hasSize(6)
                .allMatch(own -> own.record().factor() == 3);
        feed.requireNoDebt();
    }
}
