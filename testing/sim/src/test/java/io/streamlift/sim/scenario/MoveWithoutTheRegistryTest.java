package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

class MoveWithoutTheRegistryTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aStreamInMidPromotionFailsOver() {
        replicate();
        goJointAndStopTheRegistry("a", "b", "d");

        cluster.node("a").kill();
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.await(stream.append("after"))).isEqualTo(SimClient.Outcome.STORED);
        cluster.healAndVerify();
    }

    @Test
    void itGoesOnAfterItsLeaderWasCutOffForAWhile() {
        replicate();
        goJointAndStopTheRegistry("a", "b", "d");

        cutOffTheLeaderForAWhile();
    }

    @Test
    void soDoesOneThatIsGrowingFromOneNode() {
        goJointAndStopTheRegistry("a", "b", "d");
        stream.subscribe(0);

        cutOffTheLeaderForAWhile();
    }

    @Test
    void aStreamIsRepairedAwayFromALeaderThatTheRegistryCannotReach() {
        replicate();

        cluster.cut(cluster.node("a").endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofMinutes(2));

        assertThat(stream.quorum()).as("a minute after the grace period").doesNotContain("a");
        cluster.healAndVerify();
    }

    private void cutOffTheLeaderForAWhile() {
        cluster.isolate("a");
        var _ = stream.append("meanwhile");
        cluster.runFor(ofSeconds(6));
        cluster.network().heal();
        cluster.runFor(ofSeconds(2));

        assertThat(cluster.await(stream.append("after"))).isEqualTo(SimClient.Outcome.STORED);
        cluster.healAndVerify();
    }

    private void goJointAndStopTheRegistry(String... next) {
        stream.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, stream, next).runTo(Move.Step.JOINT);
        cluster.registry().stop();
        cluster.runFor(ofSeconds(15));
        assertThat(stream.isMoving()).isTrue();
        stream.appendAndAwaitAck("under the joint ballot");
    }

    private void replicate() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }
}
