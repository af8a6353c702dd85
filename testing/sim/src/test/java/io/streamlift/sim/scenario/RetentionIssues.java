package io.streamlift.sim.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What a limit has hidden is freed, and a deletion does not keep a retry from its answer. */
@ExtendWith(ExpectedToFail.class)
class RetentionIssues {
    private static final long UNLIMITED = Retention.UNLIMITED;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void theSpaceOfExpiredEventsIsFreedWhileOneClockOfThreeIsSlow() {
        stream.retainAndAwait(limits(60_000, UNLIMITED));
        IntStream.range(0, 100).forEach(_ -> stream.appendAndAwaitAck("x".repeat(20_000)));
        cluster.node("b").skewClock(ofHours(-1));
        cluster.runFor(ofMinutes(20));
        assumeTrue(stream.readAll().isEmpty());
        long whileWrong = a.disk().usedBytes();

        cluster.heal();
        cluster.runFor(ofMinutes(10));

        assertThat(whileWrong - a.disk().usedBytes())
                .as("bytes that were freed only once the clock was right")
                .isLessThan(1_000_000);
    }

    @Test
    void aConditionalRetryGetsItsFirstAnswerAfterItsEventHasBeenFreed() {
        Append append = stream.prepare(0, "x".repeat(20_000));
        assumeTrue(cluster.await(stream.send(append)) == SimClient.Outcome.STORED);
        stream.appendAndAwaitAck("kept");
        stream.retainAndAwait(new RetentionChange(1, null, false));
        cluster.runFor(ofMinutes(10));

        assertThat(cluster.await(stream.send(append))).as("the retry").isEqualTo(SimClient.Outcome.STORED);
    }

    private static RetentionChange limits(long maxAgeMillis, long maxCount) {
        return new RetentionChange(0, new RetentionChange.Limits(maxAgeMillis, maxCount), false);
    }
}
