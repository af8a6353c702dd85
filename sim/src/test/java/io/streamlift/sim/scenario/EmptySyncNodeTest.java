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
}
