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
    void aStreamThatServesIsNotCountedAsWaiting() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");

        cluster.cut(cluster.node("a").endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofSeconds(20));
        assumeTrue(cluster.await(stream.append("second")) == SimClient.Outcome.STORED, "the stream serves");

        assertThat(cluster.registry().status().waiting()).as("waiting streams").isZero();
    }
}
