package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most of the nodes of a stream that is deleted for good are retired. */
class DeletedAndLostTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");

    @ParameterizedTest
    @ValueSource(strings = {"a", "a b", "a c"})
    void itGetsOtherNodesAndOnlyAStreamWithEventsCountsAsLost(String nodes) {
        String[] quorum = nodes.split(" ", -1);
        SimStream kept = cluster.createStreamOn("a");
        kept.appendAndAwaitAck("kept");
        SimStream deleted = cluster.createStreamOn("a");
        deleted.moveAndAwaitSettled(quorum);
        deleted.appendAndAwaitAck("deleted");
        deleted.retainAndAwait(new RetentionChange(Request.END, null, true));

        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.runFor(ofSeconds(20));

        assertThat(cluster.registry().status().lost()).isOne();
        assertThat(kept.isLost()).isTrue();
        assertThat(deleted.quorum()).hasSameSizeAs(quorum).doesNotContain("a");
        assertThat(deleted.record().retention().deleted()).isTrue();
        assertThat(deleted.record().recovery().awaitsReset()).isFalse();
        cluster.healAndVerify();
    }

    @Test
    void itIsNotPutOnANodeThatHasBeenDrained() {
        SimStream deleted = cluster.createStreamOn("b");
        deleted.appendAndAwaitAck("deleted");
        deleted.retainAndAwait(new RetentionChange(Request.END, null, true));
        var _ = cluster.registry().administer(new AdminRequest.Drain(new UUID(1, 1), "a", 0));
        cluster.runFor(ofSeconds(20));

        cluster.node("b").crash();
        cluster.node("b").retire();
        cluster.runFor(ofSeconds(20));

        assertThat(deleted.quorum()).doesNotContain("a", "b");
    }
}
