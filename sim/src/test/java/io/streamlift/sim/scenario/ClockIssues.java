package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The cluster's time is that of most of its clocks. */
@ExtendWith(ExpectedToFail.class)
class ClockIssues {
    @Test
    void clocksThatAreAllWrongForAWhileDeleteNoUnexpiredEvent() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(ofDays(90).toMillis(), Retention.UNLIMITED), false));
        stream.appendAndAwaitAck("young");

        cluster.registry().skewClock(ofDays(365));
        cluster.nodes().forEach(node -> node.skewClock(ofDays(365)));
        cluster.runFor(ofMinutes(5));
        cluster.heal();
        cluster.runFor(ofMinutes(1));

        assertThat(stream.tryReadAll().orElse(List.of()))
                .as("events that are kept for 90 days")
                .contains("young");
    }

    @Test
    void aNodeThatRestartsBesideOneSlowClockOfThreeShowsNoExpiredEventAgain() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofSeconds(4));

        cluster.node("b").skewClock(ofSeconds(-25));
        cluster.runFor(ofSeconds(2));
        cluster.node("a").stop();
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);

        assertThat(stream.tryReadAll().orElse(List.of()))
                .as("events that had expired")
                .isEmpty();
    }

    @Test
    void aClockInTheRegistryThatRunsFastWhileTheOnlyNodeIsDownHidesNoYoungEvent() {
        var cluster = SimulatedCluster.of(1, "a");
        SimStream stream = keptFor(cluster, ofMinutes(1));
        stream.appendAndAwaitAck("young");
        cluster.runFor(ofSeconds(2));

        cluster.node("a").kill();
        for (int i = 0; i < 400; i++) {
            cluster.registry().skewClock(ofSeconds(i));
            cluster.runFor(ofMillis(100));
        }
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);

        assertThat(stream.tryReadAll().orElse(List.of("young")))
                .as("events that are kept for a minute")
                .contains("young");
    }

    @Test
    void oneSlowClockOfThreeShowsNoExpiredEventAgain() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofSeconds(4));

        cluster.node("b").skewClock(ofSeconds(-20));
        cluster.runFor(ofSeconds(3));

        assertThat(stream.tryReadAll().orElse(List.of()))
                .as("events that had expired")
                .isEmpty();
    }

    @Test
    void oneSlowClockOfThreeShowsNoExpiredEventAgainAfterAnOutageOfTheRegistry() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        cluster.runFor(ofSeconds(5));
        cluster.registry().stop();
        cluster.node("b").skewClock(ofSeconds(-25));
        cluster.runFor(ofMinutes(30));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofSeconds(4));
        List<String> before = stream.readAll();

        cluster.registry().start();
        cluster.runFor(ofSeconds(8));

        assertThat(stream.tryReadAll().orElse(before))
                .as("events that had expired")
                .isEqualTo(before);
    }

    private static SimStream keptFor(SimulatedCluster cluster, Duration age) {
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(age.toMillis(), Retention.UNLIMITED), false));
        return stream;
    }
}
