package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A deletion does not keep a retry from its answer. */
@ExtendWith(ExpectedToFail.class)
class RetentionIssues {

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");

    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aConditionalRetryGetsItsFirstAnswerAfterItsEventHasBeenFreed() {
        Append append = stream.prepare(0, "x".repeat(20_000));
        assumeTrue(cluster.await(stream.send(append)) == SimClient.Outcome.STORED);
        stream.appendAndAwaitAck("kept");
        stream.retainAndAwait(new RetentionChange(1, null, false));
        cluster.runFor(ofMinutes(10));

        assertThat(cluster.await(stream.send(append))).as("the retry").isEqualTo(SimClient.Outcome.STORED);
    }
}
