package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Door;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that are slow to flush, and are offered little, store every append. */
class SlowFlushesTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aRetryIsAnsweredWhenItsOwnEventsAreCommitted() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("before");
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(299), ofMillis(300)));
        Door leader = cluster.node("a").door();
        Append first = stream.prepare(Request.ANY_POSITION, "first");
        CompletableFuture<Response> attempt = leader.append(stream, first, true);
        cluster.runFor(ofMillis(400));
        CompletableFuture<Response> later = leader.append(stream, stream.prepare(Request.ANY_POSITION, "later"), true);
        cluster.runFor(ofMillis(10));
        assertThat(attempt).isNotDone();

        CompletableFuture<Response> retry = leader.append(stream, first, true);

        assertThat(cluster.await(attempt)).isInstanceOf(Response.Appended.class);
        cluster.runFor(ofMillis(10));
        assertThat(retry).isCompletedWithValueMatching(Response.Appended.class::isInstance);
        assertThat(later).isNotDone();
        cluster.healAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void smallAppendsBehindAFewLargeOnesAreNotTakenForOverload(int idleConnections) {
        stream.moveAndAwaitSettled("a", "b", "c");
        for (int i = 0; i < idleConnections; i++) {
            cluster.nodes()
                    .forEach(node -> node.door()
                            .connect(_ -> {})
                            .accept(List.of(new Request.Read(1, stream.name(), 0, false, 0, 1, false))));
        }
        stream.appendAndAwaitAck("before");
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(150), ofMillis(300)));
        List<CompletableFuture<SimClient.Outcome>> outcomes = new ArrayList<>();

        for (int i = 0; i < 120; i++) {
            outcomes.add(stream.append("x".repeat(i == 10 || i == 20 || i == 30 ? 450_000 : 50)));
            cluster.runFor(ofMillis(100));
        }

        assertThat(outcomes.stream().map(cluster::await)).containsOnly(SimClient.Outcome.STORED);
        cluster.healAndVerify();
    }
}
