package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Every error but "unknown" means that the call had no effect, and "unknown" is said only when nobody can know. */
class DefiniteErrorsTest {
    private static final long SEED = 8;
    private static final long END = 3;
    private static final RetentionChange KEEP_TWO =
            new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, 2), false);
    private static final RetentionChange DELETE = new RetentionChange(Request.END, null, false);
    private static final RetentionChange DELETE_FOR_GOOD = new RetentionChange(Request.END, null, true);

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimClient caller = cluster.addPatientClient();

    DefiniteErrorsTest() {
        stream.appendAndAwaitAck("0", "1", "2");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(5));
    }

    @Test
    void aLimitThatWasInForceIsNotAnsweredDeletedWhenItsFirstAnswerIsLost() {
        var answer = new CompletableFuture<Response>();
        caller.retain(stream, Request.ANY_POSITION, KEEP_TWO, answer::complete);
        cluster.runUntil(() -> stream.record().retention().maxCount() == 2);
        cutOffTheCaller();
        assertThat(stream.readAll()).containsExactly("1", "2");

        stream.retainAndAwait(DELETE_FOR_GOOD);
        cluster.heal();

        assertThat(((Response.Failure) cluster.await(answer)).code()).isEqualTo(ErrorCode.UNKNOWN);
        cluster.healAndVerify();
    }

    @Test
    void anAppendThatWasReadIsNotAnsweredDeleted() {
        caller.read(stream, 0, 1, false, _ -> {});
        cluster.runFor(ofSeconds(1));
        var outcome = new CompletableFuture<SimClient.Outcome>();
        caller.append(stream, stream.prepare(END, "3"), outcome::complete);
        long before = cluster.counters().getOrDefault("appends_total", 0L);
        cluster.runUntil(() -> cluster.counters().getOrDefault("appends_total", 0L) > before);
        cutOffTheCaller();
        assertThat(stream.readAll()).endsWith("3");

        stream.retainAndAwait(DELETE_FOR_GOOD);
        // Until the client closes the connection, the first answer may still reach it.
        cluster.runFor(ofSeconds(11));
        cluster.heal();

        assertThat(cluster.await(outcome)).isEqualTo(SimClient.Outcome.UNKNOWN);
        cluster.healAndVerify();
    }

    /** No answer is lost here, so only the node knows of the doubt. */
    @Test
    void anAppendThatIsInTheLogWhenTheStreamIsDeletedIsAnsweredUnknownByTheNode() {
        // The lookup comes just before the stream is closed.
        AtomicBoolean closing = new AtomicBoolean();
        Wire lookupsAnswer = cluster.registry().endpoint().to(cluster.node("a").endpoint());
        cluster.registry().onLookedUp(() -> {
            if (closing.compareAndSet(false, true)) {
                lookupsAnswer.cut(Wire.Cut.HOLDS);
            }
        });
        caller.retain(stream, Request.ANY_POSITION, DELETE_FOR_GOOD, _ -> {});
        cluster.runUntil(closing::get);
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(50)));

        var answer = cluster.node("a").door().appendUntilWritten(stream, stream.prepare(END, "3"), false);
        lookupsAnswer.mend();

        assertThat(((Response.Failure) cluster.await(answer)).code()).isEqualTo(ErrorCode.UNKNOWN);
        assertThat(stream.isDeleted()).isTrue();
        cluster.healAndVerify();
    }

    @Test
    void aConditionalDeletionWhoseAttemptWasLostIsToldOfAConflictOnceTheStreamHasGrown() {
        var answer = new CompletableFuture<Response>();
        caller.retain(stream, END, DELETE, answer::complete);
        cluster.runUntil(() -> cluster.counters().getOrDefault("streams_closed_total", 0L) > 0);
        cluster.node("a").kill();
        cutOffTheCaller();
        stream.appendAndAwaitAck("3");

        cluster.heal();

        assertThat(cluster.await(answer)).isEqualTo(new Response.WrongPosition(0, END + 1));
        assertThat(stream.readAll()).containsExactly("0", "1", "2", "3");
        cluster.healAndVerify();
    }

    private void cutOffTheCaller() {
        cluster.nodes().forEach(node -> cluster.cut(caller.endpoint(), node.endpoint()));
        cluster.runFor(ofSeconds(2));
    }
}
