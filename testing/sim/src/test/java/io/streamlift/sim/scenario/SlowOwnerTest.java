package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream's only disk has become slow, though it answers every append within a second. It must still get its copies. */
class SlowOwnerTest {
    /** The first two are controls: a slow disk with no writer, and a writer with a sound disk. */
    @ParameterizedTest
    @CsvSource({"300, false", "1, true", "300, true"})
    void aStreamOnASlowDiskReachesFactorThree(int diskMillis, boolean written) {
        var cluster = new SimulatedCluster(new World(1, Trace.OFF));
        List.of("a", "b", "c").forEach(name -> cluster.addNode(name, Hardware.ordinary("zone", 1)));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        cluster.node("a").disk().slowTo(ofMillis(diskMillis));
        if (written) {
            var traffic = new Traffic(cluster, stream, ofMillis(50));
            cluster.runFor(ofSeconds(5));
            assertThat(traffic.slowest()).isLessThan(ofSeconds(1));
        }

        stream.moveTo("a", "b", "c");
        cluster.world().runUntil(() -> stream.isSettledOn("a", "b", "c"), ofSeconds(30));

        assertThat(stream.quorum())
                .as("after 30 s and %d epochs", stream.record().epoch())
                .hasSize(3);
    }
}
