package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Appends that wait, though a majority of their stream's members is sound. */
@ExtendWith(ExpectedToFail.class)
class SlowRequestIssues {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimNode leader = cluster.node("a");

    SlowRequestIssues() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("first");
    }

    @Test
    void aLargeAppendDoesNotWaitForALeaderWhoseLinksDropOnlyJumboFrames() {
        cluster.network()
                .endpoints()
                .forEach(other -> other.to(leader.endpoint()).passOnlyUpTo(4_000));
        cluster.runFor(ofSeconds(10));

        for (int i = 0; i < 20; i++) {
            requireStoredWithin(ofSeconds(2), stream.append("x".repeat(8_000)));
        }
    }

    private void requireStoredWithin(Duration limit, CompletableFuture<SimClient.Outcome> append) {
        cluster.runFor(limit);
        assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
    }
}
