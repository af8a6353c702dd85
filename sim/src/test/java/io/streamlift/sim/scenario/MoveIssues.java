package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Waves and repairs that crawl, or never end. */
@ExtendWith(ExpectedToFail.class)
class MoveIssues {
    @Test
    void aStreamIsRepairedAwayFromALeaderThatTheRegistryCannotReach() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));

        cluster.cut(cluster.node("a").endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofMinutes(10));

        assertThat(stream.quorum()).as("nine minutes after the grace period").doesNotContain("a");
    }

    /** Repairs get at least 16 MiB/s, so 4 MiB should be back on three disks within seconds. */
    @Test
    void aRepairIsNotHeldToTheCapOfAWave() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        Traffic.fill(stream, 4_096);
        cluster.runFor(ofSeconds(3));
        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3)
                .withOnto(List.of("a", "b", "d"))
                .withCap(10_000));
        cluster.runFor(ofSeconds(5));

        cluster.node("c").crash();
        cluster.node("c").retire();
        cluster.runFor(ofSeconds(60));

        assertThat(stream.quorum())
                .as("a minute after c was retired")
                .hasSize(3)
                .doesNotContain("c");
    }
}
