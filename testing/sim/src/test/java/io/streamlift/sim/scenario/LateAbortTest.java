package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/**
 * A stream is growing from a to a, b and c. Its owner asks for an abort, which the registry commits just before it stops.
 * Nobody hears of that, so appends go on under the joint ballot, each on three disks. Then a comes back on a disk that lacks them.
 */
class LateAbortTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void theOldDiskIsExposedAndTheEventsAreRecoveredFromACopyThatHasLeft() {
        rollBackPastAJointAppend("on three disks", false);
        cluster.runFor(ofSeconds(90));
        assertThat(stream.isLost()).isTrue();

        stream.recover(stream.planRecovery(List.of()), a);

        assertThat(stream.readAll()).containsExactly("before", "on three disks", "and one more");
    }

    @Test
    void aCopyThatHasLeftMendsNothingWithEventsThatTheOwnerForgot() {
        rollBackPastAJointAppend("old".repeat(10_000), true);
        cluster.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("new".repeat(10_000));
        cluster.runFor(ofSeconds(15));
        for (int flips = 0; flips < 10; flips++) {
            a.rotHistory();
        }
        cluster.runFor(ofSeconds(90));

        requireNoMendWithTheForgottenEvent();
    }

    @Test
    void norDoesItMendALaterOwner() {
        rollBackPastAJointAppend("old".repeat(10_000), true);
        SimNode d = cluster.addNode("d", Hardware.ordinary("zone", 1));
        d.start();
        cluster.runFor(ofSeconds(3));
        stream.appendAndAwaitAck("new".repeat(10_000));
        stream.moveAndAwaitSettled("d");
        cluster.runFor(ofSeconds(15));
        cluster.runUntil(d::hasHistoryToRot);
        for (int flips = 0; flips < 10; flips++) {
            d.rotHistory();
        }
        cluster.runFor(ofSeconds(90));

        requireNoMendWithTheForgottenEvent();
    }

    /** A read fails while damage that no true copy can mend is in its way. */
    private void requireNoMendWithTheForgottenEvent() {
        assertThat(stream.tryReadAll()).isIn(Optional.empty(), Optional.of(List.of("before", "new".repeat(10_000))));
        assertThat(cluster.counters().get("history_damaged_total")).isPositive();
    }

    private void rollBackPastAJointAppend(String text, boolean witnessesAreOld) {
        stream.appendAndAwaitAck("before");
        cluster.runFor(ofSeconds(3));
        AtomicBoolean asked = new AtomicBoolean();
        cluster.registry().onAsked(change -> asked.compareAndSet(false, change instanceof RecordChange.Abort));
        Move move = new Move(cluster, stream, "a", "b", "c");
        move.runTo(Move.Step.JOINT);
        cluster.node("c").disk().stall();
        cluster.runUntil(asked::get);
        cluster.nodes()
                .forEach(node ->
                        cluster.registry().endpoint().to(node.endpoint()).cut(Wire.Cut.DROPS));
        cluster.runUntil(() -> !stream.isMoving());
        cluster.registry().stop();
        cluster.node("c").disk().recover();
        cluster.runFor(ofSeconds(2));

        Backup old = a.backUp();
        List<SimNode> witnesses = List.of(cluster.node("b"), cluster.node("c"));
        List<Runnable> putBacks =
                witnesses.stream().map(SimNode::snapshotWhatItWitnessed).toList();
        stream.appendAndAwaitAck(text);
        stream.appendAndAwaitAck("and one more");
        cluster.runFor(ofSeconds(2));
        assertThat(List.of("a", "b", "c"))
                .allMatch(node -> stream.inspectOn(node).end() == 3);
        a.restore(old);
        if (witnessesAreOld) {
            putBacks.forEach(Runnable::run);
            witnesses.forEach(SimNode::start);
        }
        cluster.network().heal();
        cluster.registry().start();
        cluster.registry().administer(new AdminRequest.CancelWave(move.wave()));
        cluster.runFor(ofSeconds(3));
        a.start();
    }
}
