package io.streamlift.sim.swarm;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;

/**
 * A power cut while some members lag, and a true vouch that excludes others. A member that stayed crashes before those that lag have
 * caught up with it. The operator then vouches again and retires nodes by force, in any order, but accepts no loss of data. So a stream
 * may have to wait for a recovery, and must never serve without an acknowledged event.
 */
final class BrokenCatchUp {
    private final SimulatedCluster cluster;
    private final Load load;
    private final Dice dice;
    private boolean hasStruck;

    BrokenCatchUp(SimulatedCluster cluster, Load load, Dice dice) {
        this.cluster = cluster;
        this.load = load;
        this.dice = dice;
    }

    void play(int factor) {
        List<SimStream> streams = Vouches.replicateAll(cluster, factor, dice);
        if (streams.isEmpty()) {
            return;
        }
        SimStream stream = dice.pick(streams);
        List<SimNode> members = dice.some(stream.record().factor(), stream.quorum()).stream()
                .map(cluster::node)
                .toList();
        int minority = (members.size() - 1) / 2;
        SimNode holder = members.getFirst();
        List<SimNode> lagging = members.subList(1, 1 + minority);
        List<SimNode> absent = members.subList(members.size() - (dice.chance(0.7) ? minority : 1), members.size());
        cluster.world().note("seed", lagging + " will lag behind " + holder + " when " + absent + " are excluded");

        lagging.forEach(SimNode::crash);
        load.beginStorm();
        var _ = cluster.await(stream.append("on a bare majority"));
        cluster.nodes().forEach(SimNode::crash);
        load.endStorm();
        cluster.nodes().stream().filter(node -> !absent.contains(node)).forEach(SimNode::start);
        pause(Duration.ofSeconds(10));

        crashAtTheExclusion(stream, holder);
        var _ = cluster.vouching().vouch();
        var _ = stream.append("after the vouch");
        cluster.runFor(Duration.ofSeconds(5));
        for (int steps = dice.between(1, 6); steps > 0; steps--) {
            meddle(holder, lagging, absent);
            var _ = stream.append("meanwhile");
            pause(Duration.ofSeconds(10));
        }
        hasStruck = true;
        cluster.healAndVerify();
    }

    private void crashAtTheExclusion(SimStream stream, SimNode holder) {
        int factor = stream.record().factor();
        Duration delay = dice.spread(Duration.ofNanos(1_000), Duration.ofMillis(dice.chance(0.8) ? 2 : 2_000));
        cluster.registry().onChange((name, record) -> {
            if (!hasStruck && name.equals(stream.name()) && record.factor() < factor) {
                hasStruck = true;
                cluster.count("catch_ups_broken_off");
                cluster.world().after(delay, holder::crash);
            }
        });
    }

    private void meddle(SimNode holder, List<SimNode> lagging, List<SimNode> absent) {
        switch (dice.between(0, 8)) {
            case 0, 1 -> absent.forEach(this::retire);
            case 2, 3 -> retire(holder);
            case 4, 5, 6 -> {
                var _ = cluster.vouching().vouch();
            }
            case 7 -> {
                SimNode node = dice.pick(lagging);
                node.crash();
                node.start();
            }
            default -> (dice.chance(0.5) ? holder : dice.pick(absent)).start();
        }
    }

    private void retire(SimNode node) {
        if (!node.isRunning()) {
            node.retireKeepingDisk();
        }
    }

    private void pause(Duration longest) {
        cluster.runFor(dice.spread(Duration.ofMillis(500), longest));
    }
}
