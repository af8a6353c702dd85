package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Weather;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bugs that other systems shipped, each replayed against this one. The numbers are issues in the project named. */
class PriorArtTest {
    private static final long SEED = 5;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");

    /** nats-server 4413. */
    @Test
    void aTargetThatHasNotFlushedIsNotTakenForCaughtUp() {
        Traffic.fill(stream, 100);
        var move = new Move(cluster, stream, "b");
        move.runTo(Move.Step.SYNC);

        b.disk().stall();
        cluster.runFor(ofSeconds(10));

        assertThat(stream.quorum()).containsExactly("a");
        b.crash();
        cluster.healAndVerify();
        assertThat(stream.quorum()).containsExactly("b");
    }

    /** nats-server 7509. */
    @Test
    void halfFilledSyncNodesElectNoLeader() {
        Traffic.fill(stream, 4_000);
        new Move(cluster, stream, "a", "b", "c").runTo(Move.Step.SYNC);
        cluster.runUntil(() -> stream.inspectOn("b").end() > 0);

        a.crash();

        assertThat(stream.inspectOn("b").end()).isLessThan(stream.history().knownEnd());
        assertThat(cluster.await(stream.append("to nobody"))).isNotEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.tryReadAll()).isEmpty();
        cluster.healAndVerify();
    }

    /** nats-server 6851. */
    @Test
    void theOldSoleOwnerHasFencedItselfBeforeTheRegistryPromotes() {
        var move = new Move(cluster, stream, "a", "b", "c");
        move.runTo(Move.Step.PROMOTE);

        cluster.isolate("a");
        cluster.cut(a.endpoint(), cluster.registry().endpoint());
        List.of(b, c)
                .forEach(node -> cluster.cut(node.endpoint(), cluster.client().endpoint()));
        move.runTo(Move.Step.SETTLE);

        assertThat(cluster.await(stream.append("to the old owner"))).isNotEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.tryReadAll()).isEmpty();
        cluster.healAndVerify();
    }

    /** nats-server 4695. */
    @Test
    void aCopyResumesWhereItBrokeOff() {
        Traffic.fill(stream, 8_000);
        long[] bytesSent = {0};
        cluster.onSentTo((_, message) -> bytesSent[0] += message.body() instanceof StreamMessage.Replicate sent
                ? sent.slice().sizeBytes()
                : 0);
        var move = new Move(cluster, stream, "b");
        cluster.runUntil(() -> stream.inspectOn("b").end() > 6_000);

        a.resetConnections();
        b.kill();
        b.start();
        move.runToTheEnd();

        assertThat(bytesSent[0]).isBetween(8_000_000L, 13_000_000L);
    }

    /** nats-server 8540. */
    @Test
    void cancellingDoesNotWaitForTheCopyThatItCancels() {
        Traffic.fill(stream, 4_000);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withCap(50_000));
        cluster.runUntil(stream::isMoving);
        cluster.runFor(ofSeconds(1));

        cluster.registry().administer(new AdminRequest.CancelWave(wave));

        assertThat(cluster.wave(wave).state()).isEqualTo(WaveStatus.State.CANCELLED);
        assertThat(stream.isMoving()).isTrue();
        stream.appendAndAwaitAck("meanwhile");
        // At its cap the copy would outlast what a healed cluster is allowed.
        cluster.registry().administer(new AdminRequest.SetWaveCap(wave, 0));
        cluster.healAndVerify();
    }

    /** NATS 2.12, as Jepsen found it. */
    @Test
    void aPowerCutOfEveryNodeAtTheMomentOfAnAcknowledgementLosesNothing() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("confirmed");

        cluster.nodes().forEach(SimNode::crash);
        cluster.healAndVerify();

        assertThat(stream.readAll()).startsWith("confirmed");
    }

    /** NATS 2.12, as Jepsen found it. */
    @Test
    void damagedHistoryIsFetchedAgainRatherThanSkipped() {
        stream.moveAndAwaitSettled("a", "b", "c");
        Traffic.fill(stream, 500);
        cluster.runFor(ofSeconds(60));
        List<String> whole = stream.readAll();

        for (int flips = 0; flips < 5; flips++) {
            a.flipBit(SimDisk.Part.HISTORY);
        }
        cluster.healAndVerify();

        // Another member may have taken over meanwhile, and only a leader reads its history.
        for (int i = 0; i < 60 && !stream.inspectOn("a").leading(); i++) {
            stream.appendAndAwaitAck("until the lead is handed back");
            cluster.runFor(ofSeconds(1));
        }

        assertThat(stream.inspectOn("a").leading()).isTrue();
        assertThat(stream.readAll().subList(0, whole.size())).isEqualTo(whole);
        assertThat(cluster.counters().get("history_mended_total")).isPositive();

        // The others could have answered that read. With them gone, only a copy that is whole again can.
        stream.moveAndAwaitSettled("a");
        assertThat(stream.readAll().subList(0, whole.size())).isEqualTo(whole);
    }

    /** neon 12778. */
    @Test
    void logsAreRankedByTheirLastEntryAndNotByTheirPromiseOrLength() {
        growAndRest();
        cluster.isolate("a");
        var client = cluster.client().endpoint();
        for (int i = 0; i < 5; i++) {
            var _ = stream.send(stream.prepare(1, "never committed", "but long"));
        }
        cluster.runFor(ofMillis(20));
        cluster.cut(a.endpoint(), client);
        // Kept from the others, those five stay in the old leader's log alone, or lose the race for position 1.
        var winner = stream.send(stream.prepare(1, "committed"));
        cluster.await(winner);
        cluster.runFor(ofSeconds(5));
        List<String> committed = stream.readAll();

        SimNode leader = stream.inspectOn("b").leading() ? b : c;
        leader.pause();
        cluster.network().heal();

        assertThat(stream.readAll()).isEqualTo(committed);
        cluster.healAndVerify();
    }

    /** neon 12778. */
    @Test
    void aFailedCandidateIsNoBetterForItsHigherPromise() {
        growAndRest();
        cluster.isolate("c");
        stream.appendAndAwaitAck("on a and b");
        a.crash();
        cluster.network().heal();
        cluster.runFor(ofSeconds(2));
        List.of(b, c).forEach(node -> node.loseLinkTo(a));
        boolean[] preVoteWon = {false};
        cluster.onSentTo((_, message) -> preVoteWon[0] |= message.body() instanceof StreamMessage.PreVoteResponse);
        c.door().readLast(stream, true);
        cluster.runUntil(() -> preVoteWon[0]);
        cluster.isolate("c");
        cluster.runFor(ofSeconds(2));
        assertThat(c.stats().get("elections_failed_total")).isPositive();

        cluster.network().heal();
        cluster.runFor(ofSeconds(2));
        c.door().readLast(stream, true);
        cluster.runFor(ofSeconds(1));

        assertThat(stream.readAll()).containsExactly("on all", "on a and b");
        cluster.healAndVerify();
    }

    /** neon 12482. */
    @Test
    void aLateOrderToDropDoesNotMeetTheNewCopy() {
        growAndRest();
        cluster.registry().endpoint().to(c.endpoint()).setWeather(new Weather(0, 1, 0, ofSeconds(20)));
        a.endpoint().to(c.endpoint()).setWeather(new Weather(0, 1, 0, ofSeconds(20)));
        stream.moveAndAwaitSettled("a", "b", "d");
        cluster.runUntil(() -> stream.inspectOn("c").end() == 0);

        stream.moveAndAwaitSettled("c");
        cluster.runFor(ofSeconds(25));

        assertThat(stream.readAll()).containsExactly("on all");
    }

    /** neon 12528. */
    @Test
    void aCrashRightAfterTheLastCompareAndSetSkipsNoCleaningUp() {
        stream.appendAndAwaitAck("first");
        new Move(cluster, stream, "b", "c", "d").runTo(Move.Step.SETTLE);

        cluster.nodes().forEach(SimNode::crash);
        cluster.heal();
        cluster.runUntil(a::isServing);

        cluster.runUntil(() -> stream.inspectOn("a").end() == 0);
    }

    /** neon 12028 and towns 3947. */
    @Test
    void aDrainTakesStreamsThatWereNeverWritten() {
        cluster.registry().administer(new AdminRequest.Drain(new UUID(1, 1), "a", 0));

        cluster.runUntil(() -> !stream.record().lists(a.id()));

        assertThat(stream.readAll()).isEmpty();
        cluster.healAndVerify();
    }

    /** Kafka KIP-903. */
    @Test
    void aPromotionInFlightDoesNotApplyToANodeThatHasRestarted() {
        stream.appendAndAwaitAck("first");
        var move = new Move(cluster, stream, "b");
        move.runTo(Move.Step.JOINT);
        Wire toRegistry = a.endpoint().to(cluster.registry().endpoint());
        Backup beforeTheMark = b.backUp();
        toRegistry.cut(Wire.Cut.HOLDS);
        cluster.cut(b.endpoint(), cluster.registry().endpoint());
        stream.appendAndAwaitAck("second");

        a.pause();
        b.restore(beforeTheMark);
        b.endpoint().to(cluster.registry().endpoint()).mend();
        cluster.registry().endpoint().to(b.endpoint()).mend();
        b.start();
        cluster.runUntil(b::isServing);
        toRegistry.mend();
        move.runTo(Move.Step.PROMOTE);
        cluster.runFor(ofMillis(100));

        b.door().readLast(stream, true);
        cluster.runFor(ofMillis(100));

        assertThat(stream.quorum()).containsExactly("a");
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("first", "second");
    }

    /** Kafka KIP-101. */
    @Test
    void aRestartedFollowerKeepsWhatItDidNotKnowToBeCommitted() {
        growAndRest();
        cluster.isolate("c");
        stream.appendAndAwaitAck("on a and b");

        b.crash();
        a.wipeDisk();
        cluster.healAndVerify();

        assertThat(stream.readAll()).startsWith("on all", "on a and b");
    }

    /** KAFKA-14704. */
    @Test
    void aFollowerTakesNoCommitPointForEntriesThatItHasYetToCut() {
        growAndRest();
        a.door().appendUntilWritten(stream, stream.prepare(1, "never committed"), false);
        cluster.isolate("a");
        cluster.runUntil(() -> stream.inspectOn("a").end() == 2);
        cluster.cut(a.endpoint(), cluster.client().endpoint());
        stream.appendAndAwaitAck("committed");
        Traffic.fill(stream, 500);
        cluster.runFor(ofSeconds(30));

        // While the leader waits for its disk to yield the missing entries, each read sends a bare commit point.
        List.of(b, c).forEach(node -> node.disk().slowTo(ofMillis(100)));
        cluster.network().heal();
        for (int reads = 0; reads < 100; reads++) {
            List.of(b, c).forEach(node -> node.door().readLast(stream, false));
            cluster.runFor(ofMillis(10));
        }
        cluster.healAndVerify();
        stream.moveAndAwaitSettled("a");

        assertThat(stream.readAll()).startsWith("on all", "committed");
    }

    /** Kafka KIP-73. */
    @Test
    void aCapBelowTheWriteRateStillEndsTheCopy() {
        Traffic.fill(stream, 64);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 2).withCap(20_000));

        for (int i = 0; i < 600 && !cluster.wave(wave).hasEnded(); i++) {
            stream.appendAndAwaitAck("x".repeat(4_000));
            cluster.runFor(ofMillis(50));
        }

        assertThat(cluster.wave(wave).state()).isEqualTo(WaveStatus.State.DONE);
    }

    /** Kafka KIP-73. */
    @Test
    void theCapOfAWaveDoesNotSlowARepair() {
        stream.moveAndAwaitSettled("a", "b", "c");
        Traffic.fill(stream, 1_000);
        var slow = cluster.createStreamOn("a");
        Traffic.fill(slow, 2_000);
        cluster.startWave(WaveSpec.of(Selection.ofRange(slow.name(), StreamName.of(slow + "!")), 3)
                .withOnto(List.of("a", "b", "d"))
                .withCap(1_000));
        cluster.runUntil(slow::isMoving);

        c.crash();
        c.retire();

        cluster.runUntil(() -> stream.isSettledOn("a", "b", "d"));
        assertThat(slow.isMoving()).isTrue();
    }

    /** bookkeeper 4462 and BOOKKEEPER-815. */
    @Test
    void aFenceOutlivesTheDataAndTheCacheThatHeldIt() {
        growAndRest();
        cluster.isolate("a");
        cluster.cut(a.endpoint(), cluster.registry().endpoint());
        a.pause();
        stream.moveAndAwaitSettled("d");
        stream.appendAndAwaitAck("new");
        cluster.runUntil(
                () -> stream.inspectOn("b").end() == 0 && stream.inspectOn("c").end() == 0);
        List.of(b, c).forEach(SimNode::stop);
        cluster.runUntil(() -> !b.isRunning() && !c.isRunning());
        List.of(b, c).forEach(SimNode::start);
        cluster.runUntil(() -> b.isServing() && c.isServing());

        // The old leader finds its old quorum, with no data and no memory, and nobody who knows better.
        cluster.network().heal();
        cluster.registry().stop();
        cluster.node("d").pause();
        a.resume();
        var write = new CompletableFuture<SimClient.Outcome>();
        cluster.addClient().append(stream, stream.prepare(1, "rival"), write::complete);
        var direct = a.door().append(stream, stream.prepare(Request.ANY_POSITION, "rival"), false);

        assertThat(cluster.await(direct)).isNotInstanceOf(Response.Appended.class);
        assertThat(cluster.await(write)).isNotEqualTo(SimClient.Outcome.STORED);
        cluster.healAndVerify();
    }

    /** etcd 14370. */
    @Test
    void factorOneAcknowledgesNothingBeforeItsFlush() {
        stream.appendAndAwaitAck("first");
        a.disk().stall();

        var unflushed = stream.append("second");
        cluster.runFor(ofSeconds(5));

        assertThat(unflushed.getNow(SimClient.Outcome.UNKNOWN)).isNotEqualTo(SimClient.Outcome.STORED);
        a.crash();
        cluster.healAndVerify();
    }

    /** towns 3044, 3050 and 3342. */
    @Test
    void aLongCopyOutlastsAnyTimeoutAndIsRetriedWhenItFails() {
        Traffic.fill(stream, 4_000);
        long wave = cluster.startWave(
                WaveSpec.of(Selection.EVERYTHING, 1).withOnto(List.of("b")).withCap(150_000));
        cluster.runUntil(stream::isMoving);
        cluster.runFor(ofSeconds(10));
        assertThat(stream.inspectOn("b").end()).isBetween(1L, 3_000L);

        b.crash();
        cluster.runFor(ofSeconds(10));
        b.start();

        cluster.runUntil(() -> stream.isSettledOn("b"));
        assertThat(cluster.wave(wave).upgraded()).isEqualTo(1);
    }

    /** towns 4572. */
    @Test
    void aMissedWordFromTheRegistryFreezesNothing() {
        stream.appendAndAwaitAck("first");
        Wire replies = cluster.registry().endpoint().to(a.endpoint());
        cluster.registry().onChange((_, _) -> {
            replies.cut(Wire.Cut.DROPS);
            cluster.world().after(ofMillis(100), replies::mend);
        });

        stream.moveAndAwaitSettled("b", "c", "d");

        stream.appendAndAwaitAck("second");
        cluster.healAndVerify();
    }

    /** tidb 34906 and cockroach 140476. */
    @Test
    void aDeadNodeCostsOneTimeoutAndWakesOnlyTheStreamsThatAreAskedFor() {
        List<SimStream> streams = IntStream.range(0, 60)
                .mapToObj(_ -> cluster.createStreamOn("a"))
                .toList();
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        cluster.runFor(ofSeconds(5));
        Set<StreamName> woken = new HashSet<>();
        cluster.onSentTo((_, message) -> woken.add(message.stream()));

        a.crash();
        long began = cluster.world().nowNanos();
        streams.subList(0, 30).forEach(each -> each.appendAndAwaitAck("one after another"));

        assertThat(Duration.ofNanos(cluster.world().nowNanos() - began)).isLessThan(ofSeconds(5));
        assertThat(woken).hasSize(30);
    }

    /** redpanda 9503. */
    @Test
    void aStreamThatIsSyncingIsNotCalledDegraded() {
        new Move(cluster, stream, "a", "b", "c").runTo(Move.Step.PLAN);

        ClusterStatus status = cluster.registry().status();

        assertThat(status.syncing()).isEqualTo(1);
        assertThat(status.degraded()).isZero();
    }

    private void growAndRest() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("on all");
        cluster.runFor(ofSeconds(2));
    }
}
