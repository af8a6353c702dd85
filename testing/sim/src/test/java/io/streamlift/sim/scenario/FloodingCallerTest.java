package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One caller's flood has no other request refused. */
class FloodingCallerTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
    private final SimNode owner = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimStream crowded = cluster.createStreamOn("a");

    @Test
    void aCallersOnlyAppendIsNotRefusedForAnothersFlood() {
        crowded.appendAndAwaitAck("first");
        stream.appendAndAwaitAck("first");
        List<Response> answers = new ArrayList<>();

        owner.door().connectAs("greedy", _ -> {}, _ -> {}).accept(appendsTo(crowded, 10_000));
        owner.door().connectAs("modest", answers::add, _ -> {}).accept(appendsTo(stream, 1));
        cluster.runUntil(() -> !answers.isEmpty());

        assertThat(answers.getFirst()).isInstanceOf(Response.Appended.class);
    }

    /** They all expect the position at which the stream stood before an outage, and that has been sealed since. */
    @Test
    void aBacklogOfRacersHasNoOtherStreamsReadRefused() {
        crowded.appendAndAwaitAck("first");
        Append winner = crowded.prepare(1, "winner");
        cluster.await(crowded.send(winner));
        for (int i = 0; i < 20; i++) {
            crowded.appendAndAwaitAck("x".repeat(50_000));
            stream.appendAndAwaitAck("x".repeat(50_000));
        }
        cluster.runFor(Duration.ofMinutes(5));
        crowded.appendAndAwaitAck("later");
        stream.appendAndAwaitAck("later");
        List<Response> racers = new ArrayList<>();
        List<Response> others = new ArrayList<>();
        List<Request> requests = new ArrayList<>(IntStream.rangeClosed(1, 4_000)
                .<Request>mapToObj(id -> appendAt(1, id, crowded.prepare(1, "loser")))
                .toList());
        requests.add(appendAt(1, 4_001, winner));
        requests.add(new Request.Read(4_002, stream.name(), 0, false, 0, 1, false));

        owner.door()
                .connect(answer -> (answer.id() <= 4_000 ? racers : others).add(answer))
                .accept(requests);
        cluster.runUntil(() -> racers.size() + others.size() == requests.size());

        assertThat(racers).hasOnlyElementsOfType(Response.WrongPosition.class);
        assertThat(others).contains(new Response.Appended(4_001, 1, 2)).hasAtLeastOneElementOfType(Response.Page.class);
    }

    private Request appendAt(long expected, long id, Append append) {
        return new Request.Append(id, crowded.name(), 0, false, expected, EventBlock.of(append.events()));
    }

    private static List<Request> appendsTo(SimStream to, int count) {
        return IntStream.rangeClosed(1, count)
                .<Request>mapToObj(id -> new Request.Append(
                        id,
                        to.name(),
                        0,
                        false,
                        Request.ANY_POSITION,
                        EventBlock.of(to.prepare(Request.ANY_POSITION, "x").events())))
                .toList();
    }
}
