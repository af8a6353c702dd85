package io.streamlift.sim.swarm;

import io.streamlift.protocol.Limits;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;

/**
 * Moves or shrinks the streams onto the node that rots, and damages them there while the copies that have left are still
 * kept. A storm is over before a new copy has been sealed. Nodes lose power meanwhile, and some streams move on again.
 */
final class RotAfterMoves {
    private static final Duration LENGTH =
            Duration.ofMillis(Limits.LEFT_COPY_MILLIS).plusSeconds(10);

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final Dice dice;

    RotAfterMoves(SimulatedCluster cluster, Operator operator, Dice dice) {
        this.cluster = cluster;
        this.operator = operator;
        this.dice = dice;
    }

    void play(SimNode victim) {
        cluster.world().note("seed", "rot on " + victim + " after moves");
        cluster.count("rot_drills");
        List<SimStream> streams = cluster.streams().stream()
                .filter(stream -> stream.record().exists())
                .toList();
        if (streams.isEmpty()) {
            return;
        }
        if (dice.chance(0.5)) {
            // It learns only when it is back that it has been left out.
            SimNode absent = dice.pick(cluster.nodes());
            cluster.world().after(dice.spread(Duration.ofMillis(1), Duration.ofSeconds(1)), absent::crash);
            sometime(absent::start);
        }
        operator.moveAllOnto(victim);
        for (int flips = dice.between(2, 8); flips > 0; flips--) {
            sometime(victim::rotHistory);
        }
        for (int appends = dice.between(0, 10); appends > 0; appends--) {
            SimStream stream = dice.pick(streams);
            cluster.world().after(dice.spread(Duration.ofMillis(1), LENGTH), () -> {
                var _ = stream.append("beside rot");
            });
        }
        for (int moves = dice.between(0, 2); moves > 0; moves--) {
            SimStream stream = dice.pick(streams);
            sometime(() -> operator.moveSomewhere(stream));
        }
        for (int cuts = dice.between(0, 3); cuts > 0; cuts--) {
            SimNode node = dice.chance(0.5) ? victim : dice.pick(cluster.nodes());
            sometime(() -> {
                node.crash();
                node.start();
            });
        }
        cluster.runFor(LENGTH);
        cluster.healAndVerify();
    }

    private void sometime(Runnable action) {
        cluster.world().after(Duration.ofMillis(dice.between(0, (int) LENGTH.toMillis())), action);
    }
}
