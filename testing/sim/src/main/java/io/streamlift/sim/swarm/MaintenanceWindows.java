package io.streamlift.sim.swarm;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;

/**
 * In some seeds, an operator puts nodes into maintenance during each storm, whatever their state, and sometimes ends that early. Those that
 * are left run out by themselves, at the latest while the cluster heals.
 */
final class MaintenanceWindows {
    private static final double SHARE_OF_SEEDS = 0.15;
    private static final long LONGEST_MILLIS = 30_000;

    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Dice dice;
    private final boolean active;

    /** The dice are not the world's, so that the other seeds run as they would without this. */
    MaintenanceWindows(SimulatedCluster cluster, Mix mix, long seed) {
        this.cluster = cluster;
        this.mix = mix;
        dice = new Dice(seed ^ 0x3A17_0000_0000L);
        active = dice.chance(SHARE_OF_SEEDS);
    }

    void beginStorm() {
        for (int windows = active ? dice.between(1, 4) : 0; windows > 0; windows--) {
            SimNode node = dice.pick(cluster.nodes());
            setAtSomeMoment(node, dice.spread(100, LONGEST_MILLIS));
            if (dice.chance(0.3)) {
                setAtSomeMoment(node, 0);
            }
        }
    }

    private void setAtSomeMoment(SimNode node, long millis) {
        cluster.world().after(mix.moment(dice), () -> {
            if (cluster.registry().administer(new AdminRequest.SetMaintenance(node.name(), millis))
                    instanceof RegistryReply.Done) {
                cluster.count("maintenance_set");
            }
        });
    }
}
