package io.streamlift.kurrent;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Kept;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.kurrent.Streams.Outcome;
import io.streamlift.node.log.Creations;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gRPC append that expects no stream, against a simulated node. */
class NoStreamRetryTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a");
    private final SimStream stream = cluster.createStreamOn("a");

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateRetryBringsBackNoDeletedEventOfAnyLife(boolean moved) {
        List<Append> lives = List.of(createAndDelete(0), createAndDelete(1), createAndDelete(2));
        cluster.runFor(ofMinutes(6));
        if (moved) {
            cluster.addNode("b", Hardware.ordinary("zone", 1));
            cluster.startAll();
            stream.moveAndAwaitSettled("b");
        }
        owner().crash();
        owner().start();
        cluster.runUntil(owner()::isServing);
        assertThat(stream.readAll()).isEmpty();

        for (Append life : lives) {
            assertThat(expectingNoStream(life)).as("a retry ends unknown").isCompletedExceptionally();
        }

        assertThat(stream.inspectOn(owner().name()).end()).isEqualTo(3);
        assertThat(expectingNoStream(stream.prepare(3, "new"))).isCompletedWithValue(new Outcome(true, 4));
    }

    @Test
    void aLateRetryIsRecognisedAfterHundredsOfLives() {
        List<Append> lives =
                LongStream.range(0, 500).mapToObj(this::createAndDelete).toList();
        cluster.runFor(ofMinutes(6));

        assertThat(expectingNoStream(lives.get(1))).as("a retry ends unknown").isCompletedExceptionally();
        assertThat(expectingNoStream(stream.prepare(500, "new"))).isCompletedWithValue(new Outcome(true, 501));
    }

    @Test
    void aNewWriterCreatesTheStreamThoughSomeOfItsLivesAreForgotten() {
        long lives = Creations.MAX_KEPT + 4;
        LongStream.range(0, lives).forEach(this::createAndDelete);
        cluster.runFor(ofMinutes(6));

        assertThat(expectingNoStream(stream.prepare(lives, "new"))).isCompletedWithValue(new Outcome(true, lives + 1));
    }

    /** A truncation leaves what the first release did after a deletion: a life whose first append nobody has noted. */
    @Test
    void aLifeThatBeganUnderTheFirstReleaseIsNotBroughtBack() {
        stream.appendAndAwaitAck("earlier life");
        Append unnoted = stream.prepare(1, "deleted");
        cluster.await(stream.send(unnoted));
        stream.retainAndAwait(new RetentionChange(1, null, false));
        cluster.runFor(ofMinutes(6));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        cluster.runFor(ofMinutes(6));

        assertThat(expectingNoStream(unnoted)).as("a retry ends unknown").isCompletedExceptionally();
        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void newDataUnderTheIdOfADeletedEventIsNotAcknowledged() {
        Event old = createAndDelete(0).events().getFirst();
        byte[] other = {1};

        assertThat(ask(List.of(new Event(old.id(), old.type(), old.metadata(), other, old.json())), 0))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID));
        assertThat(ask(List.of(new Event(old.id(), old.type(), other, old.data(), old.json())), 0))
                .as("a retry with other metadata")
                .isEqualTo(new Response.Appended(1, 0, 1));
    }

    @Test
    void aRetryIsRecognisedWhereAnEarlierDeletionLeftTheStream() {
        var _ = createAndDelete(0);
        Append second = createAndDelete(1);
        stream.appendAndAwaitAck("third");

        assertThat(expectingNoStream(second)).isCompletedWithValue(new Outcome(true, 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void aRivalIsToldOfAConflictThoughTheStreamWasTruncated(int minutesAgo) {
        stream.appendAndAwaitAck(Collections.nCopies(100, "old").toArray(String[]::new));
        stream.retainAndAwait(new RetentionChange(50, null, false));
        cluster.runFor(ofMinutes(minutesAgo));

        assertThat(expectingNoStream(stream.prepare(0, "rival"))).isCompletedWithValue(new Outcome(false, 100));
    }

    private Append createAndDelete(long position) {
        Append append = stream.prepare(position, "deleted");
        cluster.await(stream.send(append));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        return append;
    }

    private SimNode owner() {
        return cluster.node(stream.quorum().getFirst());
    }

    private CompletableFuture<Outcome> expectingNoStream(Append append) {
        return new NoStreamAppend("s", expected -> send(append, expected), this::kept).run();
    }

    /** Whether a retry is accepted, or ends unknown. */
    private boolean mayBeStored(Append append) {
        return expectingNoStream(append)
                .handle((outcome, unknown) -> unknown != null || outcome.accepted())
                .join();
    }

    private Response ask(List<Event> events, long expected) {
        List<Response> answers = new ArrayList<>();
        var request = new Request.Append(1, stream.name(), 0, true, expected, EventBlock.of(events));
        owner().door().connect(answers::add).accept(List.of(request));
        cluster.runUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    private CompletableFuture<AppendResult> send(Append append, long expected) {
        Response answer = ask(append.events(), expected);
        return completedFuture(
                switch (answer) {
                    case Response.Appended stored ->
                        new AppendResult.Appended(stored.firstPosition(), stored.nextPosition());
                    case Response.WrongPosition conflict -> new AppendResult.WrongPosition(conflict.nextPosition());
                    case Response.Failure failure -> new AppendResult.Unknown(failure.message());
                    default -> throw new IllegalStateException("the append was answered " + answer);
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
