package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** A member that is too full to catch up cannot stand in for another, so repair replaces it, with no grace period. */
class FullMemberTest {
    @Test
    void itIsReplacedAtOnceAndTheStreamSurvivesAnotherFault() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = leaveBehind(cluster);

        assertThat(stream.isSettledOn("a", "b", "d")).isTrue();
        cluster.node("b").crash();
        cluster.node("a").killProcess();
        cluster.node("a").start();
        cluster.runFor(ofSeconds(10));
        assertThat(stream.readAll()).hasSize(30);
        stream.appendAndAwaitAck("more");
    }

    @Test
    void theStreamTakesAppendsIfAnotherMemberDiesTenSecondsLater() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.node("c").disk().fill();
        stream.appendAndAwaitAck("missed by c");
        cluster.runFor(ofSeconds(10));

        cluster.node("a").crash();

        stream.appendAndAwaitAck("more");
    }

    @Test
    void aLeaderThatRunsOnServesReadsBesideItAndRefusesAppends() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = leaveBehind(cluster);

        cluster.node("b").crash();
        cluster.runFor(ofSeconds(10));

        assertThat(stream.readAll()).hasSize(30);
        assertThat(cluster.await(stream.append("more"))).isEqualTo(SimClient.Outcome.REFUSED);
    }

    @Test
    void aLeaderThatHasRestartedServesAgainOnceTheFullMemberHasRoom() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = leaveBehind(cluster);
        cluster.node("b").crash();
        cluster.node("a").killProcess();
        cluster.node("a").start();
        cluster.runFor(ofSeconds(10));
        assertThat(cluster.await(stream.append("too soon"))).isEqualTo(SimClient.Outcome.REFUSED);
        assertThat(cluster.registry().status().waiting()).isEqualTo(1);

        cluster.node("c").disk().setCapacity(Long.MAX_VALUE);

        assertThat(stream.readAll()).hasSize(30);
        stream.appendAndAwaitAck("more");
    }

    @Test
    void itIsNotReplacedByItselfOrByAnotherFullNode() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        fill(cluster.node("d"));
        SimStream stream = leaveBehind(cluster);
        int epoch = stream.record().epoch();

        cluster.runFor(ofMinutes(2));

        assertThat(stream.record().epoch()).isEqualTo(epoch);
        stream.appendAndAwaitAck("more");
    }

    private static SimStream leaveBehind(SimulatedCluster cluster) {
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        fill(cluster.node("c"));
        for (int i = 0; i < 30; i++) {
            stream.appendAndAwaitAck("x".repeat(50_000));
            cluster.runFor(ofSeconds(1));
        }
        return stream;
    }

    private static void fill(SimNode node) {
        node.disk().setCapacity(node.disk().usedBytes());
    }
}
