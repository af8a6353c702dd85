package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** A change that names an epoch which the stream's leader has not heard of. */
class UnheardEpochTest {
    private static final RetentionChange LIMIT = new RetentionChange(0, new RetentionChange.Limits(0, 50), false);

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void isMadeIfTheRegistryHasThatEpoch() {
        stream.appendAndAwaitAck("first", "second");
        cluster.registry().answerNextChangeAfter(ofMillis(500));
        var _ = stream.retain(Request.ANY_POSITION, new RetentionChange(1, null, false));
        cluster.runUntil(() -> stream.record().epoch() == 2);

        assertThat(limitIn(2).made()).isTrue();
    }

    @Test
    void meetsAConflictIfNobodyHas() {
        stream.appendAndAwaitAck("first");

        assertThat(limitIn(9).record().epoch()).isEqualTo(1);
    }

    private Response.Retained limitIn(int epoch) {
        return (Response.Retained) cluster.await(stream.retain(Request.ANY_POSITION, LIMIT.onlyIn(epoch)));
    }
}
