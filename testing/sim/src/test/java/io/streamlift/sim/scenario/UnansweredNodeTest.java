package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.server.inspect.ReplicaReport;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.cluster.Statuses;
import io.streamlift.sim.world.Wire;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heartbeats of node a arrive, but the registry's answers do not. The statuses must not take it for a sound node (P9). */
class UnansweredNodeTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimNode a = cluster.node("a");

    @BeforeEach
    void loseTheAnswers() {
        stream.appendAndAwaitAck("first");
        cluster.runUntil(() -> cluster.registry().status().isHealthy());
        cluster.runFor(ofSeconds(2));
        cluster.registry().endpoint().to(a.endpoint()).cut(Wire.Cut.DROPS);
    }

    @Test
    void theClusterIsNotHealthyThoughTheStreamServes() {
        cluster.runFor(Statuses.LAG);
        stream.appendAndAwaitAck("second");

        ClusterStatus status = cluster.registry().status();
        assertThat(status.isHealthy()).isFalse();
        assertThat(status.waiting()).isZero();
        assertThat(status.unknown()).isOne();
        assertThat(awaited()).isEmpty();
        cluster.healAndVerify();
    }

    @Test
    void withoutItsWitnessesItsStreamIsShownAsWaiting() {
        cluster.isolate("a");

        cluster.statuses().requireWaitingShown();

        assertThat(cluster.registry().status().waiting()).isOne();
        assertThat(awaited()).containsExactly("a");
        cluster.healAndVerify();
    }

    @Test
    void aStreamAtFactorThreeNeedsNoWitnesses() {
        var four = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream replicated = four.createStreamOn("a");
        replicated.moveAndAwaitSettled("a", "b", "c");
        SimStream alone = four.createStreamOn("a");
        four.runFor(ofSeconds(5));
        four.registry().endpoint().to(four.node("a").endpoint()).cut(Wire.Cut.DROPS);
        List.of("c", "d").forEach(name -> four.node(name).crash());
        var _ = alone.append("unwitnessed");
        four.runFor(ofSeconds(8));
        replicated.appendAndAwaitAck("served");

        var answering = new ReplicaReport("a", "member", "up", 1, 1L, 1L, List.of(), "", null, false, true, false);
        var silent = new ReplicaReport("c", "member", "down", null, null, null, null, null, null, false, true, false);
        List<ReplicaReport> reports = replicated.record().quorum().stream()
                .mapToObj(id -> id == four.node("c").id() ? silent : answering)
                .toList();
        ClusterStatus status = four.registry().status();
        assertThat(ReplicaReport.awaited(status, alone.record(), List.of(answering)))
                .containsExactly("a");
        assertThat(ReplicaReport.awaited(status, replicated.record(), reports)).isEmpty();
    }

    /** The registry cannot tell dead witnesses from those on the node's side of a partition. The node can. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatTheRegistryDoesNotHearSaysWhetherItLacksWitnesses(boolean dead) {
        var four = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream alone = four.createStreamOn("a");
        alone.appendAndAwaitAck("first");
        four.runFor(ofSeconds(5));
        four.cut(four.node("a").endpoint(), four.registry().endpoint());
        for (SimNode witness : four.nodes().subList(2, 4)) {
            if (dead) {
                witness.crash();
            } else {
                four.cut(witness.endpoint(), four.registry().endpoint());
                four.cut(witness.endpoint(), four.node("b").endpoint());
            }
        }
        four.runFor(ofSeconds(10));

        ClusterStatus status = four.registry().status();
        var report = ReplicaReport.of(
                status, ReplicaReport.infoOf(status, four.node("a").id()), "member", alone.inspectOn("a"));

        assertThat(status.waiting() + status.unknown()).isOne();
        assertThat(ReplicaReport.awaited(status, alone.record(), List.of(report)))
                .isEqualTo(dead ? List.of("a") : List.of());
        assertThat(four.await(four.node("a").door().append(alone, alone.prepare(Request.ANY_POSITION, "second"), true)))
                .isInstanceOf(dead ? Response.Failure.class : Response.Appended.class);
    }

    private List<String> awaited() {
        var answering = new ReplicaReport("a", "leader", "up", 1, 1L, 1L, List.of(), "", null, false, true, false);
        return ReplicaReport.awaited(cluster.registry().status(), stream.record(), List.of(answering));
    }
}
