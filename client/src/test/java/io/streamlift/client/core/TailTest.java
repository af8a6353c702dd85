package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TailTest {
    /** Ten of {@link ScriptedCluster#events}. */
    private static final int WINDOW_BYTES = 1_000;

    private static final long STREAM_END = 7;

    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private final List<String> heard = new ArrayList<>();

    @BeforeEach
    void everyNodeOpensTails() {
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).answers(request -> {
                long from = ((Request.Subscribe) request).from();
                return new Response.Subscribed(
                        request.id(), from == Request.END ? STREAM_END : from, StreamRecord.NONE);
            });
        }
    }

    @Test
    void resumesAtTheNextPositionAfterARedirectAndAfterACrash() {
        subscribe(0);
        deliver(1, 0, 3);
        cluster.node(1).push(ScriptedCluster.redirect(attempt().id(), 2, 2, 2, 3, 1));
        cluster.run(20);
        deliver(2, attempt().from(), 2);
        cluster.node(2).kill();
        cluster.run(20);
        deliver(3, attempt().from(), 1);

        assertThat(heard).containsExactly("open at 0", "0+3", "3+2", "5+1");
    }

    @Test
    void aTailFromTheEndResumesWhereThatEndWasNotAtTheNewEnd() {
        subscribe(Request.END);
        cluster.node(1).kill();
        cluster.run(20);

        assertThat(attempt().from()).isEqualTo(STREAM_END);
        assertThat(heard).containsExactly("open at 7");
    }

    @Test
    void aQuietTailLeavesAPausedNodeAndIgnoresItWhenItWakes() {
        subscribe(0);
        long oldAttempt = attempt().id();
        cluster.node(1).paused = true;
        cluster.run(1_400);
        deliver(2, 0, 2);

        cluster.node(1).push(new Response.Delivery(oldAttempt, 2, ScriptedCluster.events(1)));
        cluster.run(20);

        assertThat(heard).containsExactly("open at 0", "0+2");
    }

    @Test
    void itSkipsEventsOnlyWhereANodeSaysThatTheyAreGone() {
        subscribe(0);
        deliver(1, 0, 2);
        cluster.node(1).push(new Response.Subscribed(attempt().id(), 5, StreamRecord.NONE));
        deliver(1, 5, 1);
        cluster.node(2).answers(request -> new Response.Subscribed(request.id(), 9, StreamRecord.NONE));
        cluster.node(1).kill();
        cluster.run(20);
        deliver(2, 9, 1);

        assertThat(heard).containsExactly("open at 0", "0+2", "open at 5", "5+1", "open at 9", "9+1");
    }

    @Test
    void aDeliveryThatSkipsOrRepeatsIsNeverPassedOn() {
        subscribe(0);
        deliver(1, 0, 2);
        deliver(1, 3, 1);
        deliver(1, 1, 2);
        deliver(1, 2, 2);

        assertThat(heard).containsExactly("open at 0", "0+2", "2+2");
        assertThat(cluster.requests(Request.Unsubscribe.class)).hasSize(2);
        assertThat(cluster.client.counters()).containsEntry("misplaced_deliveries_total", 2L);
    }

    @Test
    void creditReturnsOnlyAsEventsAreConsumedAndMakesUpForAnOverdraft() {
        Tail tail = subscribe(0);
        deliver(1, 0, 12);
        tail.consumed(400);
        cluster.run(20);
        assertThat(cluster.requests(Request.Credit.class)).isEmpty();

        tail.consumed(800);
        cluster.run(20);

        assertThat(cluster.requests(Request.Credit.class))
                .extracting(Request.Credit::bytes)
                .containsExactly(1_200);
    }

    @Test
    void theWindowGrowsOnlyWhileDeliveriesFillItAndTheCallerKeepsUp() {
        Tail tail = cluster.client.subscribe(
                ScriptedCluster.STREAM, 0, true, 400_000, ScriptedCluster.TIMEOUT_MILLIS, this::hear);
        cluster.run(20);
        assertThat(attempt().creditBytes()).isEqualTo(128 << 10);
        deliver(1, 0, 700);
        deliver(1, 700, 1);
        tail.consumed(70_000);
        tail.consumed(100);
        for (int position = 701; position < 4_000; position += 1_300) {
            deliver(1, position, 1_300);
            tail.consumed(130_000);
        }
        cluster.run(20);

        assertThat(cluster.requests(Request.Credit.class))
                .extracting(Request.Credit::bytes)
                .containsExactly(70_000, 130_100 + (128 << 10), 130_000 + 400_000 - (256 << 10));
    }

    @Test
    void aFailoverDoesNotRenewTheWindowOfASlowSubscriber() {
        Tail tail = subscribe(0);
        deliver(1, 0, 12);
        cluster.node(1).kill();
        cluster.run(20);
        assertThat(attempt().creditBytes()).isZero();

        tail.consumed(1_200);
        cluster.run(20);

        assertThat(cluster.requests(Request.Credit.class))
                .extracting(Request.Credit::bytes)
                .containsExactly(1_000);
    }

    @Test
    void aTailThatNobodyServesEndsWithAnErrorAWholeTimeoutAfterItWasLastServed() {
        subscribe(0);
        cluster.run(2 * ScriptedCluster.TIMEOUT_MILLIS);
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).kill());

        cluster.run(ScriptedCluster.TIMEOUT_MILLIS - 100);
        assertThat(heard).containsExactly("open at 0");
        cluster.run(200);
        assertThat(heard).containsExactly("open at 0", "REFUSED");
    }

    @Test
    void aTailThatHasWaitedForItsTurnBeyondItsTimeoutStillFollowsItsStream() {
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).answers(request -> new Response.Subscribed(request.id(), 0, StreamRecord.NONE, 10));
        }
        subscribe(0);
        for (int node = 1; node <= 2; node++) {
            cluster.run(2 * ScriptedCluster.TIMEOUT_MILLIS);
            long id = cluster.requests(Request.Subscribe.class).get(node - 1).id();
            cluster.node(node).push(ScriptedCluster.redirect(id, 1 + node, node + 1, 1, 2, 3));
        }
        cluster.run(100);

        assertThat(cluster.requests(Request.Subscribe.class)).hasSize(3);
        assertThat(heard).containsExactly("open at 0");
    }

    @Test
    void aTailThatIsEndedAsSoonAsItOpensSlowsDown() {
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).script = request -> List.of(
                    new Response.Subscribed(request.id(), 0, StreamRecord.NONE),
                    ScriptedCluster.redirect(request.id(), 1, 0, 1, 2, 3));
        }
        subscribe(0);
        cluster.run(10_000);

        assertThat(cluster.requests(Request.Subscribe.class)).hasSizeLessThan(40);
    }

    @Test
    void aCancelledTailTellsItsNodeAndHearsNoMore() {
        subscribe(0).cancel();
        deliver(1, 0, 1);
        cluster.node(1).kill();
        cluster.run(1_000);

        assertThat(cluster.requests(Request.Unsubscribe.class)).hasSize(1);
        assertThat(cluster.requests(Request.Subscribe.class)).hasSize(1);
        assertThat(heard).containsExactly("open at 0");
    }

    @Test
    void holdingOffMakesNoConnectionAndOutlastsTheTimeout() {
        subscribe(0);
        deliver(1, 0, 4);
        int opened = cluster.connectionsOpened;

        cluster.client.disconnect(40_000);
        cluster.run(39_900);
        assertThat(cluster.connectionsOpened).isEqualTo(opened);
        cluster.run(200);
        deliver(1, attempt().from(), 1);

        assertThat(heard).containsExactly("open at 0", "0+4", "4+1");
        assertThat(cluster.takePath()).containsExactly("1", "1");
    }

    private Tail subscribe(long from) {
        Tail tail = cluster.client.subscribe(
                ScriptedCluster.STREAM, from, true, WINDOW_BYTES, ScriptedCluster.TIMEOUT_MILLIS, this::hear);
        cluster.run(20);
        return tail;
    }

    private void hear(Response response) {
        if (response instanceof Response.Delivery delivery) {
            heard.add(delivery.firstPosition() + "+" + delivery.events().count());
        } else if (response instanceof Response.Subscribed subscribed) {
            heard.add("open at " + subscribed.from());
        } else {
            heard.add(((Response.Failure) response).code().name());
        }
    }

    private Request.Subscribe attempt() {
        List<Request.Subscribe> attempts = cluster.requests(Request.Subscribe.class);
        return attempts.get(attempts.size() - 1);
    }

    private void deliver(int node, long firstPosition, int count) {
        cluster.node(node).push(new Response.Delivery(attempt().id(), firstPosition, ScriptedCluster.events(count)));
        cluster.run(20);
    }
}
