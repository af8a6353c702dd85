package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A caller that heeds no window has its own excess refused. */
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
