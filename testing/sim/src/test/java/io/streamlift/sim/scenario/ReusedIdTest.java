package io.streamlift.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An append that expects the stream's end, under the ids of an earlier one. */
class ReusedIdTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
    private final SimStream stream = cluster.createStreamOn("a");
    private final Append stored = stream.prepare(0, "x".repeat(20_000), "reserved");
    private final Event first = stored.events().getFirst();
    private final Event last = stored.events().getLast();

    ReusedIdTest() {
        cluster.await(stream.send(stored));
    }

    @ParameterizedTest(name = "after {0} minutes")
    @ValueSource(ints = {0, 1})
    void isRefusedIfAnyOfItsContentIsNew(int minutes) {
        cluster.runFor(ofMinutes(minutes));
        byte[] paid = "paid".getBytes(UTF_8);

        for (Event changed : List.of(
                new Event(last.id(), last.type(), last.metadata(), paid, last.json()),
                new Event(last.id(), last.type(), paid, last.data(), last.json()),
                new Event(last.id(), "paid", last.metadata(), last.data(), last.json()))) {
            assertThat(appendAtTheEnd(first, changed)).isInstanceOfSatisfying(Response.Failure.class, failure -> {
                assertThat(failure.code()).isEqualTo(ErrorCode.INVALID);
                assertThat(failure.message()).contains("position 0", "other content");
            });
        }
        assertThat(stream.readAll()).hasSize(2);
    }

    /** Its writer was told "unknown", and has read the end again. */
    @Test
    void getsTheFirstAnswerIfItIsTheSame() {
        assertThat(appendAtTheEnd(first, last)).isEqualTo(new Response.Appended(1, 0, 2));
        assertThat(stream.readAll()).hasSize(2);
    }

    @Test
    void createsADeletedStreamAnewWithOtherDataOnceTheIdsAreOld() {
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        cluster.runFor(ofMinutes(10));

        assertThat(appendAtTheEnd(new Event(first.id(), last.type(), last.metadata(), last.data(), last.json())))
                .isEqualTo(new Response.Appended(1, 2, 3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"paid", "RESERVED"})
    void isRefusedIfTheEarlierEventHasBeenErased(String data) {
        eraseTheLast();

        Response answer = append(3, EventBlock.of(List.of(first, withData(last, data))));

        assertThat(answer)
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID));
        assertThat(append(0, EventBlock.of(List.of(first, last))))
                .as("the true retry")
                .isEqualTo(new Response.Appended(1, 0, 2));
    }

    @Test
    void isNotAcknowledgedIfThatWasErasedAndDeletedAndItExpectsNoStream() {
        eraseTheLast();
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));

        assertThat(append(0, EventBlock.of(List.of(first, withData(last, "RESERVED")))))
                .isInstanceOf(Response.Failure.class);
    }

    private void eraseTheLast() {
        var erasure = stream.history().prepareErasure(new UUID(1, 1), 1);
        assertThat(cluster.await(cluster.node("a").door().append(stream, erasure, true)))
                .isInstanceOf(Response.Appended.class);
    }

    private static Event withData(Event event, String data) {
        return new Event(event.id(), event.type(), event.metadata(), data.getBytes(UTF_8), event.json());
    }

    private Response appendAtTheEnd(Event... events) {
        return append(2, EventBlock.of(List.of(events)));
    }

    private Response append(long expected, EventBlock events) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        cluster.node("a")
                .door()
                .connect(answer::complete)
                .accept(List.of(new Request.Append(1, stream.name(), 0, true, expected, events)));
        return cluster.await(answer);
    }
}
