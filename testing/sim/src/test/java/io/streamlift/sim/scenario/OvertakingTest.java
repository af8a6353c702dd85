package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import org.junit.jupiter.api.Test;

class OvertakingTest {
    @Test
    void anAppendDoesNotOvertakeOneThatWaitsForTheRegistry() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");
        SimNode b = cluster.node("b");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("before");
        stream.moveTo("b");
        cluster.runUntil(stream::isMoving);
        cluster.registry().endpoint().to(b.endpoint()).cut(Wire.Cut.HOLDS);

        // Node b has yet to hear of the stream, and then hears of it from a.
        b.door().append(stream, stream.prepare(Request.ANY_POSITION, "first"), false);
        cluster.runUntil(() -> stream.isSettledOn("b") && stream.inspectOn("b").leading());
        b.door().append(stream, stream.prepare(Request.ANY_POSITION, "second"), false);
        cluster.runFor(ofSeconds(2));
        cluster.network().heal();

        assertThat(stream.readAll()).containsExactly("before", "first", "second");
    }
}
