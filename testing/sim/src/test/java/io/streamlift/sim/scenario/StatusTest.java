package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.RestartSafety;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P9: what an operator is told, acted on at the first instant. */
class StatusTest {
    /** Proofs are paced, and these take some seconds after the comparison has ended. */
    private static final int MORE_THAN_ARE_PROVEN_AT_ONCE = 12_000;

    private final SimulatedCluster cluster = SimulatedCluster.of(13, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");

    @Test
    void aNodeIsNotReadyWhileTheLeaderWhoseEventsItMissedIsDown() {
        var three = SimulatedCluster.of(1, "a", "b", "c");
        SimStream behind = three.createStreamOn("a");
        behind.moveAndAwaitSettled("a", "b", "c");
        SimNode b = three.node("b");
        b.stop();
        three.runFor(ofSeconds(2));
        behind.appendAndAwaitAck("missed");
        three.node("a").stop();
        three.runFor(ofSeconds(2));

        b.start();
        three.runFor(ofSeconds(20));
        assertThat(three.registry().isReady(b)).isFalse();

        three.node("a").start();
        three.runUntil(() -> three.registry().isReady(b));
        assertThat(behind.inspectOn("b").end()).isEqualTo(1);
    }

    @Test
    void aNodeBecomesReadyWithoutThatLeaderBeforeTheClusterIsFinalized() {
        var old = SimulatedCluster.of(1);
        old.registry().foundAtVersion(ClusterVersion.SERVED.oldest());
        List.of("a", "b", "c").forEach(name -> old.addNode(name, Hardware.ordinary(name, 1)));
        old.startAll();
        SimStream behind = old.createStreamOn("a");
        behind.moveAndAwaitSettled("a", "b", "c");
        SimNode b = old.node("b");
        b.stop();
        old.runFor(ofSeconds(2));
        behind.appendAndAwaitAck("missed");
        old.runFor(ofSeconds(2));
        old.node("a").kill();
        old.runFor(ofSeconds(10));

        b.start();
        old.runUntil(() -> b.isServing() && old.registry().isReady(b));

        old.node("c").pause();
        assertThat(behind.inspectOn("b").end()).isEqualTo(1);
    }

    /** Among so many nodes, the first and the last do not read each other's timers. */
    @Test
    void aCutBetweenTwoFollowersOfAnIdleStreamShowsWithinTwoSeconds() {
        var seven = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f", "g");
        seven.createStreamOn("d").moveAndAwaitSettled("d", "a", "g");
        seven.runFor(ofSeconds(60));
        assertThat(seven.registry().status().isHealthy()).isTrue();

        seven.cut(seven.node("a").endpoint(), seven.node("g").endpoint());
        seven.runFor(ofSeconds(2));

        assertThat(seven.registry().status().isHealthy()).isFalse();
    }

    @Test
    void aNodeCatchesUpAndIsReadyWithoutTheLeaderWhoseEventsItMissed() {
        List<SimStream> streams = new ArrayList<>(replicated(30));
        b.stop();
        cluster.runFor(ofSeconds(2));
        appendToAll(streams);
        SimStream large = streams.getFirst();
        Traffic.fill(large, 16_384);
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        for (int i = 0; i < 10; i++) {
            streams.add(cluster.stream("unheard-of-" + i));
            streams.getLast().appendAndAwaitAck("missed");
        }
        cluster.runFor(ofSeconds(2));
        a.kill();
        cluster.runFor(ofSeconds(10));

        c.disk().slowTo(Duration.ofMillis(100));
        b.start();
        cluster.runUntil(() -> b.isServing() && cluster.registry().isReady(b));

        assertThat(readinessOf(b)).isEqualTo(Readiness.READY);
        c.pause();
        List<Long> ends =
                streams.stream().map(stream -> stream.inspectOn("b").end()).toList();
        c.resume();
        assertThat(ends)
                .isEqualTo(streams.stream()
                        .map(stream -> stream.inspectOn("c").end())
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itCatchesUpFirstThoughThatLeaderIsRetiredOrHasCrashedAgain(boolean retired) {
        List<SimStream> streams = replicated(30);
        cluster.runFor(ofSeconds(20));
        b.stop();
        cluster.runFor(ofSeconds(2));
        appendToAll(streams);
        cluster.runFor(ofSeconds(2));
        a.kill();
        if (!retired) {
            a.start();
            cluster.runUntil(a::isServing);
            a.kill();
        }
        cluster.runFor(ofSeconds(10));
        b.start();
        cluster.runFor(ofSeconds(5));
        if (retired) {
            a.retire();
        }

        cluster.runUntil(() -> cluster.registry().isReady(b));

        c.pause();
        assertThat(streams)
                .allSatisfy(stream -> assertThat(stream.inspectOn("b").end()).isEqualTo(2));
    }

    @Test
    void aNodeIsNotReadyWhileEveryHolderOfWhatItMissedIsDown() {
        List<SimStream> streams = replicated(3);
        b.stop();
        cluster.runFor(ofSeconds(2));
        appendToAll(streams);
        a.stop();
        c.stop();
        cluster.runFor(ofSeconds(5));

        b.start();

        for (int second = 0; second < 20; second++) {
            cluster.runFor(ofSeconds(1));
            assertThat(cluster.registry().isReady(b)).isFalse();
        }
    }

    @Test
    void aNodeIsNotReadyBeforeItHasCaughtUpThoughAnotherMemberIsDown() {
        var three = SimulatedCluster.of(1, "a", "b", "c");
        SimStream behind = three.createStreamOn("a");
        behind.moveAndAwaitSettled("a", "b", "c");
        SimNode b = three.node("b");
        b.stop();
        Traffic.fill(behind, 16_384);
        long end = behind.inspectOn("a").end();
        three.node("c").stop();
        three.runFor(ofSeconds(10));

        three.node("a").disk().slowTo(Duration.ofMillis(100));
        b.start();
        three.runUntil(() -> b.isServing() && three.registry().isReady(b));

        assertThat(behind.inspectOn("b").end()).isEqualTo(end);
    }

    @Test
    void noStreamWaitsForANodeThatWasSafeToRestartAfterAnotherCrashed() {
        List<SimStream> streams = replicated(MORE_THAN_ARE_PROVEN_AT_ONCE);
        a.kill();
        appendToAll(streams);
        a.start();

        awaitSafe(c);

        cluster.statuses().requireFailover("safe", c, c::stop);
    }

    @Test
    void nothingIsLostWithADiskThatWasSafeToReplaceAfterAnotherWasRolledBack() {
        List<SimStream> streams = replicated(MORE_THAN_ARE_PROVEN_AT_ONCE);
        b.stop();
        cluster.runUntil(() -> !b.isRunning());
        Wire heartbeats = a.endpoint().to(cluster.registry().endpoint());
        heartbeats.cut(Wire.Cut.DROPS);
        cluster.runFor(ofSeconds(1));
        Backup old = a.backUp();
        appendToAll(streams);
        int id = a.id();
        a.restore(old);
        heartbeats.mend();
        a.start();
        b.start();

        awaitSafe(c);
        c.wipeDisk();
        c.start();

        assertThat(a.id()).as("the old disk passed for a good one").isEqualTo(id);
        assertThat(streams).allSatisfy(stream -> assertThat(stream.readAll()).hasSize(2));
    }

    @Test
    void aNodeIsNotSafeToRestartTheMomentAfterAnotherWasKilled() {
        replicated(10);
        awaitSafe(c);

        a.crash();
        RestartSafety safety = cluster.statuses().checkRestart(c);

        if (safety.isSafe(true)) {
            cluster.statuses().requireFailover("safe", c, c::stop);
        }
        assertThat(safety.reason()).contains("Up to 10 replicated streams", "a has not reported");
    }

    @Test
    void aNodeIsNotSafeToRestartWhileTheOthersHaveABrokenLinkThatNothingUses() {
        replicated(10);
        cluster.runFor(ofSeconds(30));
        cluster.cut(a.endpoint(), b.endpoint());
        cluster.runFor(ofSeconds(1));

        assertThat(cluster.statuses().checkRestart(c).atRisk()).isEqualTo(10);
    }

    @Test
    void aNodeThatStoppedCleanlyHasCaughtUpBeforeTheNextMayRestart() {
        List<SimStream> streams = replicated(1_000);
        a.stop();
        cluster.runUntil(() -> !a.isRunning());
        appendToAll(streams);
        a.start();
        cluster.runUntil(() -> readinessOf(a) == Readiness.CATCHING_UP);

        cluster.runUntil(() -> readinessOf(a) == Readiness.READY);

        b.pause();
        c.pause();
        assertThat(streams)
                .allSatisfy(stream -> assertThat(stream.inspectOn("a").end()).isEqualTo(2));
    }

    @Test
    void aNodeIsNotSafeToWipeWhileNewStreamsGetOneCopy() {
        replicated(5);
        awaitSafe(c);
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(1));

        RestartSafety safety = cluster.statuses().checkRestart(c);

        assertThat(safety.unreplicated()).isZero();
        assertThat(safety.isSafe(false)).isFalse();
        assertThat(safety.isSafe(true)).isTrue();
    }

    @Test
    void aNodeIsNotSafeToWipeWhileAWaveMayLeaveOneCopyOnIt() {
        replicated(5);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 1));
        cluster.registry().administer(new AdminRequest.PauseWave(wave));

        RestartSafety safety = cluster.statuses().checkRestart(c);

        assertThat(safety.unreplicated()).isZero();
        assertThat(safety.isSafe(false)).isFalse();
        assertThat(safety.reason()).contains("Wave " + wave);
    }

