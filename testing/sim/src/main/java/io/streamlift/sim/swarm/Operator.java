package io.streamlift.sim.swarm;

import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.Salvage;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.sim.cluster.CopyHolder;
import io.streamlift.sim.cluster.OldDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps streams moving: grows, moves, shrinks, drains and rebalances, and changes its mind. Asks only what can be done. */
final class Operator {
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

    /** Recovers some of the lost streams of a cluster at rest, and says whether it tried. */
    boolean recoverSome() {
        List<SimStream> chosen = cluster.streams().stream()
                .filter(stream -> stream.isLost() && dice.chance(0.5))
                // The nodes see to these.
                .filter(stream -> !stream.record().retention().deleted())
                .toList();
        for (SimStream stream : chosen) {
            recover(stream);
            if (!stream.needsRecovery()) {
                stream.confirmReset();
            }
        }
        return !chosen.isEmpty();
    }

    /** Offers most of what was ever set aside, half the time after a first try with any copy that the heir did not survive. */
    private void recover(SimStream stream) {
        List<OldDisk.Copy> copies = stream.oldDisks().stream()
                .filter(_ -> dice.chance(0.8))
                .map(disk -> disk.copyOf(stream, (int) dice.spread(1, Salvage.PART_BYTES)))
                .filter(Objects::nonNull)
                .toList();
        RecoveryPlan<CopyHolder> plan = stream.planRecovery(copies);
        NodeList holders = stream.record().nodes().union(stream.formerHolders());
        List<SimNode> heirs = plan.survivor() != null && plan.survivor().holder() instanceof SimNode survivor
                ? List.of(survivor)
                : cluster.nodes().stream()
                        .filter(node -> !holders.contains(node.id()))
                        .toList();
        List<SimNode> sound = heirs.stream().filter(node -> !node.isHarmed()).toList();
        if (sound.isEmpty()) {
            return;
        }
        SimNode heir = dice.pick(sound);
        if (!copies.isEmpty() && !holders.contains(heir.id()) && dice.chance(0.5)) {
            OldDisk.Copy first = dice.pick(copies);
            first.parts().stream()
                    .limit(dice.between(1, Math.max(1, first.parts().size())))
                    .forEach(part ->
                            OldDisk.send(stream, first.summary().intact().rank(), part, heir));
            heir.crash();
            heir.start();
            cluster.runUntil(heir::isServing);
        }
        RecoveryPlan<CopyHolder> chosen = dice.chance(0.5) ? plan : plan.keepingPositions();
        if (chosen.survivor() != null || !holders.contains(heir.id())) {
            stream.recover(chosen, heir);
        } else {
            // The survivor cannot go on as it is after all. As the command does, this gives the stream to a node with
            // no copy.
            cluster.nodes().stream()
                    .filter(node -> !holders.contains(node.id()) && !node.isHarmed())
                    .findFirst()
                    .ifPresent(other -> stream.recover(chosen, other));
        }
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
            UUID token = dice.uuid();
            start(new AdminRequest.StartWave(
                    token,
                    new WaveSpec(
                                    selection(),
                                    factor,
                                    onto,
                                    cap,
                                    dice.chance(0.8),
                                    dice.chance(0.2) ? dice.spread(1_000, 60_000) : 0)
                            .withExistingOnly(token.hashCode() % 2 == 0)));
        }
    }

    /** Starts a wave that takes this stream to some nodes, however many. */
    void moveSomewhere(SimStream stream) {
        int factor = dice.between(1, mix.maxFactor());
        WaveSpec spec = WaveSpec.of(Selection.ofPrefix(stream.name().toString()), factor)
                .withExistingOnly(true);
        start(new AdminRequest.StartWave(dice.uuid(), spec.withOnto(dice.some(factor, targets))));
    }

    /** Starts a wave that takes every stream to this node, alone or with others. */
    void moveAllOnto(SimNode node) {
        List<String> others =
                targets.stream().filter(name -> !name.equals(node.name())).toList();
        int factor = dice.chance(0.6) ? 1 : dice.between(1, mix.maxFactor());
        List<String> onto = new ArrayList<>(dice.some(factor - 1, others));
        onto.add(node.name());
        if (targets.contains(node.name())) {
            start(new AdminRequest.StartWave(
                    dice.uuid(),
                    WaveSpec.of(Selection.EVERYTHING, factor)
                            .withExistingOnly(true)
                            .withOnto(onto)));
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
