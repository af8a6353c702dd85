package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.sim.check.StreamHistory;
import io.streamlift.sim.check.Timing;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Records when each machine could not measure time, which bounds how late an event may expire. It goes only by the faults
 * that were injected, and by which peers a node has been told of.
 *
 * <p>A machine is excused while its node is down or paused, while its disk or a link to a peer holds work up, and while no
 * other node that it knows of runs and the registry does not answer either. Every machine is excused by as much as any timer is wrong. A
 * wrong time of day excuses nothing, and nor does an outage of the registry alone.
 */
final class TimeFaults {
    /** A node notices that it is in touch again only at its next heartbeats. */
    private static final int TICKS_TO_RECOVER = 4;

    /** A node that the registry does not hear saves its count within 10 s. */
    private static final int TICKS_TO_SAVE = 42;

    /** What a node may have counted since it last saved its clock for a rebuild. */
    private static final long UNSAVED_MILLIS = 6_000;

    private static final long TICK_NANOS = SimulatedCluster.PATROL_PERIOD.toNanos();

    private record Link(SimNode from, SimNode to) {
        Wire wire() {
            return from.endpoint().to(to.endpoint());
        }
    }

    /** A retired id, from which a stream was recovered. It stored nothing after {@code endedTick}. */
    record Loss(int reportedTick, int endedTick, int recoveredTick) {}

    private final SimulatedCluster cluster;
    private final Map<Integer, Integer> lastReportTickOfId = new HashMap<>();
    private final Map<Integer, Integer> endedTickOfId = new HashMap<>();
    private final Map<SimNode, BitSet> blindTicks = new HashMap<>();
    private final Map<SimNode, Integer> lastWrongClockTick = new HashMap<>();
    private final Map<SimNode, Integer> lastReportTick = new HashMap<>();
    private final Map<SimNode, Integer> reachedSinceTick = new HashMap<>();
    private final List<Integer> lossTicks = new ArrayList<>();
    private final Set<Link> hindered = new LinkedHashSet<>();

    /** For each tick, how much all timers together had gained or lost when it began. */
    private final List<Long> timerErrorNanos = new ArrayList<>(List.of(0L));

    TimeFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Runs at the start of each tick. */
    void patrol() {
        timerErrorNanos.add(timerErrorNanos());
        List<SimNode> machines = cluster.nodes();
        for (SimNode machine : machines) {
            if (!isAwake(machine) || machine.disk().isSlow() || (!reachesRegistry(machine) && isAlone(machine))) {
                interrupted(machine);
            }
            if (reachesRegistry(machine)) {
                reachedSinceTick.putIfAbsent(machine, tickNow());
            } else {
                reachedSinceTick.remove(machine);
            }
            if (tickNow() - reachedSinceTick.getOrDefault(machine, tickNow()) >= TICKS_TO_RECOVER) {
                lastReportTick.put(machine, tickNow());
                if (isAwake(machine)
                        && !machine.disk().isSlow()
                        && !cluster.registry().view().isRetired(machine.id())) {
                    lastReportTickOfId.put(machine.id(), tickNow() - TICKS_TO_RECOVER);
                }
            }
            clockRead(machine);
        }
        hindered.forEach(this::interrupted);
        hindered.removeIf(link -> !link.wire().isHindered());
    }

    void sending(SimNode from, SimNode to) {
        Link link = new Link(from, to);
        if (link.wire().isHindered() && hindered.add(link)) {
            interrupted(link);
        }
    }

    /** Takes a fault that may be over before the next tick. */
    void interrupted(SimNode machine) {
        blindTicks.computeIfAbsent(machine, _ -> new BitSet()).set(tickNow(), tickNow() + TICKS_TO_RECOVER);
    }

    /** A process takes with it what it has counted, and could neither report nor save yet. */
    void processEnded(SimNode machine) {
        int since = Math.max(lastReportTick.getOrDefault(machine, 0), tickNow() - TICKS_TO_SAVE);
        blindTicks.computeIfAbsent(machine, _ -> new BitSet()).set(since, tickNow() + 1);
        endedTickOfId.put(machine.id(), tickNow());
    }

