package io.streamlift.sim.swarm;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;

/**
 * In some seeds, nodes become slow before each storm, and others become slow or recover in it. A slow node is stopped for
 * milliseconds at a time, or now and then for about as long as a takeover waits. Healing ends that. Some seeds end with a storm on nodes that stay slow, and must recover all the same.
 */
final class SlowMachines {
    private static final double SHARE_OF_SEEDS = 0.15;

    private static final double SHARE_THAT_STAYS_SLOW = 0.1;

    /** A task then takes from a fifth of a millisecond to two. */
    private static final int LEAST_SLOWDOWN = 20;

    private static final int MOST_SLOWDOWN = 200;

    /** Long enough for a node that has just started to be demoted. */
    private static final int LONGEST_LEAD_SECONDS = 45;

    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Dice dice;
    private final boolean active;

    /** The dice are not the world's, so that the other seeds run as they would without this fault. */
    SlowMachines(SimulatedCluster cluster, Mix mix, long seed) {
        this.cluster = cluster;
        this.mix = mix;
        dice = new Dice(seed ^ 0x510E_0000_0000L);
        active = dice.chance(SHARE_OF_SEEDS);
    }

    void beforeStorm() {
        if (!active) {
            return;
        }
        dice.some(dice.pick(List.of(1, 1, 1, 2, cluster.nodes().size())), cluster.nodes())
                .forEach(this::slow);
        cluster.runFor(Duration.ofSeconds(dice.between(0, LONGEST_LEAD_SECONDS)));
        int heals = cluster.heals();
        for (int changes = dice.between(0, 3); changes > 0; changes--) {
            SimNode node = dice.pick(cluster.nodes());
            Runnable change = dice.chance(0.5) ? node::stopStuttering : () -> slow(node);
            cluster.world().after(mix.moment(dice), () -> {
                if (cluster.heals() == heals) {
                    change.run();
                }
            });
        }
    }

    /** At least three nodes must take streams. */
    void drillSometimes() {
        if (active && dice.chance(0.5)) {
            new DemotionDrill(cluster, dice).play();
        }
    }

    /** In some seeds, slows one node or all for the rest of the seed, and says whether it did. */
    boolean staySlowSometimes() {
        if (!dice.chance(SHARE_THAT_STAYS_SLOW)) {
            return false;
        }
        cluster.count("lasting_slowdowns");
        for (SimNode node : dice.some(dice.chance(0.25) ? 1 : cluster.nodes().size(), cluster.nodes())) {
            node.staySlow((int) dice.spread(LEAST_SLOWDOWN, MOST_SLOWDOWN));
        }
        return true;
    }

    private void slow(SimNode node) {
        cluster.count("nodes_slowed");
        int stopMillis = dice.chance(0.3) ? dice.between(100, 400) : dice.between(6, 30);
        node.stutter(Duration.ofMillis(stopMillis), dice.between(15, 50) / 100.0);
    }
}
