package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.server.inspect.ReplicaReport;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream with a count takes no append for some minutes after a recovery. It is shown as waiting for just that long (P9). */
class HeldStreamTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    @ParameterizedTest
    @CsvSource({"0, false", "100, false", "100, true", "300, true"})
    void itWaitsUntilItTakesAppendsAgain(int secondsLost, boolean heirRestarts) {
        loseAndRecover(secondsLost, heirRestarts ? new String[] {"b"} : new String[0]);
        cluster.registry().stop();
        cluster.registry().start();

        cluster.statuses().requireWaitingShown();
        assertThat(cluster.registry().status().isHealthy()).isFalse();
        assertThat(isListed()).isTrue();

        while (cluster.registry().status().waiting() == 1) {
            boolean taken = takesAnAppend();
            cluster.runFor(ofSeconds(3));
            assertThat(taken && cluster.registry().status().waiting() == 1).isFalse();
        }
        assertThat(takesAnAppend()).isTrue();
        cluster.healAndVerify();
    }

    @Test
    void aRecoveryLongAfterTheLossLeavesNothingWaiting() {
        loseAndRecover(300);

        assertThat(cluster.registry().status().waiting()).isZero();
        stream.appendAndAwaitAck("new");
    }

    @Test
    void aFollowerThatHasRestartedDoesNotKeepItListed() {
        loseAndRecover(200);
        cluster.node("c").killProcess();
        cluster.node("c").start();
        stream.moveAndAwaitSettled("b", "c", "a");
        cluster.runFor(ofSeconds(60));

        assertThat(takesAnAppend()).isTrue();
        assertThat(cluster.registry().status().waiting()).isZero();
        assertThat(isListed()).isFalse();
    }

    @Test
    void butItIsShownAsWaitingOnceThatFollowerLeadsIt() {
        loseAndRecover(200, "c");
        stream.moveAndAwaitSettled("b", "c", "a");
        cluster.runFor(ofSeconds(60));
        cluster.isolate("b");
        cluster.runFor(ofSeconds(8));

        assertThat(cluster.await(
                        cluster.node("c").door().append(stream, stream.prepare(Request.ANY_POSITION, "new"), true)))
                .isInstanceOf(Response.Failure.class);
        // Until that append, no member had reason to miss the first. Their next heartbeats say so.
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.registry().status().waiting()).isOne();
        assertThat(isListed()).isTrue();
    }

    @Test
    void theHoldEndsThoughItsLeaderIsCutOffFromTheRegistry() {
        loseAndRecover(0);
        stream.moveAndAwaitSettled("b", "c", "a");
        cluster.cut(cluster.node("b").endpoint(), cluster.registry().endpoint());

        cluster.runFor(ofSeconds(30));
        assertThat(takesAnAppend()).isFalse();
        cluster.registry().stop();
        cluster.runFor(ofSeconds(220));
        assertThat(takesAnAppend()).isTrue();
    }

    @Test
    void butTwoTimersThatJumpTogetherDoNotEndIt() {
        loseAndRecover(0);
        cluster.runFor(ofSeconds(10));
        assertThat(stream.tryReadAll()).isPresent();
        cluster.registry().stop();
        cluster.node("a").crash();
        cluster.runFor(ofSeconds(5));

        for (String name : List.of("b", "c")) {
            cluster.node(name).gainTime(ofSeconds(250));
            cluster.node(name).skewClock(Duration.ZERO);
        }
        cluster.runFor(ofSeconds(2));

        assertThat(takesAnAppend()).isFalse();
    }

    /** As the command line decides it. */
    private boolean isListed() {
        var candidates = (RegistryReply.Streams)
                cluster.registry().administer(new AdminRequest.ListStreams(StreamCondition.WAITING, null, 10));
        ClusterStatus status = cluster.registry().status();
        List<ReplicaReport> replicas = stream.record().quorum().stream()
                .mapToObj(id -> ReplicaReport.infoOf(status, id))
                .map(node -> ReplicaReport.of(status, node, "member", stream.inspectOn(node.name())))
                .toList();
        return !candidates.streams().isEmpty() && ReplicaReport.isHeld(status, stream.record(), "", replicas);
    }

    private void loseAndRecover(int secondsLost, String... restarted) {
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, 1), false));
        stream.appendAndAwaitAck("hidden", "last");
        cluster.node("a").wipeDisk();
        cluster.healAndVerify();
        cluster.runFor(ofSeconds(secondsLost));
        for (String node : restarted) {
            cluster.node(node).stop();
            cluster.node(node).start();
            cluster.runFor(ofSeconds(20));
        }
        stream.recover(stream.planRecovery(List.of()), cluster.node("b"));
    }

    private boolean takesAnAppend() {
        return cluster.await(cluster.node("b").door().append(stream, stream.prepare(Request.ANY_POSITION, "new"), true))
                instanceof Response.Appended;
    }
}
