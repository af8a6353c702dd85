package io.streamlift.client.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest {
    private final ScriptedCluster cluster = new ScriptedCluster(4);

    @Test
    void aRedirectIsFollowedOnceAndThenRemembered() {
        cluster.node(1).redirects(3, 4, 4);
        cluster.node(4).appends();

        assertThat(cluster.append()).isInstanceOf(Response.Appended.class);
        assertThat(cluster.takePath()).containsExactly("1", "4");

        cluster.append();
        assertThat(cluster.requests(Request.Append.class))
                .extracting(Request.Append::epoch)
                .containsExactly(3);
        assertThat(cluster.takePath()).containsExactly("4");
    }

    @Test
    void aRedirectToALowerEpochIsNotFollowed() {
        cluster.node(1).redirects(5, 2, 2, 3, 4);
        cluster.node(2).redirects(4, 1, 1);
        cluster.node(3).appends();

        cluster.append();

        assertThat(cluster.takePath()).containsExactly("1", "2", "3!");
    }

    @Test
    void aRedirectToNobodyMakesTheClientInsistWithTheOtherMembers() {
        cluster.node(1).redirects(2, NodeList.NOBODY, 1, 4, 3);
        cluster.node(4).redirects(2, NodeList.NOBODY, 1, 4, 3);
        cluster.node(3).appends();

        cluster.append();

        assertThat(cluster.takePath()).containsExactly("1", "4!", "3!");
    }

    @Test
    void aLeaderThatWasPassedOverIsAskedAgainWhenAMemberNamesIt() {
        cluster.node(1).answers(request -> {
            cluster.node(1).appends();
            return ScriptedCluster.redirect(request.id(), 2, NodeList.NOBODY, 1, 2, 3);
        });
        cluster.node(2).redirects(2, 1, 1, 2, 3);

        assertThat(cluster.append()).isInstanceOf(Response.Appended.class);
        assertThat(cluster.takePath()).containsExactly("1", "2!", "1!");
    }

    @Test
    void anOutsiderThatRefusesIsNotWaitedFor() {
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).redirects(2, NodeList.NOBODY, 1, 2, 3));
        cluster.node(4).answers(request -> {
            cluster.node(1).appends();
            return new Response.Failure(request.id(), ErrorCode.REFUSED, "overloaded");
        });

        assertThat(cluster.append()).isInstanceOf(Response.Appended.class);
        assertThat(cluster.takePath()).containsExactly("1", "2!", "3!", "4!", "1!");
    }

    @Test
    void aCircleOfRedirectsIsLeft() {
        cluster.node(1).redirects(2, 2, 1, 2, 3);
        cluster.node(2).redirects(2, 1, 1, 2, 3);
        cluster.node(3).appends();

        assertThat(cluster.append()).isInstanceOf(Response.Appended.class);

        assertThat(cluster.takePath()).hasSizeLessThanOrEqualTo(6).endsWith("3!");
    }

    @Test
    void aNodeThatRefusesIsWaitedForBrieflyAndThenPassedOver() {
        cluster.node(1).fails(ErrorCode.REFUSED);
        cluster.node(2).appends();

        List<Response> answers = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
        cluster.run(500);
        assertThat(cluster.takePath()).containsOnly("1");
        cluster.run(1_500);

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
    }

    @Test
    void anOverloadedNodeIsNotBuriedUnderRepeatsAndGetsThemAllOnceItRecovers() {
        cluster.node(1).fails(ErrorCode.REFUSED);
        List<List<Response>> answers = startAppends("s", 5_000);

        cluster.run(5_000);
        assertThat(cluster.takePath()).hasSizeLessThan(5_500);

        cluster.node(1).appends();
        cluster.run(300);
        assertThat(answers).allSatisfy(one -> assertThat(one).singleElement().isInstanceOf(Response.Appended.class));
    }

    @Test
    void streamsThatWaitForALoneNodeNeitherFloodTheOthersNorHoldUpAFailover() {
        cluster.node(1).kill();
        answerForLoneAndReplicated(id -> ScriptedCluster.redirect(id, 2, 1, 1, 2, 3));
        List<List<Response>> doomed = startAppends("lone", 5_000);
        cluster.run(5_000);
        assertThat(cluster.takePath()).hasSizeLessThan(6 * 5_000);
        List<List<Response>> answers = startAppends("replicated", 2_000);
        cluster.run(700);

        answerForLoneAndReplicated(id -> new Response.Appended(id, 0, 1));
        cluster.run(400);

        assertThat(answers).allSatisfy(one -> assertThat(one).singleElement().isInstanceOf(Response.Appended.class));
        cluster.run(ScriptedCluster.TIMEOUT_MILLIS - 6_000);
        assertThat(doomed).allSatisfy(one -> assertThat(one).singleElement().isInstanceOf(Response.Failure.class));
    }

    @Test
    void aTailThatMissedItsUpgradeAndIsRefusedOnceDoesNotWaitBehindThoseThatAreDown() {
        StreamRecord alone = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);
        cluster.node(1).answers(request -> new Response.Subscribed(request.id(), 0, alone));
        IntStream.range(0, 5_000).forEach(i -> subscribe("lone" + i));
        List<Response> heard = subscribe("replicated");
        cluster.run(100);
        StreamRecord grown = new StreamRecord(3, NodeList.of(1, 2, 3), NodeList.EMPTY);
        Queue<ErrorCode> refusals = new ArrayDeque<>(List.of(ErrorCode.REFUSED, ErrorCode.REFUSED));
        answerForLoneAndReplicated(id -> refusals.isEmpty()
                ? new Response.Subscribed(id, 7, grown)
                : new Response.Failure(id, refusals.remove(), "overloaded"));
        cluster.seen.clear();

        cluster.node(1).kill();
        cluster.run(500);

        assertThat(heard).last().extracting("from").isEqualTo(7L);
        assertThat(cluster.takePath())
                .as("two nodes are asked about each stream")
                .hasSizeLessThan(2 * 5_000 + 200);
    }

    @Test
    void searchesThatWaitForTheRegistryAreFewAndTakeNoRoomFromOtherCalls() {
        cluster.node(1).redirects(2, 2, 2, 3, 4);
        cluster.node(2).appends();
        cluster.append();
        cluster.node(1).kill();
        cluster.run(10);
        cluster.node(2).script = request ->
                ((Request.Routed) request).insist() ? List.of() : List.of(new Response.Appended(request.id(), 0, 1));
        cluster.seen.clear();

        startAppends("lone", 20_000);
        List<Response> answers = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
        cluster.run(5);

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
        assertThat(cluster.takePath()).hasSizeLessThan(1_100);
    }

    @Test
    void aStreamWhoseOnlyKnownNodeIsDownIsLookedForOnItsSlotFirst() {
        IntStream.range(0, 20).forEach(i -> cluster.addNode().redirects(0, NodeList.NOBODY));
        cluster.node(1).redirects(2, 24, 24);
        cluster.node(24).redirects(3, 4, 4);
        cluster.node(4).appends();
        cluster.append();
        cluster.node(4).kill();
        cluster.node(1).appends();
        cluster.run(10);
        cluster.seen.clear();

        cluster.append();

        assertThat(cluster.takePath()).containsExactly("1!");
    }

    private List<Response> subscribe(String stream) {
        List<Response> heard = new ArrayList<>();
        cluster.client.subscribe(StreamName.of(stream), 0, true, 1_000, ScriptedCluster.TIMEOUT_MILLIS, heard::add);
        return heard;
    }

    private void answerForLoneAndReplicated(LongFunction<Response> replicated) {
        for (int id = 2; id <= 4; id++) {
            cluster.node(id)
                    .answers(request ->
                            ((Request.Routed) request).stream().toString().startsWith("lone")
                                    ? ScriptedCluster.redirect(request.id(), 1, 1, 1)
                                    : replicated.apply(request.id()));
        }
    }

    private List<List<Response>> startAppends(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> cluster.startAppend(StreamName.of(prefix + i), Request.ANY_POSITION))
                .toList();
    }

    @Test
    void anOutsiderIsAskedWhenNoKnownMemberIsAlive() {
        cluster.run(100);
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).kill());
        cluster.node(4).appends();

        assertThat(cluster.append()).isInstanceOf(Response.Appended.class);

        assertThat(cluster.takePath()).containsExactly("4!");
    }

    @Test
    void aStandInIsAskedDirectlyUntilItHandsBackToTheHome() {
        cluster.node(1).kill();
        cluster.node(2).appends();
        cluster.append();
        cluster.append();
        assertThat(cluster.takePath()).containsExactly("2!", "2");

        cluster.node(1).dead = false;
        cluster.node(1).appends();
        cluster.node(2).redirects(2, 1, 1, 2, 3);
        cluster.run(1_000);
        cluster.append();
        assertThat(cluster.takePath()).containsExactly("2", "1");

        cluster.append();
        assertThat(cluster.requests(Request.Append.class))
                .as("no epoch is sent, so the exception has left the cache")
                .extracting(Request.Append::epoch)
                .containsExactly(0);
        assertThat(cluster.takePath()).containsExactly("1");
    }

    @Test
    void aPausedNodeIsGivenUpOnceForAllItsStreams() {
        cluster.node(1).appends();
        cluster.node(2).appends();
        cluster.append();
        cluster.node(1).paused = true;

        List<List<Response>> answers = IntStream.range(0, 1_000)
                .mapToObj(i -> cluster.startAppend(StreamName.of("s" + i), Request.ANY_POSITION))
                .toList();
        cluster.run(900);

        assertThat(answers).allSatisfy(one -> assertThat(one).singleElement().isInstanceOf(Response.Appended.class));
        List<Response> untouchedStream = cluster.startAppend(StreamName.of("other"), Request.ANY_POSITION);
        cluster.run(5);
        assertThat(untouchedStream).hasSize(1);
        assertThat(cluster.client.counters()).containsEntry("silent_nodes_total", 1L);
    }

    @Test
    void aNodeThatNeverGreetsHoldsNobodyUpForLong() {
        cluster.node(1).paused = true;
        cluster.node(2).appends();

        List<Response> answers = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
        cluster.run(1_000);

        assertThat(answers).singleElement().isInstanceOf(Response.Appended.class);
    }

    @Test
    void aClientThatWasItselfPausedBlamesNoNode() {
        cluster.node(1).appends();
        cluster.append();
        cluster.node(1).saysNothing();
        cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);

        for (int offset = 0; offset < 5; offset++) {
            cluster.freezeClient(800);
            cluster.freezeClient(800);
            cluster.run(3);
        }

        assertThat(cluster.client.counters()).containsEntry("silent_nodes_total", 0L);
    }

    @Test
    void aRedirectToANodeThatJoinedLaterFetchesTheView() {
        cluster.run(100);
        cluster.addNode().appends();
        IntStream.of(1, 2, 3, 4).forEach(id -> cluster.node(id).redirects(2, 5, 5));

        assertThat(cluster.append()).isInstanceOf(Response.Appended.class);
    }

    @Test
    void aBusyLinkStillLearnsOfANewView() {
        cluster.node(1).appends();
        cluster.append();
        cluster.addNode();

        while (cluster.nowMillis() < 1_200) {
            cluster.append();
        }

        assertThat(requireNonNull(cluster.client.knownView()).nodes()).hasSize(5);
    }

    @Test
    void anotherClusterAtTheSameAddressesIsSentNothing() {
        cluster.run(100);
        for (int id = 1; id <= 4; id++) {
            cluster.node(id).cluster = new UUID(8, 8);
            cluster.node(id).appends();
        }
        cluster.addNode().cluster = new UUID(8, 8);

        Response answer = cluster.append();

        assertThat(((Response.Failure) answer).code()).isEqualTo(ErrorCode.REFUSED);
        assertThat(cluster.seen).isEmpty();
        assertThat(requireNonNull(cluster.client.knownView()).cluster()).isEqualTo(ScriptedCluster.ID);
    }

    @Test
    void requestsWaitForAClusterThatIsNotUpYet() {
        IntStream.of(1, 2, 3, 4).forEach(id -> cluster.node(id).kill());
        List<Response> answers = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
        cluster.run(10_000);

        cluster.node(2).dead = false;
        cluster.node(2).appends();

        assertThat(cluster.await(answers)).isInstanceOf(Response.Appended.class);
    }
}
