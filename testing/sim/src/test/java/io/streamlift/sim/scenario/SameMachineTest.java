package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that restarts on a machine that did not reboot has its disk proven by that machine. */
class SameMachineTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");

    SameMachineTest() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
    }

    @Test
    void itsStreamsGoOnBesideAPeerThatHasJustDied() {
        c.crash();
        cluster.runFor(ofSeconds(1));
        b.killProcess();
        start(b);

        assertThat(cluster.await(stream.append("second"))).isEqualTo(SimClient.Outcome.STORED);
        cluster.healAndVerify();
    }

    @Test
    void aSoleOwnerGoesOnBesideASyncNodeThatHasJustDied() {
        SimStream growing = cluster.createStreamOn("a");
        growing.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        new Move(cluster, growing, "a", "b", "c").runTo(Move.Step.SYNC);
        c.crash();
        a.killProcess();
        start(a);

        assertThat(cluster.await(growing.append("second"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void aCleanStopThatTheRegistryDidNotHearOfIsNoWorseThanAKill() {
        cluster.registry().stop();
        cluster.nodes().forEach(SimNode::stop);
        cluster.runUntil(() -> cluster.nodes().stream().noneMatch(SimNode::isRunning));

        cluster.registry().start();
        start(a);
        start(b);

        assertThat(cluster.await(stream.append("second"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStartThatIsKilledBeforeItHearsOfItsBootIsNoReboot(boolean afterACleanStop) {
        c.crash();
        if (afterACleanStop) {
            b.stop();
        } else {
            b.killProcess();
        }
        cluster.runFor(ofSeconds(3));
        cluster.registry().endpoint().to(b.endpoint()).cut(Wire.Cut.DROPS);
        b.start();
        cluster.runFor(ofSeconds(1));
        b.killProcess();
        cluster.network().heal();

        start(b);

        assertThat(cluster.await(stream.append("second"))).isEqualTo(SimClient.Outcome.STORED);
    }

    @Test
    void anOldDiskOnThatMachineStillWaits() {
        cluster.registry().stop();
        Backup old = b.backUp();
        a.pause();
        stream.appendAndAwaitAck("on b and c");
        c.crash();
        b.restoreWithoutReboot(old);
        cluster.registry().start();
        a.resume();
        start(b);

        assertThat(cluster.await(stream.append("too soon"))).isNotEqualTo(SimClient.Outcome.STORED);
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("first", "on b and c");
    }

    @Test
    void aComparisonThatWasUnfinishedIsBegunAgain() {
        c.crash();
        b.crash();
        start(b);
        cluster.runFor(ofSeconds(2));
        b.killProcess();
        start(b);

        assertThat(stream.inspectOn("b").waitsFor().contains(c.id())).isTrue();
    }

    /** The leader may have lost an entry that c once had, and that reached b only after c had asked it. */
    @Test
    void aNodeThatARebootedPeerHasYetToAskComparesForItself() {
        cluster.cut(a.endpoint(), c.endpoint());
        c.crash();
        start(c);
        cluster.runFor(ofSeconds(2));
        a.killProcess();
        start(a);
        cluster.runFor(ofSeconds(2));

        assertThat(a.stats().get("peers_compared_total")).isPositive();
    }

    private void start(SimNode node) {
        node.start();
        cluster.runUntil(node::isServing);
    }
}