    /** The registry is lost with every report, so each clock goes back to what its node last saved, as after a crash in any outage. */
    void reportsLost() {
        lossTicks.add(tickNow());
        lastReportTickOfId.replaceAll((_, tick) -> tick - TICKS_TO_SAVE);
    }

    /** A stream that this retired id held is being recovered now. */
    Loss lossOf(int id) {
        int ended = cluster.machineOf(id).id() == id && cluster.machineOf(id).isServing()
                ? tickNow()
                : endedTickOfId.getOrDefault(id, tickNow());
        return new Loss(lastReportTickOfId.getOrDefault(id, 0), ended, tickNow());
    }

    void clockRead(SimNode machine) {
        if (Math.abs(machine.clock.skewMillis()) > StreamHistory.CLOCK_AGREEMENT.toMillis() / 2) {
            lastWrongClockTick.put(machine, tickNow());
        }
    }

    /** The faults of these machines. The set and the list may grow. */
    Timing of(Set<SimNode> holders, List<Loss> losses) {
        return new Timing() {
            @Override
            public long unmeasuredMillis(long sinceNanos) {
                int since = tickAt(sinceNanos);
                BitSet blind = blindTicksOf(holders);
                blind.clear(0, since);
                long wrong = timerErrorNanos() - timerErrorNanos.get(Math.max(0, since - TICKS_TO_RECOVER));
                long rebuilds = lossTicks.stream().filter(tick -> tick >= since).count();
                return (blind.cardinality() * TICK_NANOS + wrong) / 1_000_000 + rebuilds * UNSAVED_MILLIS;
            }

            // A retired id stays down, even if its machine joins again.
            @Override
            public long unreportedMillis(long begunNanos, long placedNanos) {
                BitSet down = new BitSet();
                for (Loss loss : losses) {
                    if (tickAt(placedNanos) >= loss.reportedTick && tickAt(begunNanos) <= loss.endedTick) {
                        down.set(loss.endedTick, loss.recoveredTick);
                    }
                }
                down.andNot(blindTicksOf(holders));
                return down.cardinality() * TICK_NANOS / 1_000_000;
            }

            @Override
            public boolean hasHadAFastTimer() {
                return cluster.registry().clock.hasGained()
                        || cluster.nodes().stream().anyMatch(machine -> machine.clock.hasGained());
            }

            @Override
            public boolean stampsAreRight(long sinceNanos) {
                return holders.stream()
                        .allMatch(machine -> lastWrongClockTick.getOrDefault(machine, -1) < tickAt(sinceNanos));
            }
        };
    }

    private BitSet blindTicksOf(Set<SimNode> machines) {
        BitSet blind = new BitSet();
        machines.forEach(machine -> blind.or(blindTicks.getOrDefault(machine, new BitSet())));
        return blind;
    }

    private void interrupted(Link link) {
        interrupted(link.from);
        interrupted(link.to);
    }

    /** Only the registry can tell a node of one that has joined after it. */
    private boolean isAlone(SimNode machine) {
        ClusterView view = requireNonNull(machine.life()).node.view();
        return cluster.nodes().stream()
                .noneMatch(peer -> !peer.equals(machine) && isAwake(peer) && view.node(peer.id()) != null);
    }

    private static boolean isAwake(SimNode machine) {
        return machine.isServing() && !machine.process().isPaused();
    }

    private boolean reachesRegistry(SimNode machine) {
        SimRegistry registry = cluster.registry();
        return registry.isPrompt()
                && !machine.endpoint().to(registry.endpoint()).isHindered()
                && !registry.endpoint().to(machine.endpoint()).isHindered();
    }

    private long timerErrorNanos() {
        return Stream.concat(
                        Stream.of(cluster.registry().clock),
                        cluster.nodes().stream().map(machine -> machine.clock))
                .mapToLong(clock -> clock.timerErrorNanos())
                .sum();
    }

    private int tickNow() {
        return tickAt(cluster.world().nowNanos());
    }

    private static int tickAt(long nanos) {
        return (int) (nanos / TICK_NANOS);
    }
}
