package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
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
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends and deletions that expect their stream to exist. */
class StreamExistsTest {
    private static final RetentionChange DELETE = new RetentionChange(Request.END, null, false);

    private final SimulatedCluster cluster = SimulatedCluster.of(8, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimClient deleter = cluster.addPatientClient();

    /** The stream has an event throughout, so only the deletion itself can make it cease to exist. */
    @Test
    void anotherClientsTruncationDoesNotPassForTheDeletion() {
        stream.appendAndAwaitAck("0", "1", "2");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(5));
        var answer = new CompletableFuture<Response>();
        deleter.retain(stream, Request.STREAM_EXISTS, DELETE, answer::complete);
        cluster.runUntil(() -> cluster.counters().getOrDefault("streams_closed_total", 0L) > 0);
        cluster.node("a").kill();
        cluster.nodes().forEach(node -> cluster.cut(deleter.endpoint(), node.endpoint()));

        assertThat(appendIfExists("3")).isEqualTo(SimClient.Outcome.STORED);
        stream.retainAndAwait(new RetentionChange(3, null, false));
        cluster.heal();

        if (cluster.await(answer) instanceof Response.Retained) {
            assertThat(stream.readAll()).isEmpty();
        }
        cluster.healAndVerify();
    }

    @Test
    void aDeletionIsAnsweredOnceThoughAppendsFollowItAtOnce() {
        stream.appendAndAwaitAck("0", "1", "2");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(5));
        var answer = new CompletableFuture<Response>();
        deleter.retain(stream, Request.STREAM_EXISTS, DELETE, answer::complete);
        cluster.runUntil(() -> cluster.counters().getOrDefault("streams_closed_total", 0L) > 0);

        stream.appendAndAwaitAck("later");

        assertThat(cluster.await(answer)).isInstanceOf(Response.Retained.class);
        assertThat(stream.readAll()).containsExactly("later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoDeletionsThatRaceOneSucceedsAndTheOtherIsToldThatItDidNot(boolean forGood) {
        stream.appendAndAwaitAck("only");
        var delete = new RetentionChange(Request.END, null, forGood);
        var racers =
                List.of(stream.retain(Request.STREAM_EXISTS, delete), stream.retain(Request.STREAM_EXISTS, delete));

        assertThat(racers.stream().map(cluster::await).toList())
                .satisfiesExactlyInAnyOrder(
                        winner -> assertThat(winner).isInstanceOf(Response.Retained.class),
                        loser -> assertThat(loser)
                                .matches(answer -> forGood
                                        ? answer instanceof Response.Failure failure
                                                && failure.code() == ErrorCode.DELETED
                                        : answer instanceof Response.WrongPosition));
        cluster.healAndVerify();
    }

    @Test
    void aStreamWhoseEventsHaveAllExpiredExistsUntilItIsDeleted() {
        stream.appendAndAwaitAck("0");
        stream.retainAndAwait(keepFor(ofSeconds(1)));
        cluster.runFor(ofMinutes(1));
        assertThat(appendIfExists("1")).isEqualTo(SimClient.Outcome.STORED);
        cluster.runFor(ofMinutes(1));

        stream.retainAndAwait(keepFor(ofSeconds(2)));

        assertThat(appendIfExists("2")).isEqualTo(SimClient.Outcome.STORED);
        cluster.runFor(ofMinutes(1));
        stream.retainAndAwait(keepFor(ofSeconds(3)));
        assertThat(cluster.await(stream.retain(Request.STREAM_EXISTS, DELETE))).isInstanceOf(Response.Retained.class);

        assertThat(appendIfExists("3")).isEqualTo(SimClient.Outcome.CONFLICT);
        cluster.healAndVerify();
    }

    private SimClient.Outcome appendIfExists(String text) {
        return cluster.await(stream.send(stream.prepare(Request.STREAM_EXISTS, text)));
    }

    private static RetentionChange keepFor(Duration age) {
        return new RetentionChange(0, new RetentionChange.Limits(age.toMillis(), Retention.UNLIMITED), false);
    }
}
