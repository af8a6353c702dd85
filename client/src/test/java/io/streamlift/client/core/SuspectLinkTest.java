package io.streamlift.client.core;

import static io.streamlift.client.core.ScriptedCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that falls silent may be dead, or only slow. Node 1 is that node. */
class SuspectLinkTest {
    private static final StreamRecord ALONE = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);
    private static final StreamRecord REPLICATED = new StreamRecord(3, NodeList.of(1, 2, 3), NodeList.EMPTY);

    private static final int NODES = 1_000;

    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private final ScriptedCluster.Node silent = cluster.node(1);

    @Test
    void onlyTheTailsThatAnotherNodeCanServeLeaveIt() {
        silent.answers(request -> new Response.Subscribed(
                request.id(), 0, ((Request.Subscribe) request).stream().equals(STREAM) ? ALONE : REPLICATED));
        cluster.node(2).answers(request -> new Response.Subscribed(request.id(), 0, REPLICATED));
        List<Response> heard = subscribe(STREAM);
        long attempt = cluster.requests(Request.Subscribe.class).get(0).id();
        subscribe(StreamName.of("replicated"));
        long connections = cluster.connectionsUsed();
        cluster.seen.clear();

        silent.paused = true;
        cluster.run(8_000);
        silent.paused = false;
        silent.push(new Response.Delivery(attempt, 0, ScriptedCluster.events(1)));
        cluster.run(5);

        assertThat(cluster.takePath()).containsExactly("2!");
        assertThat(cluster.connectionsUsed()).as("only to node 2").isEqualTo(connections + 1);
        assertThat(heard).last().isInstanceOf(Response.Delivery.class);
    }

    @Test
    void quietTailsOnAThousandNodesCostAThousandPingsASecondAndStillLeaveASilentOne() {
        while (cluster.addNode().id < NODES) {
            cluster.run(1);
        }
        for (int node = 1; node <= NODES; node++) {
            int id = node;
            cluster.node(id).answers(request -> {
                int leader =
                        Integer.parseInt(((Request.Subscribe) request).stream().toString());
                int[] quorum = {leader, leader % NODES + 1, (leader + 1) % NODES + 1};
                return id == leader || ((Request.Subscribe) request).insist()
                        ? new Response.Subscribed(
                                request.id(), 0, new StreamRecord(3, NodeList.of(quorum), NodeList.EMPTY))
                        : ScriptedCluster.redirect(request.id(), 3, leader, quorum);
            });
        }
        for (int node = 1; node <= NODES; node++) {
            subscribe(StreamName.of(Integer.toString(node)));
        }
        cluster.run(2_000);
        cluster.pings = 0;
        cluster.seen.clear();

        cluster.run(5_000);
        assertThat(cluster.pings).isBetween(4_000L, 5_100L);

        cluster.node(500).paused = true;
        cluster.run(1_800);
        assertThat(cluster.takePath()).containsExactly("501!");
    }

    @Test
    void anAppendThatItAcknowledgesLateIsNotSentAgain() {
        cluster.node(2).redirects(1, 1, 1);
        cluster.node(3).redirects(1, 1, 1);
        List<Response> answers = cluster.startAppend(STREAM, Request.ANY_POSITION);
        cluster.run(50);
        long attempt = cluster.requests(Request.Append.class).get(0).id();
        silent.paused = true;
        cluster.run(3_000);
        cluster.seen.clear();

        silent.paused = false;
        silent.push(new Response.Appended(attempt, 0, 1));
        cluster.run(500);

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
        assertThat(cluster.takePath()).isEmpty();
    }

    @Test
    void aConnectionThatStaysSilentIsReplacedOnceTheNodeAnswersOnAnother() {
        silent.answers(request -> new Response.Subscribed(request.id(), 0, ALONE));
        cluster.node(2).redirects(1, 1, 1);
        cluster.node(3).redirects(1, 1, 1);
        subscribe(STREAM);
        cluster.seen.clear();

        loseTheConnectionSilently();
        assertThat(cluster.takePath()).isEmpty();
        cluster.run(1_000);
        assertThat(cluster.takePath()).last().asString().startsWith("1");
    }

    @Test
    void itIsReplacedSoonerIfTheNodesPeersHearIt() {
        silent.appends();
        cluster.node(2).redirects(3, 1, 1, 2, 3);
        cluster.node(3).redirects(3, 1, 1, 2, 3);
        cluster.append();
        List<Response> answers = cluster.startAppend(STREAM, Request.ANY_POSITION);

        loseTheConnectionSilently();
        cluster.run(1_500);

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
    }

    @Test
    void aTailThatStaysWithItStillEndsAfterItsDeadline() {
        silent.answers(request -> new Response.Subscribed(request.id(), 0, ALONE));
        cluster.node(2).redirects(1, 1, 1);
        cluster.node(3).redirects(1, 1, 1);
        List<Response> heard = new ArrayList<>();
        cluster.client.subscribe(STREAM, 0, true, 1_000, 2_000, heard::add);
        cluster.run(20);

        silent.paused = true;
        cluster.run(4_000);

        assertThat(heard).last().isInstanceOf(Response.Failure.class);
    }

    @Test
    void anAppendIsNotSentAgainOnTheConnectionThatStillHasIt() {
        cluster.node(2).redirects(1, 1, 1);
        cluster.node(3).redirects(1, 1, 1);
        silent.appends();
        for (int i = 0; i < 50; i++) {
            cluster.append();
        }
        cluster.seen.clear();
        silent.saysNothing();
        List<Response> answers = cluster.startAppend(STREAM, Request.ANY_POSITION);
        cluster.run(5);
        long id = cluster.requests(Request.Append.class).get(0).id();
        silent.paused = true;
        cluster.run(1_200);

        silent.paused = false;
        silent.grants(Response.Window.LEAST, false);
        cluster.run(500);
        silent.push(new Response.Appended(id, 0, 1));

        assertThat(cluster.await(answers)).isInstanceOf(Response.Appended.class);
        assertThat(cluster.client.counters()).containsEntry("silent_nodes_total", 1L);
        assertThat(cluster.seen).filteredOn(seen -> seen.node() == 1).hasSize(1);
    }

    @Test
    void oneLateFirstPongDoesNotDelayTheNextFailover() {
        silent.answers(request -> new Response.Subscribed(request.id(), 0, ALONE));
        cluster.node(2).appends();
        List.of(2, 3).forEach(id -> cluster.node(id).cutFromPeers = true);
        subscribe(STREAM);
        // The first ping arrives, and its pong is the last that the node sends.
        silent.directLagMillis = 4_000;
        cluster.run(500);
        silent.paused = true;
        cluster.run(3_800);

        long beganMillis = cluster.nowMillis();
        assertThat(cluster.append()).isInstanceOf(Response.Appended.class);
        assertThat(cluster.nowMillis() - beganMillis).isLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 4_000, 9_000})
    void aNodeThatPausesAgainAndAgainIsNotTakenForAFarOne(int pauseMillis) {
        List.of(1, 2, 3).forEach(id -> cluster.node(id).appends());
        cluster.append();
        silent.runsEveryMillis = pauseMillis;

        for (int i = 0; cluster.nowMillis() < 10L * pauseMillis; i++) {
            long beganMillis = cluster.nowMillis();
            cluster.await(cluster.startAppend(StreamName.of("s" + i), Request.ANY_POSITION));
            assertThat(cluster.nowMillis() - beganMillis).isLessThan(1_000);
            cluster.run(100);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10, 60})
    void anIdleClientWhoseNodesHaveAllMovedSoonAsksItsSeeds(int nodes) {
        ScriptedCluster moved = new ScriptedCluster(nodes);
        moved.node(1).appends();
        IntStream.rangeClosed(2, nodes).forEach(id -> moved.node(id).redirects(1, 1, 1));
        moved.append();
        moved.run(5_000);
        moved.moveAll();

        long beganMillis = moved.nowMillis();
        assertThat(moved.append()).isInstanceOf(Response.Appended.class);
        assertThat(moved.nowMillis() - beganMillis).isLessThan(5_000);
    }

    /** The ping is lost, and nothing more will come on that connection. */
    private void loseTheConnectionSilently() {
        silent.paused = true;
        cluster.run(1_300);
        silent.paused = false;
    }

    private List<Response> subscribe(StreamName stream) {
        List<Response> heard = new ArrayList<>();
        cluster.client.subscribe(stream, 0, true, 1_000, ScriptedCluster.TIMEOUT_MILLIS, heard::add);
        cluster.run(20);
        return heard;
    }
}
