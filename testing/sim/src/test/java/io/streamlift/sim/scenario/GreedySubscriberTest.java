package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GreedySubscriberTest {
    @Test
    void aCallerThatHoldsEverySubscriptionGivesWayToAnother() {
        SimulatedCluster cluster = SimulatedCluster.of(1);
        SimNode node = cluster.addNode("a", new Hardware("zone", 1, 2 << 20, false));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("hello");
        List<Response> answers = new ArrayList<>();
        var greedy = node.door().connectAs("greedy", answers::add, _ -> {});
        for (long first = 1; first < 2_000; first += 100) {
            greedy.accept(LongStream.range(first, first + 100)
                    .<Request>mapToObj(id -> new Request.Subscribe(id, stream.name(), 0, false, Request.END, 0, false))
                    .toList());
            cluster.runFor(ofMillis(100));
        }
        assertThat(answers).anyMatch(Response.Failure.class::isInstance);
        Long held = node.stats().get("subscriptions");

        SimTail tail = stream.subscribe(0);
        cluster.runFor(ofSeconds(1));

        assertThat(tail.nextPosition()).isEqualTo(stream.history().knownEnd());
        assertThat(node.stats().get("subscriptions")).isEqualTo(held);
    }

    @Test
    void aCallerThatWaitsForEveryMissingStreamGivesWayToAnother() {
        SimulatedCluster cluster = SimulatedCluster.of(1);
        SimNode node = cluster.addNode("a", new Hardware("zone", 1, 64 << 20, false));
        cluster.startAll();
        List<Response> answers = new ArrayList<>();
        var greedy = node.door().connectAs("greedy", answers::add, _ -> {});
        for (long first = 1; first < 12_500; first += 100) {
            greedy.accept(LongStream.range(first, first + 100)
                    .<Request>mapToObj(id -> waitFor(id, "greedy/" + id))
                    .toList());
            cluster.runFor(ofMillis(50));
        }
        assertThat(answers)
                .anyMatch(answer -> answer instanceof Response.Failure failure
                        && failure.message().contains("streams that do not exist"));
        Long held = node.stats().get("subscriptions");

        List<Response> heard = new ArrayList<>();
        node.door().connectAs("modest", heard::add, _ -> {}).accept(List.of(waitFor(1, "modest")));
        cluster.runFor(ofSeconds(1));

        assertThat(heard).last().isInstanceOf(Response.Subscribed.class);
        assertThat(node.stats().get("subscriptions")).isEqualTo(held);
    }

    @Test
    void soDoesOneOfTheCallersThatAServerSubscribesFor() {
        SimulatedCluster cluster = SimulatedCluster.of(1);
        SimNode node = cluster.addNode("a", new Hardware("zone", 1, 2 << 20, false));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        List<Response> answers = new ArrayList<>();
        var server = node.door().connectAs("server", answers::add, _ -> {});
        for (long first = 1; first < 2_000; first += 100) {
            server.accept(LongStream.range(first, first + 100)
                    .mapToObj(id -> tailFor(1, id, stream))
                    .toList());
            cluster.runFor(ofMillis(100));
        }
        assertThat(answers).anyMatch(Response.Failure.class::isInstance);

        server.accept(List.of(tailFor(2, 9_999, stream)));
        cluster.runFor(ofSeconds(1));

        assertThat(answers).anyMatch(answer -> answer instanceof Response.Subscribed && answer.id() == 9_999);
    }

    private static Request tailFor(long user, long id, SimStream stream) {
        return new Request.Subscribe(id, stream.name(), 0, false, Request.END, 0, false, false, null, user);
    }

    private static Request waitFor(long id, String stream) {
        return new Request.Subscribe(id, StreamName.of(stream), 0, false, 0, 0, false);
    }
}
