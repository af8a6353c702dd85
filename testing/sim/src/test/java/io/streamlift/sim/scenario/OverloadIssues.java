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
    void aWrittenStreamIsReadThoughItsMajorityTakesFourSecondsToFlush() {
        assertThat(SlowQuorumTest.writeBesideADeadAndASlowMember(2_000).tryReadAll())
                .isPresent();
    }

    @Test
    void appendsThatSlowDisksCannotTakeInTimeAreRefused() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(899), ofMillis(900)));
        List<SimClient.Outcome> outcomes = new ArrayList<>();

        for (int i = 0; i < 20; i++) {
            var _ = stream.append("x".repeat(500_000)).thenAccept(outcomes::add);
            cluster.runFor(ofSeconds(3));
        }

        assertThat(outcomes).doesNotContain(SimClient.Outcome.UNKNOWN);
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
