package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.registry.rebuild.RebuildPlan;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimRebuild;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The last event is on c, d and e when the power fails. A true vouch excludes d and e, and c crashes before a and b have caught up with it.
 * At factor 3 the stream is on a, c and d.
 */
class CatchUpAfterExclusionTest {
    private static final String LAST = "on a bare majority";
    private static final String[] FIVE = {"a", "b", "c", "d", "e"};

    private final SimulatedCluster cluster = SimulatedCluster.of(1);
    private final SimNode a = addNode("a");
    private final SimNode b = addNode("b");
    private final SimNode c = addNode("c");
    private final SimNode d = addNode("d");
    private final SimNode e = addNode("e");

    @Test
    void theStreamWaitsForItsOnlyWholeMemberOnceTheExcludedAreRetired() {
        requireWaitingWithoutTheExcluded(breakOffTheCatchUp(FIVE));
    }

    @Test
    void soItDoesIfItExcludedThemBeforeTheClusterWasFinalized() {
        requireWaitingWithoutTheExcluded(breakOffTheCatchUpAndFinalize());
    }

    private void requireWaitingWithoutTheExcluded(SimStream stream) {
        d.retire();
        e.retire();
        vouch();

        assertThat(stream.tryReadAll()).isEmpty();
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("first", LAST);
    }

    /** The power fails again at once, so no directory has a trace of the former factor. */
    @Test
    void soItDoesOnceTheRegistryHasBeenRebuiltWithoutThem() {
        AtomicBoolean hasFailed = new AtomicBoolean();
        cluster.registry().onChange((_, record) -> {
            if (record.factor() == 3 && !hasFailed.getAndSet(true)) {
                cluster.world().after(ofMillis(100), () -> Stream.of(a, b).forEach(SimNode::crash));
            }
        });
        SimStream stream = breakOffTheCatchUp(FIVE);
        Stream.of(d, e).forEach(SimNode::wipeDisk);

        assertThat(rebuild().lost()).isZero();
        vouch();

        assertThat(stream.tryReadAll()).isEmpty();
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("first", LAST);
    }

    @Test
    void aRebuildWithoutThatMemberNamesTheStreamAndLeavesItToARecovery() {
        SimStream stream = breakOffTheCatchUp(FIVE);
        c.wipeDisk();

        assertThat(rebuild().firstLost()).containsExactly(stream.name());
        vouch();

        assertThat(stream.tryReadAll()).isEmpty();
        cluster.heal();
        cluster.runFor(ofSeconds(20));
        stream.recover(stream.planRecovery(List.of()), c);
        assertThat(stream.readAll()).startsWith("first", LAST);
    }

    @Test
    void noVouchStandsInForThatMemberAndARecoveryFindsTheExcludedCopies() {
        requireRecoveryWithoutTheWholeMember(breakOffTheCatchUp(FIVE));
    }

    @Test
    void norDoesOneIfTheExclusionCameBeforeTheClusterWasFinalized() {
        requireRecoveryWithoutTheWholeMember(breakOffTheCatchUpAndFinalize());
    }

    @Test
    void norIfAWaveHadTakenItsOwedFactorByThen() {
        cluster.registry().foundAtVersion(ClusterVersion.FOURTH);
        SimStream stream = breakOffTheCatchUp(FIVE);
        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runFor(ofSeconds(10));
        assertThat(cluster.registry().lastExclusionOf(stream).awaitsMark()).isFalse();

        cluster.registry().finalizeVersion();
        cluster.runFor(ofSeconds(3));

        requireRecoveryWithoutTheWholeMember(stream);
    }

    private void requireRecoveryWithoutTheWholeMember(SimStream stream) {
        assertThat(c.askToRetire(false))
                .isInstanceOfSatisfying(
                        RegistryReply.Rejected.class,
                        refusal -> assertThat(refusal.reason())
                                .contains("have yet to catch up")
                                .doesNotContain("cluster vouch"));

        c.retireKeepingDisk();
        vouch();

        assertThat(stream.tryReadAll()).isEmpty();
        assertThat(stream.needsRecovery()).isTrue();
        cluster.healAndVerify();
        stream.recover(stream.planRecovery(List.of()), c);
        assertThat(stream.readAll()).startsWith("first", LAST);
    }

    /** A salvage goes by the same notes. */
    @Test
    void theNodesDoNotNoteThatItsDirectoryCanBeDoneWithout() {
        breakOffTheCatchUp(FIVE);
        c.retireKeepingDisk();
        cluster.runFor(ofSeconds(10));

        c.wipeDisk();
        cluster.nodes().forEach(SimNode::crash);

        assertThat(new SimRebuild(cluster).plan(null, Set.of()).obstacles()).containsOnlyKeys(c.id());
    }

