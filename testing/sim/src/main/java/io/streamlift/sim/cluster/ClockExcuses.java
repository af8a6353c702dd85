package io.streamlift.sim.cluster;

import static io.streamlift.sim.check.WrongClocks.TOLERANCE_MILLIS;

import io.streamlift.node.log.Run;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.ClusterTime;
import io.streamlift.sim.check.WrongClocks;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows which nodes cannot know the time, and tells {@link WrongClocks}. A wrong clock counts only until the registry
 * has told its node what a majority of the clocks says.
 */
final class ClockExcuses {
    static final Duration AGREEMENT_KEPT = Duration.ofMillis(WrongClocks.AGREEMENT_KEPT_MILLIS);

    /** How long a clock's vote may outlast its correction. */
    private static final long VOTE_MILLIS = 15_000;

    /** A node does not go by an answer that took longer. */
    private static final long PROMPT_MILLIS = 2_000;

    /** One process's doubt: the errors of the times that it cannot rule out. */
    private static final class Doubt {
        final Set<Long> errorsMillis = new TreeSet<>();
        boolean agreed;
        long askedMillis;

        /** Errors that most clocks agreed on. Each lasts until {@link #agreedForMillis} has reached its value. */
        final Map<Long, Long> agreedErrorsMillis = new TreeMap<>();

        long agreedForMillis;
        long agreedAtMillis;

        /** The error is rounded outwards to a second, since it differs a little in each answer. */
        void keep(long errorMillis) {
            long rounded = Long.signum(errorMillis) * Math.ceilDiv(Math.abs(errorMillis), 1_000) * 1_000;
            agreedErrorsMillis.put(rounded, agreedForMillis + AGREEMENT_KEPT.toMillis());
        }

        /** Returns whether that has ruled out an error. */
        boolean agreedAt(long nowMillis) {
            agreedForMillis += agreed ? Math.min(nowMillis - agreedAtMillis, PROMPT_MILLIS) : 0;
            agreedAtMillis = nowMillis;
            agreed = true;
            boolean ruledOut = agreedErrorsMillis.values().removeIf(until -> until < agreedForMillis);
            ruledOut |= !errorsMillis.isEmpty();
            errorsMillis.clear();
            return ruledOut;
        }

        Stream<Long> all() {
            return Stream.concat(errorsMillis.stream(), agreedErrorsMillis.keySet().stream());
        }
    }

    private final SimulatedCluster cluster;
    private final Map<String, Doubt> doubts = new HashMap<>();

    /** When each clock that has been wrong was corrected. */
    private final Map<String, Long> wrongUntilMillis = new HashMap<>();

    /** The same for each that has been out at all. */
    private final Map<String, Long> outUntilMillis = new HashMap<>();

    /** The nodes that most of the clocks have misled, and that have had no right time agreed since. */
    private final Set<String> misledNodes = new TreeSet<>();

    private WrongClocks.Misled misled = WrongClocks.Misled.NEVER;
    private long misledUntilNanos = Long.MAX_VALUE;
    private long mostSkewMillis;
    private boolean twoWereOut;

