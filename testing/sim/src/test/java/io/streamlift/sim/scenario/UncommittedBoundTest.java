package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One member is dead and another is catching up, so the leader can be elected again and again, but cannot commit. */
class UncommittedBoundTest {
    private static final int EVENT_BYTES = 10_000;

    @Test
    void aStreamHasNoMoreUncommittedThanFourMebibytesAndOneAppend() {
        var cluster = new SimulatedCluster(new World(1, Trace.OFF));
        List.of("a", "b", "c").forEach(name -> cluster.addNode(name, Hardware.ordinary("zone", 1)));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.node("c").stop();
        cluster.runFor(ofSeconds(2));
        for (int i = 0; i < 100; i++) {
            stream.appendAndAwaitAck(Collections.nCopies(25, "x".repeat(20_000)).toArray(String[]::new));
        }
        cluster.node("c").start();
        cluster.runUntil(cluster.node("c")::isServing);
        cluster.node("c").disk().slowTo(ofMillis(400));
        cluster.runFor(ofMillis(500));
        cluster.node("b").crash();

        String text = "y".repeat(EVENT_BYTES);
        cluster.world().every(ofMillis(5), () -> {
            var _ = stream.append(text);
        });
        cluster.runFor(ofSeconds(40));

        Response.Inspected copy = stream.inspectOn("a");
        assertThat((copy.end() - copy.committedEnd()) * EVENT_BYTES).isLessThanOrEqualTo((4 << 20) + EVENT_BYTES);
    }
}
