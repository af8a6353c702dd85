package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Overload that makes nodes call themselves slow, or refuse, as when their disks are the limit. */
class OverloadedClusterTest {
    private static final int SERVED_PER_MILLI = 2;
    private static final int WINDOW = 128;

    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private final List<Queue<Request>> atNode = List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
    private int offered;
    private int appended;
    private int refused;
    private long slowestMillis;

    OverloadedClusterTest() {
        IntStream.of(1, 2, 3).forEach(id -> {
            cluster.node(id).script = request -> {
                if (request instanceof Request.Append) {
                    atNode.get(id - 1).add(request);
                }
                return List.of();
            };
            cluster.client.inspect(id, ScriptedCluster.STREAM, 100, answer -> {});
            cluster.node(id).grants(WINDOW, false);
        });
        cluster.run(200);
    }

    @Test
    void whenEveryMemberIsSlowTheExcessIsRefusedAndNotPassedRound() {
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).grants(WINDOW, true));
        offer(2 * SERVED_PER_MILLI, 1_500);
        slowestMillis = 0;

        offer(2 * SERVED_PER_MILLI, 3_000);
        offer(0, 250);

        assertThat(appended + refused).isEqualTo(offered);
        assertThat(appended).isGreaterThan(4_500 * SERVED_PER_MILLI * 9 / 10);
        assertThat(slowestMillis).isLessThan(250);
        assertThat(cluster.seen)
                .filteredOn(seen -> seen.request() instanceof Request.Append && seen.node() != 1)
                .size()
                .isZero();
    }

    @Test
    void callsThatTheNodeRefusedAsItsOverloadBeganDoNotWaitForTheirDeadline() {
        cluster.node(1).fails(ErrorCode.REFUSED);
        cluster.node(1).grants(Response.Window.LEAST, false);

        offer(2 * SERVED_PER_MILLI, 3_000);
        offer(0, 250);

        assertThat(refused).isEqualTo(offered);
    }

    @Test
    void aNodeThatCannotCarryASlowNodesStreamsKeepsNoCallWaitingForLong() {
        cluster.node(2).grants(WINDOW, true);

        offer(2 * SERVED_PER_MILLI, 9_000);
        offer(0, 250);

        assertThat(appended + refused).isEqualTo(offered);
        assertThat(slowestMillis).isLessThan(2_000);
    }

    @Test
    void norDoTheCallsThatWereDivertedToItWaitForLong() {
        cluster.node(1).grants(WINDOW, true);

        offer(5 * SERVED_PER_MILLI, 9_000);
        offer(0, 500);

        assertThat(appended + refused).isEqualTo(offered);
        assertThat(appended).isGreaterThan(2 * 9_000 * SERVED_PER_MILLI * 9 / 10);
        assertThat(slowestMillis).isLessThan(2_000);
    }

    @Test
    void aShortStallDoesNotExcuseALongQueue() {
        cluster.node(1).millisPerAppend = 1_500;
        offer(1, 1);
        offer(0, 1_600);
        cluster.node(1).millisPerAppend = 0;
        offer(0, 4_000);
        assertThat(cluster.client.counters().get("silent_nodes_total")).isPositive();
        assertThat(appended).as("the stall's own backlog is served").isEqualTo(offered);
        slowestMillis = 0;

        offer(2 * SERVED_PER_MILLI, 9_000);
        offer(0, 250);

        assertThat(appended + refused).isEqualTo(offered);
        assertThat(slowestMillis).isLessThan(2_000);
    }

    @Test
    void anotherNodesLossExcusesAQueueOfOnlyAFewSeconds() {
        cluster.node(2).kill();

        offer(2 * SERVED_PER_MILLI, 20_000);
        offer(0, 250);

        assertThat(appended + refused).isEqualTo(offered);
        assertThat(slowestMillis).isBetween(4_000L, 6_000L);
    }

    private void offer(int perMilli, int millis) {
        for (int passed = 0; passed < millis; passed++) {
            for (int i = 0; i < perMilli; i++) {
                append();
            }
            cluster.run(1);
            IntStream.of(1, 2, 3).forEach(this::serve);
        }
    }

    private void append() {
        long beganMillis = cluster.nowMillis();
        StreamName stream = StreamName.of("s/" + offered++);
        cluster.client.append(
                stream, Request.ANY_POSITION, ScriptedCluster.events(1), ScriptedCluster.TIMEOUT_MILLIS, answer -> {
                    appended += answer instanceof Response.Appended ? 1 : 0;
                    refused +=
                            answer instanceof Response.Failure failure && failure.code() == ErrorCode.REFUSED ? 1 : 0;
                    slowestMillis = Math.max(slowestMillis, cluster.nowMillis() - beganMillis);
                });
    }

    private void serve(int id) {
        Queue<Request> waiting = atNode.get(id - 1);
        for (int i = 0; i < SERVED_PER_MILLI && !waiting.isEmpty(); i++) {
            cluster.node(id).push(new Response.Appended(waiting.remove().id(), 0, 1));
        }
    }
}
