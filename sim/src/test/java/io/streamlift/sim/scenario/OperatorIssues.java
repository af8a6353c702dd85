package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Wrong things that an operator is told. */
@ExtendWith(ExpectedToFail.class)
class OperatorIssues {
    @Test
    void aStreamIsNotLostWhileAMajorityOfItsQuorumHasItsDisks() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("on every disk");
        cluster.runFor(ofSeconds(10));
        cluster.node("c").kill();
        cluster.node("b").kill();
        cluster.node("b").start();
        cluster.runFor(ofSeconds(10));

        cluster.node("c").retireKeepingDisk();
        cluster.runFor(ofSeconds(5));
        assumeTrue(cluster.registry().view().isRetired(cluster.node("c").id()));

        assertThat(cluster.await(stream.append("second")))
                .as("an append, with one node of three retired")
                .isNotEqualTo(SimClient.Outcome.LOST);
    }
}
