package io.streamlift.sim.swarm;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps streams moving: grows, moves, shrinks, drains and rebalances, and changes its mind. Asks only what can be done. */
final class Operator {
    private static final int MAX_PART_BYTES = 512 << 10;

    private final SimulatedCluster cluster;
    private final Mix mix;
    private final Dice dice;
    private final List<Long> waves = new ArrayList<>();
    /** The one node that may be drained, if there are enough without it. No wave names it as a target. */
    private final @Nullable String spare;

    private final List<String> targets = new ArrayList<>();

    Operator(SimulatedCluster cluster, Mix mix) {
        this.cluster = cluster;
        this.mix = mix;
        this.dice = cluster.world().forkDice();
        cluster.nodes().forEach(node -> targets.add(node.name()));
        this.spare = mix.nodes() > mix.maxFactor() && dice.chance(0.3) ? targets.removeFirst() : null;
        ask(new AdminRequest.SetDefaultFactor(mix.defaultFactor()));
        ask(new AdminRequest.SetGracePeriod(mix.grace().toMillis()));
    }

    @Nullable
    String spare() {
        return spare;
    }

    void beginStorm() {
        for (int i = 0; i < mix.wavesPerStorm(); i++) {
            cluster.world().after(mix.moment(dice), this::startSomething);
            if (dice.chance(0.3)) {
                cluster.world().after(mix.moment(dice), this::meddle);
            }
        }
    }

    /** Lets every wave run freely, so that it can be required to end. */
    void endStorm() {
        for (long wave : waves) {
            ask(new AdminRequest.ResumeWave(wave));
            ask(new AdminRequest.SetWaveCap(wave, 0));
        }
        waves.clear();
    }

    /** Recovers some of the lost streams of a cluster at rest, each onto any sound node, and says whether it did. */
    boolean recoverSome() {
        List<SimNode> sound =
                cluster.nodes().stream().filter(node -> !node.isHarmed()).toList();
        List<SimStream> chosen = cluster.streams().stream()
                .filter(stream -> stream.isLost() && dice.chance(0.5))
                .toList();
        chosen.forEach(stream -> recover(stream, dice.pick(sound)));
        return !chosen.isEmpty();
    }

    /** From what was set aside if it can, and then half the time after a first try that the heir did not survive. */
    private void recover(SimStream stream, SimNode heir) {
        OldDisk.Copy copy = stream.oldDisks().isEmpty() || stream.record().lists(heir.id()) || dice.chance(0.2)
                ? null
                : dice.pick(stream.oldDisks()).copyOf(stream, (int) dice.spread(1, MAX_PART_BYTES));
        if (copy == null) {
            stream.recoverOn(heir.name());
            return;
        }
        if (dice.chance(0.5)) {
            copy.parts().stream()
                    .limit(dice.between(1, copy.parts().size()))
                    .forEach(part -> OldDisk.send(stream, part, heir));
            heir.crash();
            heir.start();
            cluster.runUntil(heir::isServing);
        }
        stream.salvageOnto(heir.name(), copy);
    }

    private void startSomething() {
        if (spare != null && dice.chance(0.3)) {
            start(new AdminRequest.Drain(dice.uuid(), spare, 0));
        } else if (dice.chance(0.05)) {
            start(new AdminRequest.Rebalance(dice.uuid(), 0));
        } else if (dice.chance(0.04)) {
            String name = "n" + (cluster.nodes().size() + 1);
            cluster.addNode(name, Simulation.drawHardware(mix, dice)).start();
        } else {
            int factor = dice.chance(0.4) ? mix.maxFactor() : dice.between(1, mix.maxFactor());
            List<String> onto = dice.chance(0.6) ? dice.some(dice.between(factor, targets.size()), targets) : List.of();
            long cap = dice.chance(0.15) ? dice.spread(1_000, 1_000_000) : 0;
            start(new AdminRequest.StartWave(
                    dice.uuid(), new WaveSpec(selection(), factor, onto, cap, dice.chance(0.8))));
        }
    }

    private Selection selection() {
        if (dice.chance(0.6)) {
            return Selection.EVERYTHING;
        }
        return dice.chance(0.7)
                ? Selection.ofPrefix(dice.pick(cluster.streams()).name().toString())
                : Selection.ofNode(dice.pick(targets));
    }

    private void start(AdminRequest request) {
        if (ask(request) instanceof RegistryReply.Wave(WaveStatus wave)) {
            waves.add(wave.id());
        }
    }

    private void meddle() {
        if (!waves.isEmpty()) {
            long wave = waves.getLast();
            ask(dice.pick(List.of(
                    new AdminRequest.PauseWave(wave),
                    new AdminRequest.ResumeWave(wave),
                    new AdminRequest.CancelWave(wave),
                    new AdminRequest.SetWaveCap(wave, dice.spread(1_000, 1_000_000)))));
        }
    }

    private RegistryReply ask(AdminRequest request) {
        return cluster.registry().administer(request);
    }
}
