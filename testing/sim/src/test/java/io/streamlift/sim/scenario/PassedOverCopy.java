package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;

/** A stream that is lost for the second time. Node c still has the shorter copy that the first recovery passed over. */
record PassedOverCopy(SimulatedCluster cluster, SimStream stream) {
    static PassedOverCopy create() {
        return create(false);
    }

    /** The first recovery began the stream again, so c's events are not the stream's any more. */
    static PassedOverCopy forAnEmptyOne() {
        return create(true);
    }

    private static PassedOverCopy create(boolean empty) {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimNode a = cluster.node("a");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("on all three");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        cluster.node("c").stop();
        stream.appendAndAwaitAck("on two");
        for (SimNode node : List.of(a, cluster.node("b"))) {
            node.crash();
            node.retire();
        }
        cluster.healAndVerify();
        if (empty) {
            stream.recover(RecoveryPlan.of(stream.record(), List.of()), a);
        } else {
            stream.salvageOnto("a", requireNonNull(stream.oldDisks().getFirst().copyOf(stream, 1)));
        }

        // Before c may free its copy.
        a.wipeDisk();
        a.retire();
        cluster.healAndVerify();
        return new PassedOverCopy(cluster, stream);
    }
}
