package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Waves and repairs that never end. */
@ExtendWith(ExpectedToFail.class)
class MoveIssues {
    @Test
    void aStreamThatIsTruncatedTwiceASecondGetsItsCopies() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        Traffic.fill(stream, 4_096);
        cluster.runFor(ofSeconds(15));

        stream.moveTo("a", "b", "c");
        for (int before = 1; before <= 360; before++) {
            stream.appendAndAwaitAck("next");
            var _ = stream.retain(Request.ANY_POSITION, new RetentionChange(before, null, false));
            cluster.runFor(ofMillis(500));
        }

        assertThat(stream.quorum())
                .as("after three minutes and %d epochs", stream.record().epoch())
                .hasSize(3);
    }
}
