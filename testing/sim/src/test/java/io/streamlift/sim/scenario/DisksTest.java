package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** P5: disks that come back empty, old or damaged. */
class DisksTest {
    private static final long SEED = 4;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void anEmptyDiskDoesNotMakeAMajorityWithAReplicaThatIsBehind() {
        growToAll();
        cluster.isolate("c");
        stream.appendAndAwaitAck("only on a and b");
        int oldId = b.id();

        a.crash();
        b.wipeDisk();
        cluster.network().heal();
        b.start();
        cluster.runUntil(b::isServing);

        assertThat(b.id()).isNotEqualTo(oldId);
        assertThat(stream.tryReadAll()).isEmpty();
        cluster.healAndVerify();
        assertThat(stream.isSettledOn("a", "b", "c")).isTrue();
        assertThat(stream.readAll()).contains("only on a and b");
    }

    @Test
    void aMajorityThatStartsOnUnmountedVolumesLosesNothing() {
        growToAll();
        a.crash();
        stream.appendAndAwaitAck("only on b and c");
        cluster.runFor(ofSeconds(6));

        startUnmountedAndThenMount(b, c);

        assertThat(stream.readAll()).contains("only on b and c");
    }

    /** For five seconds the registry still takes each of them to be up and proven. */
    @Test
    void aMajorityThatFailsTogetherDoesNotVouchForEachOthersRetirement() {
        growToAll();
        cluster.runFor(ofSeconds(3));

        startUnmountedAndThenMount(b, c);
    }

    @Test
    void anOnlyCopySurvivesAStartOnAnUnmountedVolume() {
        stream.appendAndAwaitAck("the only copy");

        startUnmountedAndThenMount(a);

        assertThat(stream.readAll()).contains("the only copy");
    }

    /** The checks allow no id to be retired, since no disk is harmed. */
    private void startUnmountedAndThenMount(SimNode... nodes) {
        List<Runnable> mounts = Stream.of(nodes).map(SimNode::unmount).toList();
        Stream.of(nodes).forEach(SimNode::start);
        cluster.runFor(ofSeconds(10));
        assertThat(nodes).noneMatch(SimNode::isServing);
        mounts.forEach(Runnable::run);
        cluster.healAndVerify();
    }

    @Test
    void anOldDiskIsRetiredAndItsMachineJoinsAsANewNode() {
        growToAll();
        Backup backup = b.backUp();
        stream.appendAndAwaitAck("later");
        cluster.runFor(ofSeconds(3));
        int oldId = b.id();

        b.restore(backup);
        cluster.healAndVerify();

        assertThat(cluster.registry().view().isRetired(oldId)).isTrue();
        assertThat(stream.isSettledOn("a", "b", "c")).isTrue();
    }

    @Test
    void aRollbackThatTheRegistryCannotSeeStillCastsNoVote() {
        growToAll();
        cluster.isolate("c");
        cluster.cut(b.endpoint(), cluster.registry().endpoint());
        Backup backup = b.backUp();
        stream.appendAndAwaitAck("only on a and b");
        int oldId = b.id();

        a.crash();
        b.restore(backup);
        cluster.network().heal();
        b.start();
        cluster.runUntil(b::isServing);

        assertThat(b.id()).isEqualTo(oldId);
        assertThat(stream.tryReadAll()).isEmpty();
        assertThat(stream.inspectOn("b").waitsFor().contains(a.id())).isTrue();
        cluster.healAndVerify();
        assertThat(stream.readAll()).contains("only on a and b");
    }

    @Test
    void aReplicaThatComparesBadlyStaysUnprovenAfterItsWitnessHasGone() {
        growToAll();
        cluster.cut(a.endpoint(), c.endpoint());
        cluster.cut(b.endpoint(), cluster.registry().endpoint());
        Backup backup = b.backUp();
        stream.appendAndAwaitAck("only on a and b");
        b.restore(backup);
        b.endpoint().to(cluster.registry().endpoint()).mend();
        cluster.registry().endpoint().to(b.endpoint()).mend();
        b.start();
        cluster.runUntil(() -> b.stats().getOrDefault("peers_compared_total", 0L) == 2);

        a.crash();

        assertThat(stream.tryReadAll()).isEmpty();
        cluster.healAndVerify();
    }

