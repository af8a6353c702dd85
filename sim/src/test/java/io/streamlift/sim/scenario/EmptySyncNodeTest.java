package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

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
}
