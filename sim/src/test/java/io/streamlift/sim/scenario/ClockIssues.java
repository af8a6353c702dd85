package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The cluster's time is that of most of its clocks. */
@ExtendWith(ExpectedToFail.class)
class ClockIssues {
    @Test
    void clocksThatAreAllWrongForAWhileDeleteNoUnexpiredEvent() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(ofDays(90).toMillis(), Retention.UNLIMITED), false));
        stream.appendAndAwaitAck("young");

        cluster.registry().skewClock(ofDays(365));
        cluster.nodes().forEach(node -> node.skewClock(ofDays(365)));
        cluster.runFor(ofMinutes(5));
        cluster.heal();
        cluster.runFor(ofMinutes(1));

        assertThat(stream.tryReadAll().orElse(List.of()))
                .as("events that are kept for 90 days")
                .contains("young");
    }
}
