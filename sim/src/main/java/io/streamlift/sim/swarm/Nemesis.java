package io.streamlift.sim.swarm;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.sim.check.StreamHistory;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimDisk;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimRegistry;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.Weather;
import io.streamlift.sim.world.Wire;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Brings a mix's faults down on a cluster: at random moments, and in ambush on the steps of a move. */
final class Nemesis {
    private static final Duration INSTANT = Duration.ofNanos(10_000);

    private final SimulatedCluster cluster;
    private final World world;
    private final Mix mix;
    private final Dice dice;
    private boolean storming;
    private int ambushesLeft;
    private @Nullable DiskLoss pendingLoss;
    private boolean damageMayLinger;

    Nemesis(SimulatedCluster cluster, Mix mix) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.mix = mix;
        this.dice = world.forkDice();
        cluster.registry().onChange((_, record) -> ambush(record));
    }

    void beginStorm() {
        storming = true;
        ambushesLeft = mix.faultsPerStorm();
        for (int i = 0; i < mix.faultsPerStorm(); i++) {
            inStorm(mix.moment(dice), () -> strike(dice.pick(cluster.nodes())));
        }
        if (!mix.diskLosses().isEmpty() && !damageMayLinger) {
            pendingLoss = dice.pick(mix.diskLosses());
            inStorm(mix.moment(dice), () -> loseDisk(dice.pick(cluster.nodes())));
        }
    }

    void endStorm() {
        storming = false;
    }

    private void ambush(StreamRecord record) {
        if (!storming || ambushesLeft == 0 || !dice.chance(mix.ambush())) {
            return;
        }
        ambushesLeft--;
        SimNode victim = cluster.machineOf(
                record.nodes().get(dice.between(0, record.nodes().size() - 1)));
        Runnable attack = pendingLoss != null && dice.chance(0.5) ? () -> loseDisk(victim) : () -> strike(victim);
        inStorm(dice.spread(Duration.ofNanos(200_000), Duration.ofMillis(100)), attack);
    }

    private void strike(SimNode victim) {
        Fault fault = dice.pick(mix.faults());
        Duration length = length();
        world.note("nemesis", "%s around %s for %d ms".formatted(fault, victim, length.toMillis()));
        inStorm(length, inflict(fault, victim));
    }

    /** Returns what ends the fault. Where faults overlap it may end another early, which does no harm. */
    private Runnable inflict(Fault fault, SimNode victim) {
        Network.Endpoint at = victim.endpoint();
        SimRegistry registry = cluster.registry();
        return switch (fault) {
            case POWER_CUT -> until(victim::crash, victim::start);
            case KILL -> until(victim::kill, victim::start);
            case POWER_CUT_OF_MANY -> blackOut();
            case CLEAN_STOP -> until(victim::stop, victim::start);
            case PAUSE -> until(victim::pause, victim::resume);
            case ISOLATION -> cut(List.of(at), allBut(List.of(at), dice.chance(0.5)), true);
            case PARTITION, ONE_WAY_PARTITION -> {
                List<Network.Endpoint> all = cluster.network().endpoints();
                List<Network.Endpoint> side = dice.some(dice.between(1, all.size() - 1), all);
                yield cut(side, allBut(side, true), fault == Fault.PARTITION);
            }
            case BAD_LINK -> cut(List.of(at), dice.some(1, allBut(List.of(at), false)), dice.chance(0.5));
            case BAD_WEATHER ->
                until(
                        () -> cluster.network().setWeather(weather()),
                        () -> cluster.network().setWeather(Weather.FAIR));
            case CUT_FROM_REGISTRY ->
                dice.chance(0.3)
                        ? cut(List.of(registry.endpoint()), List.of(at), false)
                        : cut(List.of(at), List.of(registry.endpoint()), dice.chance(0.7));
            case REGISTRY_OUTAGE -> until(registry::stop, registry::start);
            case REGISTRY_LAG -> until(() -> registry.lagBy(length()), () -> registry.lagBy(Duration.ZERO));
            case BROKEN_CONNECTIONS -> until(victim::resetConnections, victim::resetConnections);
            case SLOW_DISK -> {
                Duration latency = dice.spread(Duration.ofMillis(5), Duration.ofMillis(500));
                yield until(() -> victim.disk().slowTo(latency), victim.disk()::recover);
            }
            case STALLED_DISK -> until(victim.disk()::stall, victim.disk()::recover);
            case FAILING_DISK -> failDisk(victim);
            case CLOCK_SKEW -> skew(victim, StreamHistory.CLOCK_AGREEMENT.dividedBy(2));
            case CLOCK_JUMP -> skew(victim, Duration.ofDays(3));
        };
    }

    private static Runnable until(Runnable begin, Runnable end) {
        begin.run();
        return end;
    }

    private Runnable failDisk(SimNode victim) {
        victim.disk().failAfter(dice.between(0, 12));
        return () -> {
            victim.crash();
            victim.disk().recover();
            victim.start();
        };
    }

    private Runnable blackOut() {
        List<SimNode> all = cluster.nodes();
        List<SimNode> victims = dice.chance(0.5) ? all : dice.some(dice.between(2, all.size()), all);
        victims.forEach(SimNode::crash);
        Runnable registryBack =
                dice.chance(0.3) ? until(cluster.registry()::stop, cluster.registry()::start) : () -> {};
        return () -> {
            registryBack.run();
            victims.forEach(victim -> inStorm(length(), victim::start));
        };
    }

    private Runnable cut(List<Network.Endpoint> senders, List<Network.Endpoint> receivers, boolean bothWays) {
        Wire.Cut kind = dice.pick(List.of(Wire.Cut.values()));
        String cut = senders + (bothWays ? " <-/-> " : " -/-> ") + receivers;
        world.note("network", "cut " + cut + ", which " + kind);
        List<Wire> wires = new ArrayList<>();
        for (Network.Endpoint sender : senders) {
            for (Network.Endpoint receiver : receivers) {
                wires.add(sender.to(receiver));
                if (bothWays) {
                    wires.add(receiver.to(sender));
                }
            }
        }
        wires.forEach(wire -> wire.cut(kind));
        return () -> {
            world.note("network", "mended " + cut);
            wires.forEach(Wire::mend);
        };
    }

    /** A node that clients can still reach, but its peers cannot, is the one most tempted to answer wrongly. */
    private List<Network.Endpoint> allBut(List<Network.Endpoint> side, boolean clientsToo) {
        List<Network.Endpoint> others = new ArrayList<>(cluster.network().endpoints());
        others.removeAll(side);
        if (!clientsToo) {
            cluster.clients().forEach(client -> others.remove(client.endpoint()));
        }
        return others;
    }

    private Weather weather() {
        List<Double> rates = List.of(0.0, 0.01, 0.05, 0.3);
        Weather weather = new Weather(dice.pick(rates), dice.pick(rates), dice.pick(rates), length());
        world.note("network", weather.toString());
        return weather;
    }

    private Runnable skew(SimNode victim, Duration limit) {
        Duration skew = dice.spread(Duration.ofSeconds(1), limit).multipliedBy(dice.chance(0.5) ? 1 : -1);
        return until(() -> victim.skewClock(skew), () -> victim.skewClock(Duration.ZERO));
    }

    private void loseDisk(SimNode victim) {
        DiskLoss loss = pendingLoss;
        if (loss == null) {
            return;
        }
        pendingLoss = null;
        world.note("nemesis", loss + " of " + victim);
        switch (loss) {
            case WIPE -> whileDown(victim, victim::wipeDisk);
            case ROLLBACK -> rollBack(victim, dice.spread(Duration.ofMillis(500), mix.storm()));
            case SHORT_ROLLBACK -> rollBack(victim, dice.spread(Duration.ofMillis(1), Duration.ofMillis(500)));
            case BIT_FLIP -> {
                damageMayLinger = true;
                whileDown(victim, () -> victim.flipBit(dice.pick(List.of(SimDisk.Part.values()))));
            }
            case RETIREMENT -> {
                if (dice.chance(0.5)) {
                    whileDown(victim, () -> {});
                }
                inStorm(dice.spread(INSTANT, Duration.ofSeconds(2)), victim::retire);
            }
        }
    }

    private void rollBack(SimNode victim, Duration age) {
        Backup backup = victim.backUp();
        inStorm(age, () -> whileDown(victim, () -> victim.restore(backup)));
    }

    private void whileDown(SimNode victim, Runnable harm) {
        victim.crash();
        harm.run();
        inStorm(length(), victim::start);
    }

    /** Half are spread down to a blink, and half are long enough for timeouts to fire. */
    private Duration length() {
        Duration longest = mix.longestFault();
        return dice.spread(dice.chance(0.5) ? Duration.ofMillis(5) : longest.dividedBy(5), longest);
    }

    /** Runs the action later, unless this storm has ended by then. */
    private void inStorm(Duration delay, Runnable action) {
        int heals = cluster.heals();
        world.after(delay, () -> {
            if (storming && cluster.heals() == heals) {
                action.run();
            }
        });
    }
}