    ClockExcuses(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void started(SimNode machine) {
        doubts.put(machine.name(), new Doubt());
        doubt(machine, machine.clock.skewMillis());
    }

    void stepped(SimNode machine) {
        long skewMillis = machine.clock.skewMillis();
        stepped(machine.name(), skewMillis);
        if (skewMillis > 0 || !doubtOf(machine).agreed) {
            doubt(machine, skewMillis);
        }
    }

    void stepped(String clock, long skewMillis) {
        mostSkewMillis = Math.max(mostSkewMillis, Math.abs(skewMillis));
        outUntilMillis.put(clock, skewMillis == 0 ? nowMillis() : Long.MAX_VALUE);
        twoWereOut |= countLately(outUntilMillis) >= 2;
        cluster.streams().forEach(stream -> noteSkews(stream.history().clocks()));
        if (Math.abs(skewMillis) > TOLERANCE_MILLIS) {
            wrongUntilMillis.put(clock, Long.MAX_VALUE);
        } else {
            wrongUntilMillis.computeIfPresent(clock, (_, until) -> Math.min(until, nowMillis()));
        }
    }

    /** The node has had the registry's answer, which was given at that true time of day. */
    void told(SimNode machine, ClusterTime time, long trueMillis, long askedMillis) {
        Doubt doubt = doubtOf(machine);
        long earliest = time.earliestMillis() - trueMillis;
        long latest = time.latestMillis() - trueMillis;
        boolean wrong = Math.max(Math.abs(earliest), Math.abs(latest)) > TOLERANCE_MILLIS;
        if (wrong && mayBeMisled(time.agreed())) {
            misled = misled.and(earliest, latest);
            if (time.agreed()) {
                doubt.keep(earliest);
                doubt.keep(latest);
            }
            misledNodes.add(machine.name());
            misledUntilNanos = Long.MAX_VALUE;
            cluster.streams().forEach(this::nodesChanged);
        }
        if (time.agreed() && nowMillis() - askedMillis <= PROMPT_MILLIS && askedMillis >= doubt.askedMillis) {
            if (!wrong && misledNodes.remove(machine.name()) && misledNodes.isEmpty()) {
                // The node's shards hear of it a moment later.
                misledUntilNanos = cluster.world().nowNanos() + PROMPT_MILLIS * 1_000_000;
                cluster.streams().forEach(this::nodesChanged);
            }
            if (doubt.agreedAt(nowMillis())) {
                changed(machine);
            }
        } else if (!doubt.agreed && countLatelyWrong() > 0) {
            doubt(machine, earliest);
            doubt(machine, latest);
        }
        doubt.askedMillis = Math.max(doubt.askedMillis, askedMillis);
    }

    /** Whether some node still allows for a wrong time that most of the clocks agreed on. */
    boolean isWrongAgreementKept() {
        return doubts.values().stream().anyMatch(doubt -> !doubt.agreedErrorsMillis.isEmpty());
    }

    void nodesChanged(SimStream stream) {
        note(stream, stream.record().nodes().stream());
    }

    /** A leader that the record has just dropped goes on stamping events until it hears so. Its clock counts for those. */
    void sent(StreamMessage message) {
        if (message.body() instanceof StreamMessage.Replicate replicate) {
            SimStream stream = cluster.stream(message.stream());
            NodeList nodes = stream.record().nodes();
            int leader = replicate.ballot().node();
            if (!nodes.contains(leader) && replicate.slice().runs().stream().anyMatch(ClockExcuses::hasEvents)) {
                note(stream, IntStream.concat(nodes.stream(), IntStream.of(leader)));
                nodesChanged(stream);
            }
        }
    }

    /** Never by a single clock. An agreement takes half of them all. */
    private boolean mayBeMisled(boolean agreed) {
        long clocks = 1
                + cluster.registry().view().nodes().stream()
                        .filter(node -> node.state() != NodeInfo.State.RETIRED)
                        .count();
        long wrong = countLatelyWrong();
        return wrong >= 2 && (!agreed || 2 * wrong >= clocks);
    }

    private long countLatelyWrong() {
        return countLately(wrongUntilMillis);
    }

    private long countLately(Map<String, Long> untilMillis) {
        return untilMillis.values().stream()
                .filter(until -> until >= nowMillis() - VOTE_MILLIS)
                .count();
    }

    private void doubt(SimNode machine, long errorMillis) {
        if (Math.abs(errorMillis) > TOLERANCE_MILLIS) {
            doubtOf(machine).errorsMillis.add(errorMillis);
        }
        changed(machine);
    }

    private void changed(SimNode machine) {
        cluster.streams().stream()
                .filter(stream -> stream.record().nodes().stream()
                        .anyMatch(id -> cluster.machineOf(id).equals(machine)))
                .forEach(this::nodesChanged);
    }

    private void note(SimStream stream, IntStream nodes) {
        WrongClocks clocks = stream.history().clocks();
        noteSkews(clocks);
        clocks.misled(misled, misledUntilNanos);
        clocks.are(nodes.boxed()
                .flatMap(id -> doubtOf(cluster.machineOf(id)).all())
                .mapToLong(Long::longValue)
                .toArray());
    }

    private void noteSkews(WrongClocks clocks) {
        clocks.skewed(mostSkewMillis);
        if (twoWereOut) {
            clocks.twoWereOut();
        }
    }

    private Doubt doubtOf(SimNode machine) {
        return doubts.computeIfAbsent(machine.name(), _ -> new Doubt());
    }

    private static boolean hasEvents(Run run) {
        return run.events().count() > 0;
    }

    private long nowMillis() {
        return cluster.world().nowNanos() / 1_000_000;
    }
}
