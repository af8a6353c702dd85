package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * At factor 5, one member can reach only the leader, so the others shun it. It and one follower confirm an append. Then the
 * leader and that follower come back on disks from just before. Three of five disks are sound, and one has the event, so the
 * stream may wait but must not lose it. In the controls only the leader's disk is old.
 */
class ShunnedWitnessTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void anAcknowledgedEventSurvivesTwoOldDisksOfFive(long seed, boolean twoAreOld) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c", "d", "e");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c", "d", "e");
        stream.appendAndAwaitAck("before");
        List<SimNode> quorum = stream.quorum().stream().map(cluster::node).toList();
        SimNode leader = quorum.get(0);
        SimNode follower = quorum.get(1);
        SimNode witness = quorum.get(2);
        List<SimNode> behind = quorum.subList(3, 5);

        cluster.cut(witness.endpoint(), cluster.registry().endpoint());
        cluster.cut(witness.endpoint(), follower.endpoint());
        behind.forEach(node -> cluster.cut(witness.endpoint(), node.endpoint()));
        cluster.runFor(ofSeconds(20));
        stream.appendAndAwaitAck("during");
        cluster.runFor(ofSeconds(1));
        assertThat(stream.inspectOn(leader.name()).leading()).isTrue();

        behind.forEach(node -> cluster.cut(leader.endpoint(), node.endpoint()));
        // The registry hears no heartbeat between the copies and the append.
        List<Wire> heartbeats = List.of(
                leader.endpoint().to(cluster.registry().endpoint()),
                follower.endpoint().to(cluster.registry().endpoint()));
        heartbeats.forEach(wire -> wire.cut(Wire.Cut.DROPS));
        Backup leadersDisk = leader.backUp();
        Backup followersDisk = follower.backUp();
        stream.appendAndAwaitAck("acknowledged");
        assertThat(stream.inspectOn(witness.name()).end()).isEqualTo(3);
        leader.restore(leadersDisk);
        if (twoAreOld) {
            follower.restore(followersDisk);
        } else {
            follower.crash();
        }

        witness.pause();
        cluster.network().heal();
        leader.start();
        follower.start();
        cluster.runFor(ofSeconds(5));
        var _ = stream.append("after");
        cluster.runFor(ofSeconds(10));
        witness.resume();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.readAll()).startsWith("before", "during", "acknowledged");
    }
}
