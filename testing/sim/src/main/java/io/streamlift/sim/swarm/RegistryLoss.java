package io.streamlift.sim.swarm;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimRebuild;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loses the registry in the midst of some storms, and has it rebuilt from the nodes' disks. The nodes first serve on without it, or go
 * down with it. The operator has no export, or one from earlier in the storm. In seeds that lose no other disk, one may be old or gone.
 */
final class RegistryLoss {
    private static final double SHARE_OF_SEEDS = 0.15;

    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Load load;
    private final Indexer indexer;
    private final SimRebuild rebuild;
    private final Dice dice;
    private final boolean strikes;
    private SimRebuild.@Nullable Export export;

    /** Its dice are not the world's, so that a seed in which it does nothing runs as it would without it. */
    RegistryLoss(SimulatedCluster cluster, Mix mix, Load load, Indexer indexer, long seed) {
        this.cluster = cluster;
        this.mix = mix;
        this.load = load;
        this.indexer = indexer;
        rebuild = new SimRebuild(cluster);
        dice = new Dice(Long.rotateLeft(~seed, 53));
        strikes = dice.chance(SHARE_OF_SEEDS);
    }

    void beginStorm() {
        if (!strikes) {
            return;
        }
        export = null;
        Duration end = mix.moment(dice);
        if (dice.chance(0.4)) {
            before(end, () -> export = rebuild.export());
        }
        if (dice.chance(0.7)) {
            before(end, cluster.registry()::stop);
        }
        if (dice.chance(0.4)) {
            cluster.nodes().forEach(node -> before(end, node::stop));
        }
        before(end, () -> cluster.streams().forEach(load::burst));
        Runnable harm = prepareHarm(end);
        cluster.world().after(end, () -> loseAndRebuild(harm));
    }

    private Runnable prepareHarm(Duration end) {
        if (!mix.diskLosses().isEmpty() || mix.hardships().rot() || cluster.hasLatentDamage() || dice.chance(0.3)) {
            return () -> {};
        }
        SimNode victim = dice.pick(cluster.nodes());
        if (dice.chance(0.4)) {
            return victim::wipeDisk;
        }
        List<Backup> backups = new ArrayList<>();
        before(end, () -> backups.add(victim.backUp()));
        return () -> backups.forEach(victim::restore);
    }

    private void loseAndRebuild(Runnable harm) {
        for (SimNode node : cluster.nodes()) {
            // A power cut could take a write that the copy has. That would then be no old disk, but one beyond its
            // inventory.
            if (dice.chance(0.5) && !node.awaitsItsCopy()) {
                node.crash();
            } else {
                node.killProcess();
            }
        }
        harm.run();
        ClusterStatus before = cluster.registry().status();
        if (rebuild.run(export) != null) {
            cluster.registry().administer(new AdminRequest.SetDefaultFactor(before.defaultFactor()));
            cluster.registry().administer(new AdminRequest.SetGracePeriod(before.graceMillis()));
            indexer.afterRebuild();
        }
        for (SimNode node : cluster.nodes()) {
            cluster.world().after(dice.spread(Duration.ofMillis(1), mix.longestFault()), node::start);
        }
    }

    /** Half are within a blink of the end, and half at any time before it. */
    private void before(Duration end, Runnable action) {
        Duration lead = dice.spread(
                dice.chance(0.5) ? Duration.ofNanos(100_000) : mix.storm().dividedBy(10), mix.storm());
        cluster.world().after(lead.compareTo(end) < 0 ? end.minus(lead) : Duration.ZERO, action);
    }
}
