package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node must not keep a time that it has carried ahead of what the clocks agree on. */
class FastTimerTest {
    @Test
    void aNodeWhoseTimerRunsFastHidesNoYoungEvent() {
        requireAFastTimerToHideNothing(SimulatedCluster.of(1, "a", "b"));
    }

    @Test
    void norDoesItAmongManyRightClocks() {
        requireAFastTimerToHideNothing(SimulatedCluster.of(1, "a", "b", "c", "d", "e"));
    }

    private static void requireAFastTimerToHideNothing(SimulatedCluster cluster) {
        SimStream stream = keptFor(cluster, ofMinutes(1));
        cluster.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("young");

        for (int i = 0; i < 570; i++) {
            cluster.node("a").gainTime(ofMillis(10));
            cluster.runFor(ofMillis(100));
        }

        assertThat(stream.tryReadAll().orElse(List.of("young")))
                .as("events that are kept for a minute")
                .contains("young");
    }

    @Test
    void aStepOfTheRegistrysClockWhileTheOnlyNodeRestartsHidesNoYoungEvent() {
        var cluster = SimulatedCluster.of(1, "a");
        SimStream stream = keptFor(cluster, ofMinutes(1));
        cluster.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("young");
        cluster.runFor(ofSeconds(55));

        cluster.node("a").kill();
        cluster.registry().skewClock(ofSeconds(2));
        cluster.node("a").start();
        cluster.runFor(ofSeconds(4));

        assertThat(stream.tryReadAll().orElse(List.of("young")))
                .as("events that are kept for a minute")
                .contains("young");
    }

    private static SimStream keptFor(SimulatedCluster cluster, Duration age) {
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(age.toMillis(), Retention.UNLIMITED), false));
        return stream;
    }
}
