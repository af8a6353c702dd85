package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A machine that is put back is found out by whoever has heard more of it. */
@ExtendWith(ExpectedToFail.class)
class PutBackIssues {
    @Test
    void evenByAPeerThatIsNoWitnessAndCrashedJustAfterItHeardThat() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimNode a = cluster.node("a");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        int id = a.id();
        List<SimNode> peers = List.of(cluster.node("b"), cluster.node("c"));
        // A node attests nothing for a replicated stream, so the lost time leaves no trace in these files.
        List<Runnable> crashes =
                peers.stream().map(SimNode::snapshotWhatItWitnessed).toList();
        a.pause();
        cluster.isolate("a");
        a.putBackRunning(false, peers.toArray(SimNode[]::new));
        crashes.forEach(Runnable::run);
        peers.forEach(SimNode::start);
        cluster.runUntil(() -> peers.stream().allMatch(SimNode::isServing));

        cluster.network().heal();
        a.resume();
        cluster.runFor(ofSeconds(30));

        assertThat(a.isServing() && a.id() == id).as("it goes on under its id").isFalse();
    }
}
