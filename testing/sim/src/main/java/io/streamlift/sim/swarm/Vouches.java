package io.streamlift.sim.swarm;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** An operator who vouches. No promise may suffer from that while no disk has been restored, and {@link FalseVouch} says what holds otherwise. */
final class Vouches {
    /** How long it may take from the vouch until every stream with a majority serves. */
    private static final Duration SERVING_WITHIN = Duration.ofSeconds(5);

    private static final double SHARE_WITH_A_FALSE_VOUCH = 0.15;

    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Load load;
    private final Dice dice;
    private final boolean eager;

    /** The dice are not the world's, so that a seed in which nobody vouches runs as it would without them. */
    Vouches(SimulatedCluster cluster, Mix mix, Load load, long seed) {
        this.cluster = cluster;
        this.mix = mix;
        this.load = load;
        dice = new Dice(Long.rotateLeft(~seed, 23));
        eager = dice.chance(0.25);
    }

    /** Vouches at random moments. Some requests are held up, so that a disk may be restored and started before they arrive. */
    void beginStorm() {
        for (int left = eager ? dice.between(1, 8) : 0; left > 0; left--) {
            cluster.world().after(mix.moment(dice), () -> {
                if (cluster.vouching().wouldBeTrue()) {
                    Supplier<RegistryReply> delivery = cluster.vouching().begin();
                    cluster.world()
                            .after(
                                    dice.spread(Duration.ofMillis(dice.chance(0.5) ? 1 : 2_000), Duration.ofSeconds(6)),
                                    () -> {
                                        var _ = delivery.get();
                                    });
                }
            });
        }
    }

    /** Cuts the power under load, leaves one node dead, and vouches. That node may come back later on an old disk. */
    void drillSometimes() {
        if (!eager || dice.chance(0.5) || cluster.hasLatentDamage()) {
            return;
        }
        SimNode dead = dice.pick(cluster.nodes());
        List<SimNode> survivors =
                cluster.nodes().stream().filter(node -> !node.equals(dead)).toList();
        cluster.world().note("seed", "a power cut that " + dead + " does not survive");
        load.beginStorm();
        cluster.registry()
                .administer(new AdminRequest.StartWave(
                        dice.uuid(),
                        WaveSpec.of(Selection.EVERYTHING, dice.between(1, mix.maxFactor()))
                                .withExistingOnly(true)));
        cluster.runFor(dice.spread(Duration.ofMillis(200), Duration.ofMillis(1_500)));
        Backup backup = dead.backUp();
        cluster.streams().forEach(load::burst);
        cluster.runFor(dice.spread(Duration.ofMillis(1), Duration.ofMillis(100)));
        cluster.nodes().forEach(SimNode::crash);
        load.endStorm();
        for (SimNode node : dice.some(survivors.size(), survivors)) {
            node.start();
            cluster.runUntil(node::isServing);
        }
        cluster.runFor(dice.spread(Duration.ofMillis(2), Duration.ofSeconds(10)));
        var _ = cluster.vouching().vouch();
        cluster.statuses().requireServingWithout(dead, SERVING_WITHIN);
        if (dice.chance(0.5)) {
            dead.restore(backup);
        }
        cluster.healAndVerify();
    }

    void vouchFalselySometimes() {
        if (dice.chance(SHARE_WITH_A_FALSE_VOUCH) && mix.maxFactor() >= 3 && !cluster.hasLatentDamage()) {
            new FalseVouch(cluster, mix, load, dice).play();
        }
    }

    /** It may retire several nodes, so nothing follows it, and it says whether it was played. Only at factor 5 can a majority of those that stay lack an event. */
    boolean breakOffACatchUpSometimes(Operator operator) {
        if (dice.chance(mix.maxFactor() == Limits.MAX_FACTOR ? 0.6 : 0.1)
                && mix.maxFactor() >= 3
                && !cluster.hasLatentDamage()) {
            new BrokenCatchUp(cluster, load, dice)
                    .play(dice.chance(0.7) ? mix.maxFactor() : dice.between(3, mix.maxFactor()));
            if (operator.recoverSome()) {
                cluster.healAndVerify();
            }
            return true;
        }
        return false;
    }

    /** Returns the streams that can then exclude a member. A vouch at factor 1 has other rules, and at factor 2 no stream can do without one. */
    static List<SimStream> replicateAll(SimulatedCluster cluster, int factor, Dice dice) {
        WaveSpec spec = WaveSpec.of(Selection.EVERYTHING, factor).withExistingOnly(true);
        cluster.registry().administer(new AdminRequest.StartWave(dice.uuid(), spec));
        cluster.healAndVerify();
        return cluster.streams().stream()
                .filter(stream -> stream.record().factor() >= 3 && !stream.needsRecovery() && !stream.isDeleted())
                .toList();
    }
}
