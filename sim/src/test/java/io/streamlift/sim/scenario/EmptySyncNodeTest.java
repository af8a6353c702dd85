package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sync node that has been sent nothing says nothing about its stream. */
class EmptySyncNodeTest {
    @Test
    void aRecoveryDoesNotTakeItForACopy() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        var _ = stream.moveTo("a", "b", "c");
        cluster.runUntil(stream::isMoving);
        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.runFor(Duration.ofSeconds(10));

        var plan = stream.planRecovery(List.of());

        assertThat(plan.survivor()).isNotNull();
        assertThat(plan.isUnfinished()).isTrue();
        assertThat(plan.restsOnUnfinishedCopies(_ -> true)).isTrue();
    }

    @Test
    void norThatOfAMemberThatWasNeverSentTheStream() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        cluster.runFor(Duration.ofSeconds(2));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        cluster.isolate("c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        for (String lost : List.of("a", "b")) {
            cluster.node(lost).crash();
            cluster.node(lost).retire();
        }
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(stream.planRecovery(List.of()).restsOnUnfinishedCopies(_ -> false))
                .isTrue();
    }

    @Test
    void norThatOfAMemberWhoseDiskIsOldThoughItIsHalfTheQuorum() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = loseTheOnlyEventFromBWhileCDies(cluster, "b", "c");
        cluster.node("c").retire();
        cluster.runFor(Duration.ofSeconds(10));

        var plan = stream.planRecovery(List.of());

        assertThat(plan.keepsEvents()).isFalse();
        assertThat(plan.restsOnUnfinishedCopies(_ -> false)).isTrue();
    }

    @Test
    void norThoseOfAMajorityThatIsUnproven() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = loseTheOnlyEventFromBWhileCDies(cluster, "b", "c", "a");
        cluster.node("c").retireKeepingDisk();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(stream.needsRecovery() && !stream.isLost()).isTrue();

        var plan = stream.planRecovery(List.of());

        assertThat(plan.keepsEvents()).isFalse();
        assertThat(plan.restsOnUnfinishedCopies(_ -> false)).isTrue();
    }

    private static SimStream loseTheOnlyEventFromBWhileCDies(SimulatedCluster cluster, String... quorum) {
        SimStream stream = cluster.createStreamOn("b");
        stream.moveAndAwaitSettled(quorum);
        cluster.runFor(Duration.ofSeconds(3));
        cluster.registry().stop();
        cluster.isolate("a");
        var old = cluster.node("b").backUp();
        stream.appendAndAwaitAck("only on c");
        cluster.node("c").crash();
        cluster.node("b").restore(old);
        cluster.network().heal();
        cluster.registry().start();
        cluster.node("b").start();
        cluster.runFor(Duration.ofSeconds(10));
        return stream;
    }
}
