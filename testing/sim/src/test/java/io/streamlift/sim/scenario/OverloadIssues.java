package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What does not work for as long as most machines of a cluster are slow. */
@ExtendWith(ExpectedToFail.class)
class OverloadIssues {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aNodeThatStoresEveryAppendLateBecomesReady() {
        stream.moveAndAwaitSettled("a", "b", "c");
        slowEachStepOfAFlushTo(150);

        List<SimClient.Outcome> _ = appendForAMinute();

        assertThat(cluster.registry().isReady(cluster.node("a"))).isTrue();
    }

    @Test
    void aWrittenStreamMovesThoughEveryRoundTripTakesTwoSeconds() {
        for (SimNode from : cluster.nodes()) {
            cluster.nodes().forEach(to -> from.endpoint().to(to.endpoint()).lagBy(ofSeconds(1)));
        }
        cluster.startWave(WaveSpec.of(Selection.ofPrefix(""), 3));

        List<SimClient.Outcome> _ = appendForAMinute();

        assertThat(stream.quorum()).hasSize(3);
    }

    private void slowEachStepOfAFlushTo(int millis) {
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(millis - 1), ofMillis(millis)));
    }

    /** Returns the outcomes that are known by then. */
    private List<SimClient.Outcome> appendForAMinute() {
        List<SimClient.Outcome> outcomes = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            var _ = stream.append("x").thenAccept(outcomes::add);
            cluster.runFor(ofMillis(100));
        }
        return outcomes;
    }
}
