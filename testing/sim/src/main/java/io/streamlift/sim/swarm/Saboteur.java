package io.streamlift.sim.swarm;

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
import java.util.function.Consumer;

/** Knows how to inflict each fault and each disk loss. The {@link Nemesis} decides which, where and when. */
final class Saboteur {
    /** Runs an action later, unless the storm has ended by then. */
    interface Timer {
        void inStorm(Duration delay, Runnable action);
    }

    private final SimulatedCluster cluster;
    private final World world;
    private final Mix mix;
    private final Dice dice;
    private final Timer timer;

    Saboteur(SimulatedCluster cluster, Mix mix, Timer timer) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.mix = mix;
        this.dice = world.forkDice();
        this.timer = timer;
    }

    /** Returns what ends the fault. Where faults overlap it may end another early, which does no harm. */
    Runnable inflict(Fault fault, SimNode victim) {
        world.note("nemesis", fault + " around " + victim);
        Network.Endpoint at = victim.endpoint();
        SimRegistry registry = cluster.registry();
        return switch (fault) {
            case POWER_CUT -> until(victim::crash, victim::start);
            case KILL -> until(dice.chance(0.7) ? victim::killProcess : victim::kill, victim::start);
            case POWER_CUT_OF_MANY -> blackOut();
            case CLEAN_STOP -> until(victim::stop, victim::start);
            case PAUSE -> until(victim::pause, victim::resume);
            case ISOLATION -> cut(List.of(at), allBut(List.of(at), dice.chance(0.5)), true);
            case DESERTION -> desert(victim);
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
            case REGISTRY_LAG ->
                until(() -> registry.lagBy(mix.faultLength(dice)), () -> registry.lagBy(Duration.ZERO));
            case BROKEN_CONNECTIONS -> until(victim::resetConnections, victim::resetConnections);
            case SLOW_DISK -> {
                Duration latency = dice.spread(Duration.ofMillis(5), Duration.ofMillis(500));
                yield until(() -> victim.disk().slowTo(latency), victim.disk()::recover);
            }
            case STALLED_DISK -> until(victim.disk()::stall, victim.disk()::recover);
            case FAILING_DISK -> failDisk(victim);
            case CLOCK_SKEW -> skew(victim::skewClock, StreamHistory.CLOCK_AGREEMENT.dividedBy(2));
            case CLOCK_JUMP -> skew(dice.chance(0.25) ? registry::skewClock : victim::skewClock, Duration.ofDays(3));
            case BOOT_WITH_WRONG_CLOCK -> {
                victim.crash();
                Runnable correction = skew(victim::skewClock, Duration.ofDays(3_650));
                victim.start();
                yield correction;
            }
        };
    }

    /** Prepares a loss, and returns what carries it out. A rollback goes back to this moment. */
    Runnable prepare(DiskLoss loss, SimNode victim) {
        world.note("nemesis", loss + " is coming to " + victim);
        return switch (loss) {
            case WIPE -> victim::wipeDisk;
            case ROLLBACK, SHORT_ROLLBACK -> {
                Backup backup = victim.backUp();
                yield () -> restore(victim, backup);
            }
            case UNWITNESSED_ROLLBACK -> {
                Wire heartbeats = victim.endpoint().to(cluster.registry().endpoint());
                heartbeats.cut(Wire.Cut.DROPS);
                Backup backup = victim.backUp();
                yield () -> {
                    restore(victim, backup);
                    heartbeats.mend();
                };
            }
            case BIT_FLIP ->
                () -> victim.flipBit(
                        dice.chance(0.4) ? SimDisk.Part.HISTORY : dice.pick(List.of(SimDisk.Part.values())));
            case RETIREMENT ->
                () -> {
                    if (dice.chance(0.5)) {
                        victim.crash();
                    }
                    timer.inStorm(dice.spread(Duration.ofMillis(1), Duration.ofSeconds(1)), victim::retire);
                };
        };
    }

    private void restore(SimNode victim, Backup backup) {
        if (dice.chance(0.3)) {
            victim.restoreWithoutReboot(backup);
        } else {
            victim.restore(backup);
        }
    }

    private static Runnable until(Runnable begin, Runnable end) {
        begin.run();
        return end;
    }

    private Runnable desert(SimNode victim) {
        List<Network.Endpoint> side = List.of(victim.endpoint());
        Runnable mend = cut(allBut(side, false), side, true);
        cluster.nodes().forEach(peer -> peer.loseLinkTo(victim));
        return mend;
    }

    private Runnable failDisk(SimNode victim) {
        victim.disk().failAfter(dice.between(0, 12));
        return () -> {
            if (dice.chance(0.5)) {
                victim.crash();
            } else {
                // The next process finds in the page cache what failed to reach the disk, and then the power goes.
                victim.killProcess();
                timer.inStorm(dice.spread(Duration.ofMillis(5), Duration.ofSeconds(1)), () -> {
                    victim.crash();
                    victim.start();
                });
            }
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
            victims.forEach(victim -> timer.inStorm(mix.faultLength(dice), victim::start));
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
        Weather weather = new Weather(dice.pick(rates), dice.pick(rates), dice.pick(rates), mix.faultLength(dice));
        world.note("network", weather.toString());
        return weather;
    }

    private Runnable skew(Consumer<Duration> clock, Duration limit) {
        Duration skew = dice.spread(Duration.ofSeconds(1), limit).multipliedBy(dice.chance(0.5) ? 1 : -1);
        return until(() -> clock.accept(skew), () -> clock.accept(Duration.ZERO));
    }
}
