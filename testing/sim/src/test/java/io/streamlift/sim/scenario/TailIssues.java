package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** P7: tails that miss events without an error, or end though they have missed none. */
@ExtendWith(ExpectedToFail.class)
class TailIssues {
    @Test
    void aTailFromAStoredPositionIsToldThatARecoveryReplacedWhatCameBefore() {
        SimulatedCluster cluster = SimulatedCluster.of(6, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("old 0", "old 1");
        cluster.node("a").wipeDisk();
        cluster.node("a").retire();
        cluster.runFor(ofSeconds(3));
        stream.recoverOn("b");
        stream.appendAndAwaitAck("new 0", "new 1", "new 2");

        List<Response> heard = cluster.addPatientClient().listen(stream, 2);
        cluster.runFor(ofSeconds(5));
        assumeTrue(!heard.isEmpty(), "the tail is answered");

        assertThat(heard.getFirst())
                .as("the answer to a subscriber that had the two old events")
                .isInstanceOf(Response.Failure.class);
    }

    @Test
    void aTailThatHasLostNothingOutlivesARecoveryOfAStreamWithAnAgeLimit() {
        SimulatedCluster cluster = SimulatedCluster.of(6, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(ofDays(1).toMillis(), Retention.UNLIMITED), false));
        stream.moveAndAwaitSettled("a", "b");
        SimTail tail = stream.subscribe(0);
        stream.appendAndAwaitAck("0", "1");
        cluster.runFor(ofSeconds(3));
        cluster.node("a").wipeDisk();
        cluster.node("a").retire();
        stream.recoverOn("b");
        cluster.runFor(ofSeconds(10));
        assumeTrue(stream.readAll().size() == 2, "nothing was lost");
        stream.appendAndAwaitAck("2");
        cluster.runFor(ofSeconds(5));

        assertThat(tail.nextPosition()).as("how far the tail has come").isEqualTo(3);
    }
}
