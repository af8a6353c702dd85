package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which calls are served first when very many wait for one node. */
class BacklogTest {
    /** The least window and a slow disk bound the node to a few hundred old calls a second. */
    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void aCallThatIsMadeJustBeforeItsNodeReturnsDoesNotWaitForTheWholeBacklog(int busyStreams) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        cluster.client().keepToTheLeastWindow();
        SimNode a = cluster.node("a");
        List<SimStream> busy = Stream.generate(() -> cluster.createStreamOn("a"))
                .limit(busyStreams)
                .toList();
        SimStream quiet = cluster.createStreamOn("a");
        a.kill();
        List<CompletableFuture<SimClient.Outcome>> old = new ArrayList<>();
        for (int call = 0; call < 4_000; call++) {
            old.add(busy.get(call % busyStreams).append("old"));
            cluster.runFor(ofMillis(1));
        }
        var last = quiet.append("last");
        cluster.runFor(ofMillis(500));

        a.start();
        cluster.runUntil(a::isServing);
        a.disk().slowTo(ofMillis(20));
        long began = cluster.world().nowNanos();
        assertThat(cluster.await(last)).isEqualTo(SimClient.Outcome.STORED);
        long waited = cluster.world().nowNanos() - began;
        long stored = old.stream()
                .map(cluster::await)
                .filter(SimClient.Outcome.STORED::equals)
                .count();

        assertThat(waited)
                .as("nanoseconds from the node's return")
                .isLessThan(ofSeconds(2).toNanos());
        assertThat(stored).as("older calls that were served").isEqualTo(old.size());
    }

    @Test
    void aFloodOfReadsLeavesRoomForAppends() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        List<Request> requests = new ArrayList<>();
        while (requests.size() < 2 * Response.Window.MOST) {
            requests.add(new Request.Read(requests.size() + 1, stream.name(), 0, false, 0, 1, false));
        }
        long id = requests.size() + 1L;
        EventBlock event = EventBlock.of(
                stream.prepare(Request.ANY_POSITION, "x".repeat(10_000)).events());
        requests.add(new Request.Append(id, stream.name(), 0, false, Request.ANY_POSITION, event));

        List<Response> answers = new ArrayList<>();
        cluster.node("a").door().connect(answers::add).accept(requests);
        cluster.runUntil(() -> answers.size() == requests.size());

        assertThat(answers).filteredOn(answer -> answer.id() == id).containsExactly(new Response.Appended(id, 1, 2));
    }
}
