package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** P1: the events of one append are stored together or not at all, though they are too many for one piece. */
class WholeAppendsTest {
    private static final long SEED = 1;
    private static final int EVENTS = 50;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final Append large = stream.prepare(
            Request.ANY_POSITION,
            Collections.nCopies(EVENTS, "x".repeat(60_000)).toArray(String[]::new));

    WholeAppendsTest() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(2));
    }

    @Test
    void aFollowerThatHadOnlyTheFirstPieceIsElected() {
        cluster.isolate("b");
        a.door().append(stream, large, true);
        runUntilCHasAPiece();
        a.crash();
        cluster.network().heal();

        assertThat(stream.readAll().size()).isIn(0, EVENTS);
        requireStoredOnceByARetry();
    }

    @Test
    void aLostStreamIsRecoveredFromACopyThatWasCatchingUp() {
        c.stop();
        assertThat(cluster.await(stream.send(large))).isEqualTo(SimClient.Outcome.STORED);
        c.start();
        runUntilCHasAPiece();
        for (SimNode lost : List.of(a, b)) {
            lost.wipeDisk();
            lost.retire();
        }
        cluster.runFor(ofSeconds(3));

        stream.recoverOn("c");

        assertThat(stream.readAll().size()).isIn(0, EVENTS);
        requireStoredOnceByARetry();
    }

    private void runUntilCHasAPiece() {
        AtomicBoolean held = new AtomicBoolean();
        cluster.onSentTo((_, message) -> held.compareAndSet(
                false,
                message.body() instanceof StreamMessage.Ack ack && ack.held().position() > 0));
        cluster.runUntil(held::get);
    }

    private void requireStoredOnceByARetry() {
        assertThat(cluster.await(stream.send(large))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.readAll()).hasSize(EVENTS);
        cluster.healAndVerify();
    }
}
