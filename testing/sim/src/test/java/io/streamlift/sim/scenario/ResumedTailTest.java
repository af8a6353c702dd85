package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P7: a tail that was away while its stream lost events must not go on as if nothing had happened. */
class ResumedTailTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(6, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimClient subscriber = cluster.addPatientClient();

    @Test
    void oneThatIsBeyondTheEndIsTold() {
        List<Response> heard = listenAndLeave(0);
        loseAndRecover();
        stream.appendAndAwaitAck("new 0");

        assertThat(comeBack(heard)).containsExactly("open at 0", "0+2", "LOST");
    }

    @Test
    void oneWhoseLastEventWasReplacedIsTold() {
        List<Response> heard = listenAndLeave(0);
        loseAndRecover();
        stream.appendAndAwaitAck("new 0", "new 1", "new 2");

        assertThat(comeBack(heard)).containsExactly("open at 0", "0+2", "LOST");
    }

    @ParameterizedTest
    @MethodSource
    void oneWhoseLastEventWasReplacedIsToldThoughTheReplacementHasGone(RetentionChange change) {
        List<Response> heard = listenAndLeave(0);
        loseAndRecover();
        stream.appendAndAwaitAck("new 0", "new 1");
        cluster.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("new 2");
        stream.retainAndAwait(change);

        assertThat(comeBack(heard)).containsExactly("open at 0", "0+2", "LOST");
    }

    static List<RetentionChange> oneWhoseLastEventWasReplacedIsToldThoughTheReplacementHasGone() {
        return List.of(
                new RetentionChange(2, null, false),
                new RetentionChange(3, null, false),
                new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, 1), false),
                new RetentionChange(0, new RetentionChange.Limits(4_000, Retention.UNLIMITED), false));
    }

    @Test
    void oneFromTheEndThatWasGivenNothingIsTold() {
        List<Response> heard = listenAndLeave(Request.END);
        loseAndRecover();
        stream.appendAndAwaitAck("new 0", "new 1", "new 2");

        assertThat(comeBack(heard)).containsExactly("open at 2", "LOST");
    }

    @Test
    void oneGoesOnAfterARecoveryThatKeptItsLastEvent() {
        stream.moveAndAwaitSettled("a", "b");
        List<Response> heard = listenAndLeave(0);
        loseAndRecover();
        stream.appendAndAwaitAck("new 2");

        assertThat(comeBack(heard)).containsExactly("open at 0", "0+2", "2+1");
    }

    @Test
    void oneGoesOnAfterItsLastEventWasTruncated() {
        List<Response> heard = listenAndLeave(0);
        stream.appendAndAwaitAck("new 2");
        stream.retainAndAwait(new RetentionChange(2, null, false));

        assertThat(comeBack(heard)).containsExactly("open at 0", "0+2", "2+1");
    }

    @Test
    void oneThatWasAskedToStartBeyondTheEndGoesOnWaiting() {
        List<Response> heard = listenAndLeave(3);
        assertThat(comeBack(heard)).containsExactly("open at 3");

        stream.appendAndAwaitAck("new 2", "new 3");

        assertThat(comeBack(heard)).containsExactly("open at 3", "3+1");
    }

    @Test
    void butNotOnAStreamThatWasRecoveredByForce() {
        stream.appendAndAwaitAck("old 0", "old 1");
        loseAndRecover();
        stream.appendAndAwaitAck("new 0");
        stream.confirmReset();

        assertThat(comeBack(subscriber.listen(stream, 2))).containsExactly("LOST");
        assertThat(comeBack(subscriber.listen(stream, 1))).containsExactly("open at 1");
    }

    @Test
    void aBarePositionBeyondTheCutIsToldUntilTheOperatorConfirmsAReset() {
        stream.appendAndAwaitAck("old 0", "old 1");
        loseAndRecover();
        stream.appendAndAwaitAck("new 0", "new 1", "new 2");

        assertThat(comeBack(subscriber.listen(stream, 2))).containsExactly("LOST");
        assertThat(comeBack(subscriber.listen(stream, 0))).containsExactly("open at 0", "0+3");
        assertThat(comeBack(subscriber.listen(stream, Request.END))).containsExactly("open at 3");
        stream.confirmReset();
        assertThat(comeBack(subscriber.listen(stream, 2))).containsExactly("open at 2", "2+1");
    }

    @Test
    void oneThatWasOpenBeforeTheRecoveryIsToldEvenAfterThat() {
        List<Response> heard = listenAndLeave(Request.END);
        loseAndRecover();
        stream.confirmReset();
        stream.appendAndAwaitAck("new 0", "new 1", "new 2");

        assertThat(comeBack(heard)).containsExactly("open at 2", "LOST");
    }

    @Test
    void aPositionWithItsEpochIsJudgedByTheRecoveriesSinceThen() {
        stream.appendAndAwaitAck("old 0");
        loseAndRecover();
        int epoch = stream.record().recovery().epoch();
        stream.appendAndAwaitAck("new 0", "new 1");
        assertThat(comeBack(subscriber.resume(stream, 1, epoch))).containsExactly("open at 1", "1+1");
        assertThat(comeBack(subscriber.resume(stream, 1, epoch + 1))).containsExactly("LOST");

        cluster.node("b").wipeDisk();
        cluster.node("b").retire();
        cluster.runFor(ofSeconds(3));
        stream.recoverOn("c");
        stream.confirmReset();
        stream.appendAndAwaitAck("newer 0", "newer 1");

        assertThat(comeBack(subscriber.resume(stream, 1, epoch))).containsExactly("LOST");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, Request.END})
    void oneThatHasLostNothingGoesOnThoughItHasNoEventToCompare(long from) {
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(86_400_000, Retention.UNLIMITED), false));
        stream.moveAndAwaitSettled("a", "b");
        List<Response> heard = listenAndLeave(from);
        stream.retainAndAwait(new RetentionChange(2, null, false));
        loseAndRecover();
        stream.appendAndAwaitAck("new 2");

        assertThat(comeBack(heard)).endsWith("2+1");
        assertThat(comeBack(subscriber.listen(stream, 2))).containsExactly("open at 2", "2+1");
    }

    private List<Response> listenAndLeave(long from) {
        stream.appendAndAwaitAck("old 0", "old 1");
        List<Response> heard = subscriber.listen(stream, from);
        cluster.runFor(ofSeconds(1));
        cluster.nodes().forEach(node -> cluster.cut(subscriber.endpoint(), node.endpoint()));
        cluster.node("a").resetConnections();
        return heard;
    }

    /** Loses the first node's disk, and recovers from what the second has. */
    private void loseAndRecover() {
        cluster.node("a").wipeDisk();
        cluster.node("a").retire();
        cluster.runFor(ofSeconds(3));
        stream.recoverOn("b");
    }

    private List<String> comeBack(List<Response> heard) {
        cluster.network().heal();
        cluster.runFor(ofSeconds(20));
        return heard.stream()
                .map(response -> switch (response) {
                    case Response.Subscribed opened -> "open at " + opened.from();
                    case Response.Delivery delivery ->
                        delivery.firstPosition() + "+" + delivery.events().count();
                    default -> ((Response.Failure) response).code().name();
                })
                .toList();
    }
}
