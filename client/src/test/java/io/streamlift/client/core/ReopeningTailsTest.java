package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A node has thousands of tails, and the next member opens them slowly. */
class ReopeningTailsTest {
    private static final int TAILS = 4_000;
    private static final StreamName LAST = StreamName.of("room/" + (TAILS - 1));

    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private final ScriptedCluster.Node home = cluster.node(1);
    private final ScriptedCluster.Node next = cluster.node(2);
    private final Map<StreamName, Long> idsAtHome = new HashMap<>();
    private final List<Tail> tails = new ArrayList<>();
    private final List<Response> heardByLast = new ArrayList<>();

    ReopeningTailsTest() {
        home.answers(ReopeningTailsTest::open);
        next.answers(ReopeningTailsTest::open);
        next.window = new Response.Window(Response.Window.MOST, Response.Window.LEAST_SUBSCRIPTIONS, false);
        next.directLagMillis = 20;
        for (int number = 0; number < TAILS; number++) {
            List<Response> heard = number == TAILS - 1 ? heardByLast : new ArrayList<>();
            tails.add(cluster.client.subscribe(
                    StreamName.of("room/" + number), 0, true, 1_000, ScriptedCluster.TIMEOUT_MILLIS, heard::add));
        }
        cluster.run(100);
        cluster.requests(Request.Subscribe.class).forEach(asked -> idsAtHome.put(asked.stream(), asked.id()));
        cluster.seen.clear();
        heardByLast.clear();
    }

    @Test
    void aPausedNodeKeepsTheTailsThatNoOtherHasOpened() {
        home.paused = true;
        cluster.run(900);
        wakeHome();
        deliverToLast();
        assertThat(heardByLast).singleElement().isInstanceOf(Response.Delivery.class);

        int moved = askedOfNext().size();
        cluster.run(3_000);
        assertThat(askedOfNext()).hasSize(moved).hasSizeBetween(1, TAILS / 10);
    }

    @Test
    void aTailThatAnotherNodeOnlyHoldsIsCalledBackFromThere() {
        next.answers(request -> new Response.Deferred(request.id(), true));
        home.paused = true;
        cluster.run(900);
        wakeHome();
        deliverToLast();

        assertThat(cluster.seen.stream()
                        .filter(seen -> seen.request() instanceof Request.Unsubscribe)
                        .map(ScriptedCluster.Seen::node))
                .hasSameSizeAs(askedOfNext())
                .containsOnly(next.id);
    }

    @Test
    void aBusyTailLeavesAPausedNodeFirst() {
        deliverToLast();
        home.paused = true;
        cluster.run(900);

        assertThat(askedOfNext()).startsWith(LAST);
    }

    @Test
    void aBusyTailLeavesADeadNodeFirst() {
        deliverToLast();
        home.kill();
        cluster.run(100);

        assertThat(askedOfNext()).startsWith(LAST);
    }

    @Test
    void aTailThatItsLeaderSendsAwayPassesNewOnes() {
        for (int number = 0; number < TAILS; number++) {
            cluster.client.subscribe(
                    StreamName.of("new/" + number), 0, true, 1_000, ScriptedCluster.TIMEOUT_MILLIS, answer -> {});
        }
        home.redirects(2, next.id, 2, 3, 1);
        cluster.run(100);

        home.push(ScriptedCluster.redirect(idsAtHome.getOrDefault(LAST, 0L), 2, next.id, 2, 3, 1));
        cluster.run(50);

        assertThat(askedOfNext()).contains(LAST);
    }

    @Test
    void quietTailsThatHaveLostTheirNodeDoNotWaitForNewOnes() {
        tails.subList(0, TAILS - 1).forEach(Tail::cancel);
        StreamRecord replicated = new StreamRecord(2, NodeList.of(1, 2, 3), NodeList.EMPTY);
        home.push(new Response.Subscribed(idsAtHome.getOrDefault(LAST, 0L), 0, replicated));
        home.redirects(2, next.id, 2, 3, 1);
        for (int number = 0; number < TAILS; number++) {
            cluster.client.subscribe(
                    StreamName.of("new/" + number), 0, true, 1_000, ScriptedCluster.TIMEOUT_MILLIS, answer -> {});
        }
        cluster.run(100);

        home.kill();
        cluster.run(100);

        assertThat(askedOfNext()).contains(LAST);
    }

    @Test
    void aTailThatIsClosedWhileItsNodeIsSilentIsOpenedNowhere() {
        home.paused = true;
        cluster.run(900);
        tails.get(TAILS - 1).cancel();
        cluster.run(15_000);

        assertThat(askedOfNext()).hasSize(TAILS - 1).doesNotContain(LAST);
        assertThat(heardByLast).isEmpty();
    }

    @Test
    void aTailEndsOnceIfAnotherNodeSaysThatItHasLostEvents() {
        deliverToLast();
        heardByLast.clear();
        next.fails(ErrorCode.LOST);
        home.paused = true;
        cluster.run(900);
        wakeHome();
        home.push(new Response.Delivery(idsAtHome.getOrDefault(LAST, 0L), 1, ScriptedCluster.events(1)));
        cluster.run(20);

        assertThat(heardByLast).singleElement().isInstanceOf(Response.Failure.class);
    }

    private static Response open(Request request) {
        return new Response.Subscribed(request.id(), ((Request.Subscribe) request).from(), StreamRecord.NONE);
    }

    /** A scripted node drops what it is sent while it is paused, and a real one answers that afterwards. */
    private void wakeHome() {
        home.paused = false;
        home.push(new Response.Pong(Integer.MAX_VALUE, 0));
    }

    private void deliverToLast() {
        home.push(new Response.Delivery(idsAtHome.getOrDefault(LAST, 0L), 0, ScriptedCluster.events(1)));
        cluster.run(20);
    }

    private List<StreamName> askedOfNext() {
        return cluster.seen.stream()
                .filter(seen -> seen.node() == next.id && seen.request() instanceof Request.Subscribe)
                .map(seen -> ((Request.Subscribe) seen.request()).stream())
                .toList();
    }
}
