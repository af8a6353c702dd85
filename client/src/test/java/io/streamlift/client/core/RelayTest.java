package io.streamlift.client.core;

import static io.streamlift.client.core.ScriptedCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The client is cut off from node 1, which has the only copy of the stream. */
class RelayTest {
    private static final StreamRecord ALONE = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);

    private final ScriptedCluster cluster = new ScriptedCluster(4);
    private final ScriptedCluster.Node owner = cluster.node(1);

    RelayTest() {
        owner.appends();
        List.of(2, 3, 4).forEach(id -> cluster.node(id).redirects(1, 1, 1));
        cluster.append();
    }

    @Test
    void nothingIsRelayedWhileTheDirectPathWorks() {
        int connections = cluster.connectionsOpened;
        appendFor(20_000);
        assertThat(cluster.connectionsOpened).isEqualTo(connections);
    }

    @Test
    void aNodeThatWasNeverReachedDirectlyIsKnownByItsRelease() {
        ScriptedCluster fresh = new ScriptedCluster(3);
        fresh.node(1).cutFromClient = true;
        fresh.node(1).appends();
        List.of(2, 3).forEach(id -> fresh.node(id).redirects(1, 1, 1));
        fresh.append();
        List.of(2, 3)
                .forEach(id -> fresh.node(id)
                        .answers(request ->
                                new Response.Administered(request.id(), new RegistryReply.Unavailable("cut off"))));
        fresh.node(1)
                .answers(request -> new Response.Administered(request.id(), new RegistryReply.Done("its own answer")));

        List<Response> answers = new ArrayList<>();
        fresh.client.administer(new AdminRequest.GetBackupFacts(List.of(STREAM)), 10_000, answers::add);

        assertThat(fresh.await(answers)).asString().contains("its own answer");
    }

    @Test
    void aRelayIsSoonFoundThoughAWholeZoneIsOutOfReach() {
        for (int first = 2; first <= 10; first++) {
            ScriptedCluster large = new ScriptedCluster(16);
            large.node(1).appends();
            IntStream.rangeClosed(2, 16).forEach(id -> large.node(id).redirects(1, 1, 1));
            large.append();
            large.node(1).cutFromClient = true;
            IntStream.range(first, first + 7).forEach(id -> large.node(id).cutFromClient = true);

            long beganMillis = large.nowMillis();
            assertThat(large.append()).isInstanceOf(Response.Appended.class);
            assertThat(large.nowMillis() - beganMillis)
                    .as("the zone from %d", first)
                    .isLessThan(3_000);
        }
    }

    @Test
    void peersAreTriedUntilOneReachesTheNode() {
        owner.cutFromClient = true;
        cluster.node(2).cutFromPeers = true;
        cluster.node(3).cutFromPeers = true;
        assertThat(appendFor(1)).isLessThan(2_000);
        assertThat(appendFor(30_000)).as("once it is relayed").isLessThan(10);
        assertThat(cluster.client.counters()).containsEntry("relayed_connections_total", 1L);
    }

    @Test
    void aRelayThatFallsSilentIsReplaced() {
        owner.cutFromClient = true;
        for (int relay = 2; relay <= 4; relay++) {
            for (int id = 2; id <= 4; id++) {
                cluster.node(id).cutFromPeers = id != relay;
            }
            assertThat(appendFor(6_000)).isLessThan(2_000);
        }
    }

    @Test
    void theDirectPathIsTakenAgainWithNoAppendSentTwice() {
        owner.cutFromClient = true;
        appendFor(2_000);
        owner.cutFromClient = false;
        cluster.seen.clear();

        List<List<Response>> answers = new ArrayList<>();
        for (int millis = 0; millis < 6_000; millis++) {
            answers.add(cluster.startAppend(STREAM, millis));
            cluster.run(1);
        }
        cluster.run(10);

        assertThat(answers)
                .allSatisfy(answer -> assertThat(answer).singleElement().isInstanceOf(Response.Appended.class));
        assertThat(cluster.requests(Request.Append.class))
                .map(Request.Append::expected)
                .hasSize(6_000)
                .isSorted();
        cluster.relayedCalls = 0;
        appendFor(100);
        assertThat(cluster.relayedCalls).isZero();
    }

    @Test
    void aTailWhoseOnlyNodeFallsSilentEndsAfterItsTimeout() {
        List<Response> heard = tailOfASilentNode();
        cluster.run(10_000);
        assertThat(heard).hasSize(1);
        cluster.run(1_100);
        assertThat(heard).last().isInstanceOf(Response.Failure.class);
    }

    @Test
    void itFirstLooksWhetherItsStreamHasMoved() {
        List<Response> heard = tailOfASilentNode();
        cluster.node(2)
                .answers(request ->
                        new Response.Subscribed(request.id(), 0, new StreamRecord(2, NodeList.of(2), NodeList.EMPTY)));
        cluster.run(30_000);
        assertThat(heard).hasSize(1);
    }

    @Test
    void aTailThatIsRecalledFromAMemberLeavesItsRoomThere() {
        var replicated = new StreamRecord(2, NodeList.of(1, 2, 3), NodeList.EMPTY);
        cluster.node(2).window = new Response.Window(Response.Window.MOST, 1, false);
        cluster.node(2).saysNothing();
        owner.answers(request -> new Response.Subscribed(request.id(), 0, replicated));
        cluster.client.subscribe(STREAM, 0, true, 1_000, 10_000, heard -> {});
        cluster.run(2_000);
        cluster.seen.clear();

        owner.cutFromClient = true;
        owner.redirects(2, 2, 1, 2, 3);
        cluster.run(1_300);

        assertThat(cluster.takePath()).containsExactly("2!", "1!", "2!");
    }

    private List<Response> tailOfASilentNode() {
        owner.answers(request -> new Response.Subscribed(request.id(), 0, ALONE));
        List<Response> heard = new ArrayList<>();
        cluster.client.subscribe(STREAM, 0, true, 1_000, 10_000, heard::add);
        cluster.run(20);
        owner.paused = true;
        return heard;
    }

    /** Returns how long the slowest took. */
    private long appendFor(long millis) {
        long slowest = 0;
        for (long end = cluster.nowMillis() + millis; cluster.nowMillis() < end; ) {
            long began = cluster.nowMillis();
            assertThat(cluster.append()).isInstanceOf(Response.Appended.class);
            slowest = Math.max(slowest, cluster.nowMillis() - began);
        }
        return slowest;
    }
}
