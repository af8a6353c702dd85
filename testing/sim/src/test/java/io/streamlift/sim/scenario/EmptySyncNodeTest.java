package io.streamlift.sim.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.recovery.Salvage;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sync node that has been sent nothing says nothing about its stream. */
class EmptySyncNodeTest {
    private static final int EVENTS = 50;

    @Test
    void aRecoveryDoesNotTakeItForACopy() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        var _ = stream.moveTo("a", "b", "c");
        cluster.runUntil(stream::isMoving);
        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.runFor(Duration.ofSeconds(10));

        var plan = stream.planRecovery(List.of());

        assertThat(plan.survivor()).isNotNull();
        assertThat(plan.isUnfinished()).isTrue();
        assertThat(plan.restsOnUnfinishedCopies(_ -> true)).isTrue();
    }

    @Test
    void norThatOfAMemberThatWasNeverSentTheStream() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        cluster.runFor(Duration.ofSeconds(2));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        cluster.isolate("c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        for (String lost : List.of("a", "b")) {
            cluster.node(lost).crash();
            cluster.node(lost).retire();
        }
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(stream.planRecovery(List.of()).restsOnUnfinishedCopies(_ -> false))
                .isTrue();
    }

    @Test
    void norThatOfAMemberWhoseDiskIsOldThoughItIsHalfTheQuorum() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = loseTheOnlyEventFromBWhileCDies(cluster, "b", "c");
        cluster.node("c").retire();
        cluster.runFor(Duration.ofSeconds(10));

        var plan = stream.planRecovery(List.of());

        assertThat(plan.keepsEvents()).isFalse();
        assertThat(plan.restsOnUnfinishedCopies(_ -> false)).isTrue();
    }

    @Test
    void norThoseOfAMajorityThatIsUnproven() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = loseTheOnlyEventFromBWhileCDies(cluster, "b", "c", "a");
        cluster.node("c").retireKeepingDisk();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(stream.needsRecovery() && !stream.isLost()).isTrue();

        var plan = stream.planRecovery(List.of());

        assertThat(plan.keepsEvents()).isFalse();
        assertThat(plan.restsOnUnfinishedCopies(_ -> false)).isTrue();
    }

    @Test
    void norThePartThatAnAbortedMoveHasLeft() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        cluster.registry().administer(new AdminRequest.CancelWave(copyPartOf(cluster, stream)));
        cluster.isolate("b");
        cluster.runUntil(() -> !stream.isMoving());
        assertThat(stream.quorum()).containsExactly("a");
        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.runFor(Duration.ofSeconds(10));

        var plan = stream.planRecovery(List.of());

        assertThat(plan.end()).isBetween(1L, EVENTS - 1L);
        assertThat(plan.restsOnUnfinishedCopies(_ -> false)).isTrue();
    }

    @Test
    void norThePartInTheDirectoryOfASyncNode() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        var _ = copyPartOf(cluster, stream);
        List.of("a", "b").forEach(node -> cluster.node(node).crash());
        List.of("a", "b").forEach(node -> cluster.node(node).retire());
        List.of("a", "b").forEach(node -> cluster.node(node).start());
        cluster.runFor(Duration.ofSeconds(10));

        var fromSyncNode = stream.planRecovery(List.of(setAsideBy(cluster.node("b"), stream)));
        var fromOwner = stream.planRecovery(List.of(setAsideBy(cluster.node("a"), stream)));

        assertThat(fromSyncNode.end()).isBetween(1L, EVENTS - 1L);
        assertThat(fromSyncNode.restsOnUnfinishedCopies(_ -> false)).isTrue();
        assertThat(fromOwner.restsOnUnfinishedCopies(_ -> false)).isFalse();
    }

    @Test
    void butTheCopyThatAFinishedMoveHasLeftIsOne() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        stream.moveAndAwaitSettled("b");
        cluster.node("b").crash();
        cluster.node("b").retire();
        cluster.runFor(Duration.ofSeconds(10));

        var plan = stream.planRecovery(List.of());

        assertThat(plan.end()).isEqualTo(1);
        assertThat(plan.restsOnUnfinishedCopies(_ -> false)).isFalse();
    }

    private static OldDisk.Copy setAsideBy(SimNode node, SimStream stream) {
        return requireNonNull(node.oldDisks().getLast().copyOf(stream, Salvage.PART_BYTES));
    }

    /** Returns the wave, which is too slow to have finished. */
    private static long copyPartOf(SimulatedCluster cluster, SimStream stream) {
        for (int i = 0; i < EVENTS; i++) {
            stream.appendAndAwaitAck("x".repeat(40_000));
        }
        long wave = cluster.startWave(
                WaveSpec.of(Selection.EVERYTHING, 2).withOnto(List.of("a", "b")).withCap(100_000));
        cluster.runUntil(() -> stream.isMoving() && stream.inspectOn("b").end() > 0);
        cluster.runFor(Duration.ofMillis(200));
        return wave;
    }

    private static SimStream loseTheOnlyEventFromBWhileCDies(SimulatedCluster cluster, String... quorum) {
        SimStream stream = cluster.createStreamOn("b");
        stream.moveAndAwaitSettled(quorum);
        cluster.runFor(Duration.ofSeconds(3));
        cluster.registry().stop();
        cluster.isolate("a");
        var old = cluster.node("b").backUp();
        stream.appendAndAwaitAck("only on c");
        cluster.node("c").crash();
        cluster.node("b").restore(old);
        cluster.network().heal();
        cluster.registry().start();
        cluster.node("b").start();
        cluster.runFor(Duration.ofSeconds(10));
        return stream;
    }
}
