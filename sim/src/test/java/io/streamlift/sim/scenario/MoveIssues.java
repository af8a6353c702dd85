package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Waves and repairs that crawl, or never end. */
@ExtendWith(ExpectedToFail.class)
class MoveIssues {
    @Test
    void aStreamThatIsBeingWrittenLeavesASlowDisk() {
        var cluster = new SimulatedCluster(new World(1, Trace.OFF));
        List.of("a", "b", "c").forEach(name -> cluster.addNode(name, Hardware.ordinary("zone", 1)));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        cluster.node("a").disk().slowTo(ofMillis(300));
        var traffic = new Traffic(cluster, stream, ofMillis(50));
        cluster.runFor(ofSeconds(5));
        assumeTrue(traffic.slowest().compareTo(ofSeconds(1)) < 0, "the disk answers every append within a second");

        stream.moveTo("a", "b", "c");
        cluster.world().runUntil(() -> stream.isSettledOn("a", "b", "c"), ofMinutes(5));

        assertThat(stream.quorum())
                .as("after five minutes and %d epochs", stream.record().epoch())
                .hasSize(3);
    }
}