    @Test
    void streamsWithOneCopyAreCountedAndMayBeAccepted() {
        cluster.createStreamOn("c");
        cluster.createStreamOn("c");

        RestartSafety safety = cluster.statuses().checkRestart(c);

        assertThat(safety.unreplicated()).isEqualTo(2);
        assertThat(safety.isSafe(false)).isFalse();
        assertThat(safety.isSafe(true)).isTrue();
    }

    @Test
    void streamsThatAnUnprovenReplicaHoldsUpAreCountedAsWaiting() {
        List<SimStream> streams = replicated(300);
        a.kill();
        appendToAll(streams.subList(0, 200));
        a.start();
        cluster.runUntil(() -> a.stats().getOrDefault("peers_compared_total", 0L) == 2);
        c.crash();

        cluster.statuses().requireWaitingShown();

        assertThat(cluster.registry().status().waiting()).isBetween(1L, 200L);
    }

    /** Only b can reach everyone that the crashed b needs. The preferred leader a either still leads, or stands again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatCannotCommitLeavesTheStreamToOneThatCan(boolean leaderRestarts) {
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        b.kill();
        stream.appendAndAwaitAck("missed by b");
        if (leaderRestarts) {
            a.stop();
            cluster.runUntil(() -> !a.isRunning());
        }
        cluster.cut(a.endpoint(), c.endpoint());
        a.start();
        b.start();
        cluster.runFor(ofSeconds(2));

        stream.appendAndAwaitAck("served");
    }

    @Test
    void theClusterIsNotHealthyUntilARestartedNodeHasWorkedOffItsBacklog() {
        SimStream stream = cluster.createStreamOn("a");
        a.kill();
        a.start();
        cluster.runUntil(a::isServing);
        a.disk().slowTo(ofMillis(900));
        for (int step = 0; step < 100; step++) {
            var _ = stream.append("slow");
            cluster.runFor(ofMillis(100));
            assertThat(readinessOf(a)).isNotEqualTo(Readiness.READY);
            assertThat(cluster.registry().status().isHealthy()).isFalse();
        }
        assertThat(readinessOf(a)).isEqualTo(Readiness.BACKLOGGED);

        a.disk().recover();

        cluster.runUntil(() -> cluster.registry().status().isHealthy());
    }

    @Test
    void aNodeWhoseDiskIsReplacedDuringItsDrainIsEmptyWhenTheDrainIsDone() {
        List<SimStream> streams = replicated(50);
        cluster.addNode("d", Hardware.ordinary("zone", 1)).start();
        cluster.runUntil(cluster.node("d")::isServing);
        var started =
                (RegistryReply.Wave) cluster.registry().administer(new AdminRequest.Drain(new UUID(1, 1), "a", 0));
        long drain = started.status().id();
        cluster.registry().administer(new AdminRequest.PauseWave(drain));
        // The new disk is the only other place for the streams.
        cluster.node("d").stop();
        a.wipeDisk();
        a.start();
        cluster.runUntil(a::isServing);

        cluster.registry().administer(new AdminRequest.ResumeWave(drain));
        cluster.runFor(ofSeconds(20));
        cluster.node("d").start();
        cluster.runUntil(() -> cluster.wave(drain).hasEnded());

        assertThat(streams).noneMatch(stream -> stream.record().lists(a.id()));
    }

    private List<SimStream> replicated(int count) {
        cluster.runFor(ofSeconds(2));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        List<SimStream> streams = IntStream.range(0, count)
                .mapToObj(n -> cluster.stream("s/" + n))
                .toList();
        appendToAll(streams);
        cluster.runFor(ofSeconds(12));
        return streams;
    }

    private void appendToAll(List<SimStream> streams) {
        streams.stream()
                .map(stream -> stream.append("event"))
                .toList()
                .forEach(outcome -> assertThat(cluster.await(outcome)).isEqualTo(SimClient.Outcome.STORED));
    }

    private void awaitSafe(SimNode node) {
        for (int tries = 0; !cluster.statuses().checkRestart(node).isSafe(false); tries++) {
            assertThat(tries).as("checks before it is safe").isLessThan(1_000);
            cluster.runFor(ofMillis(20));
        }
    }

    private Readiness readinessOf(SimNode node) {
        return cluster.registry().status().nodes().get(node.id() - 1).readiness();
    }
}