    @Test
    void onceTheOthersHaveCaughtUpTheyGoOnWithoutIt() {
        SimStream stream = breakOffTheCatchUp(FIVE);
        c.start();
        cluster.runFor(ofSeconds(10));
        assertThat(cluster.registry().lastExclusionOf(stream).awaitsMark()).isFalse();

        c.crash();
        cluster.runFor(ofSeconds(10));
        c.retireKeepingDisk();

        assertThat(stream.readAll()).startsWith("first", LAST);
        cluster.healAndVerify();
        assertThat(d.savedCopies().count()).isZero();
    }

    @Test
    void ifItsLossIsAcceptedTheExcludedSaveWhatTheStreamLacks() {
        SimStream stream = breakOffTheCatchUp(FIVE);
        stream.history().forgiveLossFrom(1);

        c.retire();
        cluster.runFor(ofSeconds(5));

        assertThat(stream.readAll()).containsExactly("first");
        requireSavedBy(d, stream);
    }

    @Test
    void soDoTheyIfARecoveryGoesOnWithTheMemberThatLagged() {
        SimStream stream = breakOffTheCatchUp("a", "c", "d");
        c.retire();
        cluster.runFor(ofSeconds(5));

        stream.salvageOnto("b");

        assertThat(stream.readAll()).containsExactly("first");
        requireSavedBy(d, stream);
    }

    /** Neither a nor b has restarted, and their heartbeats say nothing of the vote until it has been cast. */
    @Test
    void noMemberIsCalledProvenWhileItMayHaveVotedToExcludeOthers() {
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled(FIVE);
        cluster.runFor(ofSeconds(30));
        Stream.of(c, d, e).forEach(SimNode::crash);
        c.start();
        cluster.runFor(ofSeconds(10));
        assertThat(isCalledProven(b)).isTrue();
        List<Boolean> calledProven = new ArrayList<>();
        cluster.registry().onAsked(change -> {
            if (change instanceof RecordChange.Exclude || change instanceof RecordChange.MarkCommitted) {
                calledProven.add(isCalledProven(b));
            }
        });

        vouch();

        assertThat(calledProven).hasSizeGreaterThan(1).containsOnly(false);
        assertThat(isCalledProven(b)).isTrue();
    }

    @Test
    void aLostStreamKeepsNoneOfItsMembersFromBeingReady() {
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled(FIVE);
        b.crash();
        stream.appendAndAwaitAck("missed by b");
        Stream.of(c, d, e).forEach(SimNode::retire);

        cluster.healAndVerify();

        assertThat(stream.isLost()).isTrue();
        assertThat(cluster.registry().isReady(b)).isTrue();
    }

    private boolean isCalledProven(SimNode node) {
        return cluster.registry().status().nodes().get(node.id() - 1).proven();
    }

    private SimStream breakOffTheCatchUpAndFinalize() {
        cluster.registry().foundAtVersion(ClusterVersion.FOURTH);
        SimStream stream = breakOffTheCatchUp(FIVE);
        cluster.registry().finalizeVersion();
        return stream;
    }

    private SimStream breakOffTheCatchUp(String... members) {
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled(members);
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        Stream.of(a, b).forEach(SimNode::crash);
        stream.appendAndAwaitAck(LAST);
        cluster.nodes().forEach(SimNode::crash);
        Stream.of(a, b, c).forEach(SimNode::start);
        cluster.runFor(ofSeconds(10));
        int epoch = stream.record().epoch();
        cluster.registry().onChange((_, record) -> {
            if (record.epoch() == epoch + 1) {
                c.crash();
            }
        });
        vouch();
        assertThat(stream.quorum()).contains("a", "c").doesNotContain("d", "e");
        return stream;
    }

    private RebuildPlan rebuild() {
        cluster.nodes().forEach(SimNode::crash);
        RebuildPlan plan = requireNonNull(new SimRebuild(cluster).run(null));
        Stream.of(a, b).forEach(SimNode::start);
        cluster.runFor(ofSeconds(10));
        return plan;
    }

    private void vouch() {
        var _ = cluster.vouching().vouch();
        cluster.runFor(ofMinutes(1));
    }

    private void requireSavedBy(SimNode excluded, SimStream stream) {
        cluster.heal();
        cluster.runFor(ofMinutes(2));
        assertThat(cluster.registry().toDrop(excluded.id())).isEmpty();
        assertThat(excluded.savedCopies().of(stream.name())).anyMatch(event -> event.position() == 1);
    }

    private SimNode addNode(String name) {
        return cluster.addNode(name, Hardware.ordinary("zone", 1));
    }
}
