package io.streamlift.sim.swarm;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.RestartSafety;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.cluster.Statuses;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Violation;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An operator who walks in as a storm ends, and carries out one procedure of docs/operations/routine.md at the first instant that
 * the tools allow it. Nodes may be down, paused, cut off or just restarted, and clients and waves go on. No further
 * fault begins unless the procedure says so, so whatever goes wrong is the fault of a status that was not true.
 */
final class Maintenance {
    private static final Duration PATIENCE = Duration.ofSeconds(15);
    private static final Duration POLL = Duration.ofMillis(20);

    private final SimulatedCluster cluster;
    private final Statuses statuses;
    private final Mix mix;
    private final Load load;
    private final Dice dice;
    private final @Nullable String spare;

    /** {@code spare} is the one node that may be drained, if any. */
    Maintenance(SimulatedCluster cluster, Mix mix, Load load, @Nullable String spare) {
        this.cluster = cluster;
        this.statuses = cluster.statuses();
        this.mix = mix;
        this.load = load;
        this.spare = spare;
        this.dice = cluster.world().forkDice();
    }

    void sometimes() {
        // A node exits whenever it meets damage, which would be a new fault.
        if (dice.chance(0.4) || cluster.hasLatentDamage()) {
            return;
        }
        cluster.endPassingFaults();
        load.beginStorm();
        List<Runnable> procedures = List.of(
                this::restartInTurn,
                this::restartInTurn,
                this::loseANodeOnceHealthy,
                this::lookForWaitingStreams,
                this::upgrade,
                this::removeANode);
        dice.pick(procedures).run();
        load.endStorm();
    }

    /** Each next node is asked about as soon as the last has been started, and so while that one is at its weakest. */
    private void restartInTurn() {
        bringBack(0.9);
        for (SimNode node : dice.some(Math.min(3, cluster.nodes().size()), cluster.nodes())) {
            if (dice.chance(0.15)) {
                strikeJustBeforeAsking();
            }
            RestartSafety safety = awaitSafety(node);
            if (safety == null) {
                return;
            }
            boolean replaceDisk = safety.isSafe(false) && dice.chance(0.3);
            statuses.requireFailover("safe", node, replaceDisk ? node::wipeDisk : anyWayToStop(node));
            cluster.streams().forEach(load::burst);
            cluster.runFor(dice.spread(Duration.ofMillis(10), Duration.ofSeconds(2)));
            node.start();
        }
    }

    private void strikeJustBeforeAsking() {
        List<SimNode> two = dice.some(2, cluster.nodes());
        SimNode victim = two.getFirst();
        dice.pick(List.<Runnable>of(
                        victim::kill,
                        victim::crash,
                        victim::pause,
                        () -> cluster.cut(victim.endpoint(), two.getLast().endpoint())))
                .run();
    }

    private @Nullable RestartSafety awaitSafety(SimNode node) {
        long deadline = cluster.world().nowNanos() + PATIENCE.toNanos();
        // A machine that was added in the storm may not have joined yet.
        while (node.id() != 0 && cluster.world().nowNanos() < deadline) {
            RestartSafety safety = statuses.checkRestart(node);
            if (safety.isSafe(true)) {
                return safety;
            }
            cluster.runFor(POLL);
        }
        return null;
    }

    /** Nodes come back after the registry has had time to miss them, so every heartbeat is of the present state. */
    private void loseANodeOnceHealthy() {
        cluster.runFor(Statuses.LAG);
        statuses.awaitSilenceOfTheDead();
        bringBack(1);
        if (await(() -> isHealthyButForLostStreams(cluster.registry().status()))) {
            SimNode node = dice.pick(cluster.nodes());
            statuses.requireFailover("healthy", node, anyWayToStop(node));
        }
    }

    private static boolean isHealthyButForLostStreams(ClusterStatus status) {
        return status.degraded() == 0
                && status.waiting() == 0
                && status.nodes().stream().allMatch(ClusterStatus.NodeStatus::isHealthy);
    }

    private void lookForWaitingStreams() {
        bringBack(0.7);
        cluster.runFor(dice.spread(Duration.ofMillis(10), Duration.ofSeconds(1)));
        strikeJustBeforeAsking();
        statuses.requireWaitingShown();
    }

    private void upgrade() {
        bringBack(0.9);
        int factor = dice.between(1, mix.maxFactor());
        List<SimStream> selected = cluster.streams().stream()
                .filter(stream -> stream.record().exists())
                .toList();
        AdminRequest start = new AdminRequest.StartWave(
                dice.uuid(), WaveSpec.of(Selection.EVERYTHING, factor).withExistingOnly(true));
        if (awaitDone(start)) {
            requireNone(selected, stream -> stream.record().factor() != factor, "is not at factor " + factor);
        }
    }

    private void removeANode() {
        bringBack(0.9);
        if (spare != null && awaitDone(new AdminRequest.Drain(dice.uuid(), spare, 0))) {
            SimNode node = cluster.node(spare);
            requireNone(cluster.streams(), stream -> stream.record().lists(node.id()), "is still on " + node);
            node.stop();
            node.retire();
        }
    }

    private boolean awaitDone(AdminRequest start) {
        return cluster.registry().administer(start) instanceof RegistryReply.Wave(WaveStatus wave)
                && await(() -> cluster.wave(wave.id()).state() == WaveStatus.State.DONE);
    }

    private void requireNone(List<SimStream> streams, Predicate<SimStream> isShort, String complaint) {
        cluster.count("waves_checked_when_done");
        streams.stream()
                .filter(stream -> !stream.isLost() && isShort.test(stream))
                .forEach(stream -> {
                    throw new Violation("P9", "a wave is done, but " + stream + " " + complaint);
                });
    }

    private void bringBack(double chance) {
        if (dice.chance(chance)) {
            cluster.network().heal();
        }
        for (SimNode node : cluster.nodes()) {
            if (dice.chance(chance)) {
                node.resume();
                node.start();
            }
        }
    }

    private Runnable anyWayToStop(SimNode node) {
        return dice.pick(List.<Runnable>of(node::stop, node::kill, node::killProcess, node::crash));
    }

    private boolean await(BooleanSupplier condition) {
        long deadline = cluster.world().nowNanos() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (cluster.world().nowNanos() > deadline) {
                return false;
            }
            cluster.runFor(POLL);
        }
        return true;
    }
}
