package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(ExpectedToFail.class)
class TimeSearchIssues {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    /** A history of under 16 MiB has no index, like any of an earlier release. A slow disk and a short deadline stand in for its length. */
    @Test
    void theFirstSearchDoesNotWaitUntilTheWholeHistoryHasBeenRead() {
        for (int event = 0; event < 15; event++) {
            stream.appendAndAwaitAck("x".repeat(1_000_000));
        }
        cluster.runFor(Duration.ofMinutes(6));
        cluster.node("a").disk().slowTo(Duration.ofMillis(99), Duration.ofMillis(100));

        assertThat(cluster.client().callUnchecked((core, to) -> core.times(stream.name(), 700, to)))
                .isInstanceOf(Response.Times.class);
    }
}
