package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What does not work while a stream's history is being copied. */
@ExtendWith(ExpectedToFail.class)
class LongCopyIssues {
    @Test
    void aStreamIsTruncatedTwiceDuringOneCopy() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        Traffic.fill(stream, 4_096);
        cluster.runFor(ofSeconds(15));
        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withCap(16 << 10));
        cluster.runFor(ofSeconds(60));
        stream.retainAndAwait(new RetentionChange(1, null, false));
        cluster.runUntil(stream::isMoving);

        assertThat(cluster.await(stream.retain(Request.ANY_POSITION, new RetentionChange(2, null, false))))
                .isInstanceOf(Response.Retained.class);
    }
}
