package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of limits that names the epoch which it replaces is a compare-and-set. */
class ExpectedEpochTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(8, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aDelayedChangeCannotUndoALaterOneEvenIfThatChangedNothing() {
        stream.appendAndAwaitAck("first");
        int epoch = stream.record().epoch();
        assertThat(isMade(keep(Retention.UNLIMITED, epoch))).isTrue();

        assertThat(isMade(keep(1, epoch))).isFalse();

        stream.appendAndAwaitAck("second");
        assertThat(stream.readAll()).containsExactly("first", "second");
    }

    @ParameterizedTest
    @ValueSource(longs = {Retention.UNLIMITED, 5, 7})
    void ofTwoThatExpectOneEpochExactlyOneSucceeds(long otherCount) {
        stream.appendAndAwaitAck("first");
        int epoch = stream.record().epoch();

        var both = List.of(keep(5, epoch), keep(otherCount, epoch));

        assertThat(both.stream().map(this::isMade)).containsExactlyInAnyOrder(true, false);
    }

    @Test
    void endingAMoveToMakeWayForItselfIsNoConflict() {
        stream.appendAndAwaitAck("first", "second");
        stream.moveTo("b", "c", "d");
        cluster.runUntil(stream::isMoving);
        cluster.isolate("d");
        cluster.runFor(Duration.ofMillis(50));
        assertThat(stream.isMoving()).isTrue();

        assertThat(isMade(keep(1, stream.record().epoch()))).isTrue();

        assertThat(stream.readAll()).containsExactly("second");
        cluster.healAndVerify();
    }

    private CompletableFuture<Response> keep(long count, int epoch) {
        var limits = new RetentionChange.Limits(Retention.UNLIMITED, count);
        return stream.retain(Request.ANY_POSITION, new RetentionChange(0, limits, false).onlyIn(epoch));
    }

    private boolean isMade(CompletableFuture<Response> change) {
        return ((Response.Retained) cluster.await(change)).made();
    }
}
