package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.cluster.Wiping;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A slow disk delays the freeing and wiping of a busy stream with an age limit, but stops neither. */
class SlowDiskUpkeepTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    SlowDiskUpkeepTest() {
        stream.appendAndAwaitAck("first");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(60_000, Retention.UNLIMITED), false));
    }

    @Test
    void aWipeAndTheRetentionScanMayAskAboutOneStreamAtOnce() {
        slowDisksTo(ofMillis(200));

        for (int round = 0; round < 300; round++) {
            cluster.nodes().forEach(Wiping::begin);
            appendFor(ofSeconds(5));
        }

        cluster.healAndVerify();
        Wiping.require(cluster);
        cluster.verifySpaceComesBack();
        assertThat(cluster.counters().getOrDefault("pass_steps_repeated_total", 0L))
                .isZero();
    }

    @Test
    void aLateAnswerFreesSpaceToo() {
        slowDisksTo(ofMillis(600));

        appendFor(ofMinutes(15));

        assertThat(cluster.nodes())
                .allSatisfy(node -> assertThat(node.stats().getOrDefault("replicas_trimmed_total", 0L))
                        .isGreaterThan(10));
    }

    private void slowDisksTo(Duration latency) {
        cluster.nodes().forEach(node -> node.disk().slowTo(latency, latency));
    }

    private void appendFor(Duration time) {
        for (long second = 0; second < time.toSeconds(); second++) {
            var _ = stream.append("more");
            cluster.runFor(ofSeconds(1));
        }
    }
}
