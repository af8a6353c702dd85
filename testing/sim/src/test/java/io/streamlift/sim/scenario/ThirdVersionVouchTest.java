package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** In a cluster that is not yet finalized, a vouch still proves replicas. Five events are on b and c alone. After a power cut the operator vouches for a and b, and then c returns. */
class ThirdVersionVouchTest {
    private final SimulatedCluster cluster = notYetFinalized();
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("b");
    private Consumer<String> store = stream::appendAndAwaitAck;

    @Test
    void aPeerThatKnowsTheVouchToBeFalseStopsTheOldDiskAndKeepsItsCopy() {
        vouchAndReturn(true, ofSeconds(6));
        requireBothCopiesKeptApart();

        b.retireKeepingDisk();
        cluster.runFor(ofSeconds(20));

        assertThat(List.of(a, c)).allMatch(SimNode::isServing);
        assertThat(cluster.registry().view().needsRecovery(stream.record())).isTrue();
        assertThat(c.canRead(stream, 5)).isTrue();
    }

    @Test
    void aTrueVouchAfterThatDoesNotJoinTheTwoHistories() {
        vouchAndReturn(true, ofSeconds(6));
        b.retireKeepingDisk();
        cluster.runFor(ofSeconds(20));

        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.registry().view().needsRecovery(stream.record())).isTrue();
        assertThat(List.of(a, c)).allMatch(SimNode::isServing);
        assertThat(c.canRead(stream, 5)).isTrue();
    }

    @Test
    void itStartsAtOnceIfNoStreamHadAMajorityWithoutIt() {
        cutThePower(true, ofSeconds(6));
        b.start();
        cluster.runFor(ofSeconds(10));
        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(3));

        c.start();
        cluster.runFor(ofSeconds(10));
        a.start();
        cluster.runFor(ofSeconds(10));
        c.killProcess();
        c.start();
        cluster.runFor(ofSeconds(10));

        assertThat(c.isServing()).isTrue();
        assertThat(b.isServing()).isFalse();
        assertThat(c.canRead(stream, 5)).isTrue();
    }

    @Test
    void soDoesASecondPeerThatKnowsIt() {
        b.useDefaultOptions();
        stream.moveAndAwaitSettled("b", "c", "a");
        cluster.runFor(ofSeconds(3));
        cluster.registry().stop();
        Backup old = b.backUp();
        stream.appendAndAwaitAck("on all three");
        cluster.runFor(ofSeconds(6));
        cluster.nodes().forEach(SimNode::crash);
        b.restore(old);
        cluster.registry().start();
        startInTurn(b);
        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(3));

        startInTurn(a, c);

        assertThat(b.isServing()).isFalse();
        assertThat(List.of(a, c)).allMatch(SimNode::isServing);
    }

    @Test
    void itIsKeptApartThoughTheOldDiskHasRestartedSinceItsPartnerStopped() {
        vouchAndElect(true, ofSeconds(6));
        List.of(a, b).forEach(SimNode::stop);
        cluster.runFor(ofSeconds(5));
        startInTurn(b, c, a);

        requireBothCopiesKeptApart();
    }

    @Test
    void orThoughThatPartnerNeededNoVouchAndHasRestartedSinceTheOldDiskStopped() {
        cutThePower(true, ofSeconds(6), this::stopACleanly);
        vouchAndElect();
        List.of(a, b).forEach(SimNode::stop);
        cluster.runFor(ofSeconds(5));
        startInTurn(a, c);

        requireBothCopiesKeptApart();
    }

    @Test
    void orThoughTheOldDiskHasBeenVouchedForAgain() {
        vouchAndElect(true, ofSeconds(6));
        cutThePowerAndVouchAgain();
        startInTurn(c);

        requireBothCopiesKeptApart();
    }

    @Test
    void orThoughRepairHasReplacedIt() {
        vouchFalselyAndRepair();
        startInTurn(c);
        cluster.runFor(ofSeconds(90));

        requireBothCopiesKeptApart();
    }

    /** As under a supervisor. The old disk is set aside, and its machine asks to join as a new node. */
    @Test
    void onlyForceRetiresTheOldDiskWhileThatKeepsThePeerOut() {
        vouchFalselyAndRepair();
        startInTurn(c, b, c);
        cluster.runFor(ofSeconds(90));
        requireBothCopiesKeptApart();
        assertThat(b.askToRetire(false)).isInstanceOf(RegistryReply.Rejected.class);

        b.retireKeepingDisk();
        cluster.runFor(ofSeconds(20));

        assertThat(c.isServing()).isTrue();
    }

    @Test
    void afterATrueVouchAndARepairItFreesItsCopy() {
        vouchAndElect(false, ofSeconds(6));
        replaceCByRepair();
        startInTurn(c);
        cluster.runFor(ofSeconds(90));

        assertThat(cluster.registry().toDrop(c.id())).isEmpty();
        cluster.healAndVerify();
    }

    @Test
    void afterTwoTrueVouchesItRejoins() {
        vouchAndElect(false, ofSeconds(6));
        cutThePowerAndVouchAgain();
        startInTurn(c);

        assertThat(cluster.nodes()).allMatch(SimNode::isServing);
        cluster.healAndVerify();
    }

    @Test
    void afterATrueVouchItRejoins() {
        vouchAndReturn(false, ofSeconds(6));

        assertThat(c.isServing()).isTrue();
        cluster.healAndVerify();
    }

    private void requireBothCopiesKeptApart() {
        assertThat(c.isServing()).as("c serves").isFalse();
        assertThat(c.canRead(stream, 5)).isTrue();
        assertThat(b.isServing()).as("b serves").isFalse();
        assertThat(a.isServing()).as("a serves").isTrue();
    }

    private void cutThePower(boolean onAnOldCopy, Duration untilThePowerCut) {
        cutThePower(onAnOldCopy, untilThePowerCut, () -> {});
    }

    private void cutThePower(boolean onAnOldCopy, Duration untilThePowerCut, Runnable beforeTheRegistryStops) {
        b.useDefaultOptions();
        stream.moveAndAwaitSettled("b", "c", "a");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        beforeTheRegistryStops.run();
        cluster.registry().stop();
        a.crash();
        Backup old = b.backUp();
        for (int event = 1; event <= 5; event++) {
            store.accept("event " + event);
        }
        cluster.runFor(untilThePowerCut);
        cluster.nodes().forEach(SimNode::crash);
        if (onAnOldCopy) {
            b.restore(old);
        }
        cluster.registry().start();
    }

    /** The five events bypass the recorded history, whose check would rightly fail the repair for going on without them. */
    private void vouchFalselyAndRepair() {
        store = text -> {
            byte[] data = text.getBytes(StandardCharsets.UTF_8);
            var events = EventBlock.of(List.of(new Event(UUID.nameUUIDFromBytes(data), "", new byte[0], data, false)));
            var answer = new CompletableFuture<Response>();
            b.door()
                    .connect(answer::complete)
                    .accept(List.of(new Request.Append(1, stream.name(), 0, true, Request.ANY_POSITION, events)));
            assertThat(cluster.await(answer)).isInstanceOf(Response.Appended.class);
        };
        vouchAndElect(true, ofSeconds(6));
        replaceCByRepair();
    }

    private void replaceCByRepair() {
        startInTurn(cluster.addNode("d", Hardware.ordinary("zone", 1)));
        cluster.registry().administer(new AdminRequest.SetGracePeriod(15_000));
        cluster.runUntil(() -> !stream.record().lists(c.id()));
    }

    private void stopACleanly() {
        a.stop();
        cluster.runUntil(() -> !a.isRunning());
    }

    private void cutThePowerAndVouchAgain() {
        cluster.runFor(ofSeconds(5));
        List.of(a, b).forEach(SimNode::crash);
        startInTurn(b);
        var _ = cluster.vouching().vouch();
        startInTurn(a);
    }

    private void startInTurn(SimNode... nodes) {
        for (SimNode node : nodes) {
            node.start();
            cluster.runFor(ofSeconds(10));
        }
    }

    private void vouchAndReturn(boolean onAnOldCopy, Duration untilThePowerCut) {
        vouchAndElect(onAnOldCopy, untilThePowerCut);

        c.start();
        cluster.runFor(ofSeconds(20));
    }

    private void vouchAndElect(boolean onAnOldCopy, Duration untilThePowerCut) {
        cutThePower(onAnOldCopy, untilThePowerCut);
        vouchAndElect();
    }

    private void vouchAndElect() {
        List.of(a, b).forEach(SimNode::start);
        cluster.runFor(ofSeconds(10));
        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(3));
        // It elects a leader. Its answer is not checked, since a false vouch makes that wrong.
        b.door().connect(_ -> {}).accept(List.of(new Request.Read(1, stream.name(), 0, true, 0, 100, false)));
        cluster.runFor(ofSeconds(3));
    }

    private static SimulatedCluster notYetFinalized() {
        var old = SimulatedCluster.of(1);
        old.registry().foundAtVersion(ClusterVersion.THIRD);
        List.of("a", "b", "c").forEach(name -> old.addNode(name, Hardware.ordinary(name, 1)));
        old.startAll();
        return old;
    }
}
