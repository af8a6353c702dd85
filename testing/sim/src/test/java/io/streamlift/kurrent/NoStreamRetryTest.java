package io.streamlift.kurrent;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Kept;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The gRPC append that expects no stream, against a simulated node. */
class NoStreamRetryTest {
    final SimulatedCluster cluster = SimulatedCluster.of(1, "a");
    final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aLateRetryIsNotToldOfAConflictOnceItsEventIsTruncated() {
        stream.appendAndAwaitAck("old");
        stream.retainAndAwait(new RetentionChange(1, null, false));
        Append recreation = stream.prepare(1, "mine");
        cluster.await(stream.send(recreation));
        stream.appendAndAwaitAck("later");
        assertThat(stream.readAll().equals(List.of("mine", "later")))
                .as("the stream is recreated")
                .isTrue();
        cluster.runFor(ofMillis(Limits.ID_MEMORY_MILLIS).plus(ofSeconds(1)));
        assertThat(mayBeStored(recreation))
                .as("the retry is recognised before the truncation")
                .isTrue();

        stream.retainAndAwait(new RetentionChange(2, null, false));

        assertThat(mayBeStored(recreation))
                .withFailMessage("an append that was stored is told of a conflict")
                .isTrue();
    }

    /** Whether a retry is accepted, or ends unknown. */
    boolean mayBeStored(Append append) {
        return new NoStreamAppend("s", expected -> send(append, expected), this::kept)
                .run()
                .handle((outcome, unknown) -> unknown != null || outcome.accepted())
                .join();
    }

    private CompletableFuture<AppendResult> send(Append append, long expected) {
        List<Response> answers = new ArrayList<>();
        var request = new Request.Append(1, stream.name(), 0, true, expected, EventBlock.of(append.events()));
        cluster.node("a").door().connect(answers::add).accept(List.of(request));
        cluster.runUntil(() -> !answers.isEmpty());
        return completedFuture(
                switch (answers.getFirst()) {
                    case Response.Appended stored ->
                        new AppendResult.Appended(stored.firstPosition(), stored.nextPosition());
                    case Response.WrongPosition conflict -> new AppendResult.WrongPosition(conflict.nextPosition());
                    case Response.Failure failure -> new AppendResult.Unknown(failure.message());
                    default -> throw new IllegalStateException("the append was answered " + answers);
                });
    }

    private CompletableFuture<Kept> kept() {
        Response.Retained kept = stream.retainAndAwait(RetentionChange.NONE);
        return completedFuture(new Kept(
                kept.firstPosition(),
                kept.nextPosition(),
                kept.record().retention(),
                kept.record().epoch()));
    }
}
