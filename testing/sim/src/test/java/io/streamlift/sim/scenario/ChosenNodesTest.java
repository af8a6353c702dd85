package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the streams that an operator has put there stay in fewer zones than they could span. */
class ChosenNodesTest {
    @Test
    void aWaveOntoChosenNodesExcusesOnlyItsOwnStreams() {
        assertThat(quorumAfterAZoneWasDown(false)).as("without that wave").contains("c");

        assertThat(quorumAfterAZoneWasDown(true)).contains("c");
    }

    private static List<String> quorumAfterAZoneWasDown(boolean withAnotherWave) {
        var cluster = new SimulatedCluster(new World(1, Trace.OFF));
        List.of("a1", "a2", "b", "c")
                .forEach(name -> cluster.addNode(name, Hardware.ordinary(name.substring(0, 1), 1)));
        cluster.startAll();
        var _ = cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        if (withAnotherWave) {
            cluster.startWave(WaveSpec.of(Selection.ofPrefix("others/"), 3).withOnto(List.of("a1", "a2", "b")));
        }
        cluster.node("c").kill();
        cluster.runFor(ofSeconds(10));
        SimStream stream = cluster.stream("s");
        stream.appendAndAwaitAck("while a zone is down");
        cluster.node("c").start();
        cluster.runFor(ofSeconds(60));
        return stream.quorum();
    }
}
