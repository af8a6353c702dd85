package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A conflict means "not stored". The winner of a position may be told its first answer or an error, but never that. */
class StoredAppendIsToldConflictTest {
    /** Keeping everything is the control. */
    @ParameterizedTest
    @ValueSource(longs = {Retention.UNLIMITED, 2})
    void theWinnerOfAPositionIsNeverToldThatItLost(long maxCount) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, maxCount), false));
        Append winner = stream.prepare(0, "pay");
        cluster.await(stream.send(winner));
        assertThat(stream.readAll()).containsExactly("pay");
        stream.appendAndAwaitAck("second");
        stream.appendAndAwaitAck("third");
        cluster.runFor(ofMinutes(6));

        // Straight to the node, to see its very answer.
        List<Response> answers = new ArrayList<>();
        cluster.node("a")
                .door()
                .connect(answers::add)
                .accept(List.of(new Request.Append(1, stream.name(), 0, true, 0, EventBlock.of(winner.events()))));
        cluster.runUntil(() -> !answers.isEmpty());

        assertThat(answers.getFirst())
                .isEqualTo(
                        maxCount == Retention.UNLIMITED
                                ? new Response.Appended(1, 0, 1)
                                : new Response.Failure(1, ErrorCode.UNKNOWN, Response.Failure.PLACE_IS_GONE));
        assertThat(cluster.await(stream.send(winner)))
                .isEqualTo(maxCount == Retention.UNLIMITED ? SimClient.Outcome.STORED : SimClient.Outcome.UNKNOWN);
    }

    /** "Invalid" means "not stored" too. The new leader's copy begins inside the append, among events that are recent. */
    @Test
    void aRetryWhoseFirstEventsHaveBeenFreedEndsUnknown() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("x".repeat(20_000));
        Append append = stream.prepare(1, "y".repeat(20_000), "two", "three");
        cluster.await(stream.send(append));
        stream.retainAndAwait(new RetentionChange(2, null, false));
        for (int minute = 0; minute < 6; minute++) {
            cluster.runFor(ofMinutes(1));
            stream.appendAndAwaitAck("later");
        }
        stream.moveAndAwaitSettled("b");

        List<Response> answers = new ArrayList<>();
        cluster.node("b")
                .door()
                .connect(answers::add)
                .accept(List.of(new Request.Append(1, stream.name(), 0, true, 1, EventBlock.of(append.events()))));
        cluster.runFor(ofMinutes(1));

        assertThat(answers).endsWith(new Response.Failure(1, ErrorCode.UNKNOWN, Response.Failure.PLACE_IS_GONE));
    }
}
