package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The cluster's time is that of most of its clocks, and a timer is checked only against another node's. */
@ExtendWith(ExpectedToFail.class)
class ClockIssues {

    @Test
    void twoMachinesThatJumpForwardWithoutTheRegistryDoNotEndAHold() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
        SimStream stream = heldWithoutTheRegistry(cluster);
        List.of("a", "d", "e").forEach(name -> cluster.node(name).pause());

        List.of("b", "c").forEach(name -> cluster.node(name).gainTime(ofSeconds(250)));
        cluster.runFor(ofSeconds(2));

        assertThat(appendOnB(cluster, stream)).isNotInstanceOf(Response.Appended.class);
    }

    @Test
    void oneSlowClockDoesNotProlongAHoldWithoutTheRegistry() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = heldWithoutTheRegistry(cluster);

        cluster.node("b").skewClock(Duration.ofHours(-1));
        cluster.runFor(ofMinutes(5));

        assertThat(appendOnB(cluster, stream)).isInstanceOf(Response.Appended.class);
    }

    private static SimStream heldWithoutTheRegistry(SimulatedCluster cluster) {
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, 1), false));
        stream.appendAndAwaitAck("hidden", "last");
        cluster.node("a").wipeDisk();
        cluster.healAndVerify();
        stream.recover(stream.planRecovery(List.of()), cluster.node("b"));
        stream.moveAndAwaitSettled("b", "c");
        cluster.runFor(ofSeconds(10));
        cluster.registry().stop();
        cluster.runFor(ofSeconds(5));
        return stream;
    }

    private static Response appendOnB(SimulatedCluster cluster, SimStream stream) {
        return cluster.await(
                cluster.node("b").door().append(stream, stream.prepare(Request.ANY_POSITION, "new"), true));
    }
}