    @Test
    void theOnlyCopyOnAnEmptyDiskIsLostRatherThanEmpty() {
        stream.appendAndAwaitAck("first");

        a.wipeDisk();
        cluster.healAndVerify();

        assertThat(cluster.await(stream.append("second"))).isEqualTo(SimClient.Outcome.LOST);
        assertThat(stream.tryReadAll()).isEmpty();
    }

    @Test
    void theOnlyCopyOnAnOldDiskIsLostRatherThanShorter() {
        stream.appendAndAwaitAck("first");
        Backup backup = a.backUp();
        stream.appendAndAwaitAck("second");
        cluster.runFor(ofSeconds(3));

        a.restore(backup);
        cluster.healAndVerify();

        assertThat(stream.isLost()).isTrue();
        assertThat(stream.tryReadAll()).isEmpty();
    }

    @Test
    void aNodeThatCrashesWhileAPeerHasLongBeenDownDoesNotWaitForIt() {
        growToAll();
        c.crash();
        stream.appendAndAwaitAck("without c");
        cluster.runFor(ofSeconds(90));

        b.crash();
        cluster.runFor(ofMillis(100));
        b.start();
        cluster.runUntil(b::isServing);

        stream.appendAndAwaitAck("still without c");
        cluster.healAndVerify();
    }

    @Test
    void aCleanStopNeedsNoProofAfterwards() {
        growToAll();
        b.stop();
        cluster.runUntil(() -> !b.isRunning());
        stream.appendAndAwaitAck("without b");

        a.crash();
        b.start();

        stream.appendAndAwaitAck("without a");
        assertThat(stream.readAll()).endsWith("without b", "without a");
    }

    @Test
    void retiringADeadMemberEndsTheWaitForIt() {
        growToAll();
        a.crash();
        b.crash();
        b.start();
        cluster.runUntil(b::isServing);
        assertThat(stream.tryReadAll()).isEmpty();

        a.retire();

        stream.appendAndAwaitAck("on b and c");
        cluster.healAndVerify();
    }

    @Test
    void aDiskThatWasRetiredByForceStillGivesBackWhatOnlyItHolds() {
        growToAll();
        cluster.isolate("c");
        cluster.cut(b.endpoint(), cluster.registry().endpoint());
        Backup backup = b.backUp();
        stream.appendAndAwaitAck("only on a and b");
        a.crash();
        b.restore(backup);
        cluster.network().heal();
        b.start();
        cluster.runFor(ofSeconds(7));

        a.retireKeepingDisk();

        cluster.runFor(ofSeconds(3));
        assertThat(cluster.await(stream.append("a rival"))).isEqualTo(SimClient.Outcome.REFUSED);
        cluster.healAndVerify();
        stream.salvageOnto("a", requireNonNull(stream.oldDisks().getLast().copyOf(stream, 1)));
        assertThat(stream.readAll()).endsWith("only on a and b");
        cluster.healAndVerify();
    }

    @Test
    void aCopyWithUnseenDamageIsMendedBeforeTheOthersAreDropped() {
        growToAll();
        Traffic.fill(stream, 500);
        cluster.runFor(ofSeconds(60));
        var whole = stream.readAll();
        for (int flips = 0; flips < 5; flips++) {
            a.rotHistory();
        }

        stream.moveAndAwaitSettled("a");

        assertThat(stream.readAll()).isEqualTo(whole);
        cluster.healAndVerify();
    }

    @Test
    void damageToTheOnlyCopySaysLostRatherThanSkipping() {
        Traffic.fill(stream, 500);
        cluster.runFor(ofSeconds(60));

        for (int flips = 0; flips < 5; flips++) {
            a.rotHistory();
        }

        assertThat(stream.tryReadAll()).isEmpty();
        cluster.healAndVerify();
    }

    private void growToAll() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("on all");
        cluster.runFor(ofSeconds(2));
    }
}
