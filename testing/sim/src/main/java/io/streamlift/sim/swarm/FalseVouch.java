package io.streamlift.sim.swarm;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;

/**
 * A power cut after which one node returns on an old disk, the peer that knows better stays away, and the operator vouches. Streams may
 * lose events, but none may join two histories, and the peer must save what they lost.
 */
final class FalseVouch {
    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Load load;
    private final Dice dice;

    FalseVouch(SimulatedCluster cluster, Mix mix, Load load, Dice dice) {
        this.cluster = cluster;
        this.mix = mix;
        this.load = load;
        this.dice = dice;
    }

    void play() {
        List<SimStream> streams = Vouches.replicateAll(cluster, dice.between(3, mix.maxFactor()), dice);
        if (streams.isEmpty()) {
            return;
        }
        List<String> members = dice.some(2, dice.pick(streams).quorum());
        SimNode old = cluster.node(members.get(0));
        SimNode absent = cluster.node(members.get(1));
        List<SimNode> others = cluster.nodes().stream()
                .filter(node -> !node.equals(old) && !node.equals(absent))
                .toList();
        cluster.world().note("seed", old + " will be vouched for on an old disk, while " + absent + " is away");

        load.beginStorm();
        pause(Duration.ofMillis(500));
        cluster.registry().stop();
        dice.some(dice.between(1, others.size()), others).forEach(SimNode::crash);
        pause(Duration.ofMillis(100));
        Backup backup = old.backUp();
        for (SimStream stream : dice.some(Math.min(streams.size(), 8), streams)) {
            var _ = stream.append("on two disks");
        }
        cluster.runFor(dice.spread(Duration.ofMillis(20), Duration.ofSeconds(4)));
        takeAway(absent);
        others.forEach(SimNode::crash);
        old.restore(backup);
        load.endStorm();

        cluster.registry().start();
        old.start();
        others.forEach(SimNode::start);
        cluster.runFor(dice.spread(Duration.ofSeconds(2), Duration.ofSeconds(10)));
        var _ = cluster.vouching().vouch();
        load.beginStorm();
        pause(Duration.ofSeconds(dice.chance(0.8) ? 5 : 80));
        cluster.heal();
        for (int crashes = dice.between(0, 2); crashes > 0; crashes--) {
            pause(Duration.ofSeconds(3));
            SimNode node = dice.chance(0.5) ? absent : dice.pick(cluster.nodes());
            node.crash();
            node.start();
        }
        load.endStorm();
        cluster.healAndVerify();
    }

    private void takeAway(SimNode node) {
        switch (dice.between(0, 2)) {
            case 0 -> node.crash();
            case 1 -> node.pause();
            default -> {
                cluster.isolate(node.name());
                cluster.cut(node.endpoint(), cluster.registry().endpoint());
            }
        }
    }

    private void pause(Duration longest) {
        cluster.runFor(dice.spread(Duration.ofMillis(2), longest));
    }
}
