package io.streamlift.sim.cluster;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.InternalStreams;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.DamagedException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;

/**
 * Every exception that the checks make, in one place. Each is earned by a fault that was really injected, and reaches
 * only as far as docs/reference/guarantees.md says that fault may.
 */
final class Excuses {
    private static final Duration HELD_UP = Duration.ofMillis(100);

    /** A ping, and two heartbeats. */
    private static final Duration BREAK_SHOWS = Duration.ofMillis(1_200);

    private record Replica(int node, StreamName stream) {}

    private final SimulatedCluster cluster;

    /** Ids whose disk may lack what it confirmed. Only these may be retired. */
    private final Set<Integer> harmed = new HashSet<>();

    /** The replicas that an id had when its disk was harmed. */
    private final Set<Replica> heldWhenHarmed = new HashSet<>();

    private final Set<UUID> wipedDirectories = new HashSet<>();
    private final Set<Integer> damaged = new HashSet<>();
    private final Set<Replica> unreadable = new HashSet<>();
    /** Replicas that a harmed disk holds less of than it did, and where they now end, until that disk is admitted. */
    private final Map<Replica, Long> shortened = new LinkedHashMap<>();

    /** The peers that have witnessed for each id since it was admitted, or since the cluster was last whole. */
    private final Map<Integer, Set<Integer>> witnesses = new HashMap<>();

    /** The ids for which one of those has come back on an old disk, and so may testify to less than it has witnessed. */
    private final Set<Integer> misled = new HashSet<>();

    /** The ids that have been put back to an old disk since the cluster was last whole. */
    private final Set<Integer> restored = new HashSet<>();

    /** The ids that the operator has retired by force without giving up what only their disks may hold. */
    private final Set<Integer> keptDisks = new HashSet<>();

    private final Set<Integer> booted = new HashSet<>();
    private final Set<Integer> restarted = new HashSet<>();

    private long lastHarmNanos = Long.MIN_VALUE;
    private long staleBreakUntilNanos;

    Excuses(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** The id's disk is wiped, or the operator has given it up. */
    void diskLost(int node) {
        lastHarmNanos = cluster.world().nowNanos();
        harmed.add(node);
        cluster.allStreams().stream()
                .filter(stream -> stream.record().lists(node))
                .forEach(stream -> heldWhenHarmed.add(new Replica(node, stream.name())));
    }

    void diskKept(int node) {
        keptDisks.add(node);
    }

    /**
     * Whether a stream that is not lost may wait for a recovery. The registry's word for that is not enough: one member must
     * have been retired with its disk kept, and another must have restarted, and so may need that disk's word.
     */
    boolean mayWaitForARetiredDisk(SimStream stream) {
        NodeList quorum = stream.record().quorum();
        IntPredicate retired = cluster.registry().view()::isRetired;
        return quorum.count(id -> retired.test(id) && keptDisks.contains(id)) > 0
                && quorum.count(id -> !retired.test(id) && restarted.contains(id)) > 0;
    }

    void witnessed(int node, int witness) {
        witnesses.computeIfAbsent(node, _ -> new HashSet<>()).add(witness);
    }

    void diskRestored(int id) {
        restored.add(id);
        witnesses.forEach((node, peers) -> {
            if (peers.contains(id)) {
                misled.add(node);
            }
        });
    }

    /** Whether an operator who vouched now would be right. The disk of a retired id never starts again. */
    boolean isNoDiskRestored() {
        return restored.stream().allMatch(cluster.registry().view()::isRetired);
    }

    void directoryWiped(UUID token) {
        wipedDirectories.add(token);
    }

    /** A directory can be given its id after it has been wiped, since its request was still on its way. */
    void joined(UUID token, int node) {
        if (wipedDirectories.contains(token)) {
            diskLost(node);
        }
    }

    /** Carries out a harm that the node may survive under its id, and notes what it took away. */
    void harm(SimNode machine, boolean isDamage, Runnable harm) {
        int node = machine.id();
        diskLost(node);
        if (isDamage) {
            damaged.add(node);
        }
        Autopsy before = machine.disk().autopsy();
        harm.run();
        try {
            Autopsy after = machine.disk().autopsy();
            cluster.allStreams().forEach(stream -> compare(new Replica(node, stream.name()), before, after));
        } catch (DamagedException fatal) {
            cluster.count("damage_that_retires");
        }
    }

    void booted(int node) {
        if (!booted.add(node)) {
            restarted.add(node);
        }
    }

    /** At factor 1, an old disk passes for good only if all who witnessed an append may have forgotten it, or on the operator's false word. */
    void admitted(int node, boolean vouched, boolean enoughWitnessesHarmed) {
        boolean mayPass = (misled.remove(node) && enoughWitnessesHarmed) || vouched;
        witnesses.remove(node);
        shortened.forEach((replica, ownEnd) -> {
            if (mayPass && replica.node == node && isOnlyCopy(replica)) {
                long end = Math.max(ownEnd, endOnSyncNodes(cluster.stream(replica.stream)));
                cluster.world()
                        .note("checker", replica.stream, "the only copy lost its events from " + end + " unnoticed");
                cluster.count("rollbacks_of_the_only_copy_unnoticed");
                cluster.stream(replica.stream).history().forgiveLossFrom(end);
            }
        });
        shortened.keySet().removeIf(replica -> replica.node == node);
    }

    /** No answer from before a rollback is on its way any more, so what came after it is held to every promise. */
    void clusterIsAtRest() {
        cluster.allStreams().stream()
                .filter(stream -> stream.history().isForgiven())
                .forEach(stream -> {
                    closeTailsPastLoss(stream);
                    stream.history().checkAgainAfterRollback();
                });
    }

    /**
     * A forced recovery may lose what the chosen copy lacks, and must keep all that it holds, committed or not.
     *
     * @param certainEnd a salvaged copy is all marked as committed, though it was so only up to here
     * @param skipsDamage whether it gives up events that nobody had deleted, whose retries may be stored anew
     */
    void recovering(SimStream stream, SimNode machine, long certainEnd, boolean skipsDamage) {
        Autopsy copy = machine.disk().autopsy();
        Durability.requireWholeAppends(stream, machine.id(), copy);
        long firstKept = stream.history().keeping().firstRecorded();
        long agreedEnd = Math.min(certainEnd, copy.committedEnd(stream.name()));
        long committed = Math.max(agreedEnd, firstKept);
        stream.history().divergesFrom(agreedEnd);
        // A copy that does not reach what is kept is of no use, and is given up whole.
        long idsFrom = copy.end(stream.name()) < firstKept ? firstKept : Math.min(firstKept, copy.floor(stream.name()));
        stream.history().forgiveLossFrom(committed);
        closeTailsPastLoss(stream);
        // A scenario that checks its streams itself makes appends that no history has.
        List<UUID> kept = cluster.checksRetentions() ? copy.ids(stream.name(), committed, Long.MAX_VALUE) : List.of();
        stream.history().checkAgain(kept, skipsDamage ? idsFrom : 0);
    }

    /** Every replica has been shown whole, so a disk that was rolled back and admitted counts in full again. */
    void clusterIsWhole() {
        harmed.removeIf(
                node -> !damaged.contains(node) && !cluster.registry().view().isRetired(node));
        witnesses.clear();
        misled.clear();
        restored.clear();
        heldWhenHarmed.removeIf(replica -> !isHarmed(replica.node));
    }

    boolean isRestored(int node) {
        return restored.contains(node);
    }

    boolean hasRestarted(int node) {
        return restarted.contains(node);
    }

    boolean isHarmed(int node) {
        return harmed.contains(node);
    }

    /**
     * Whether retiring this id loses a stream's second disk, and does so only to streams that were placed on disks that
     * were already gone. A stream that was there before should have been protected by the status that allowed the loss. An
     * exclusion or a recovery counts as the loss of a first disk, until repair has made up for it.
     */
    boolean hasLostASecondDisk(int node) {
        List<SimStream> doomed = cluster.allStreams().stream()
                .filter(stream -> wouldLoseSecondDisk(stream, node))
                .toList();
        boolean isOneOfTwo = cluster.allStreams().stream()
                .anyMatch(stream -> mayBeOwedAThirdMember(stream)
                        && stream.record().quorum().contains(node));
        return isHarmed(node)
                && (!doomed.isEmpty() || isOneOfTwo)
                && doomed.stream().noneMatch(this::wasOnALostDisk);
    }

    private boolean mayBeOwedAThirdMember(SimStream stream) {
        return stream.record().factor() == 2
                && (InternalStreams.contains(stream.name())
                        || cluster.exclusions().lastEpochOf(stream) > 0
                        || stream.record().recovery().epoch() > 0);
    }

    private boolean wouldLoseSecondDisk(SimStream stream, int node) {
        NodeList quorum = stream.record().quorum();
        return quorum.contains(node)
                && !stream.needsRecovery()
                && quorum.majority(id -> id != node)
                && !quorum.majority(
                        id -> id != node && !cluster.registry().view().isRetired(id));
    }

    private boolean wasOnALostDisk(SimStream stream) {
        return stream.record().quorum().stream()
                .anyMatch(id -> heldWhenHarmed.contains(new Replica(id, stream.name())));
    }

    boolean mayFindDamage(SimNode machine) {
        return damaged.contains(machine.id());
    }

    void brokenLinkNoticed(long brokeNanos) {
        long now = cluster.world().nowNanos();
        if (now - brokeNanos > HELD_UP.toNanos()) {
            staleBreakUntilNanos = now + BREAK_SHOWS.toNanos();
        }
    }

    /** Whether a node has just been told of a link that broke long ago, and so may report a sound peer as unreachable. */
    boolean mayReportAStaleBreak() {
        return cluster.world().nowNanos() < staleBreakUntilNanos;
    }

    boolean wasAnyHarmedSince(long nanos) {
        return lastHarmNanos >= nanos;
    }

    /** The node's copy has been seen to be whole again. */
    void mended(int node, SimStream stream) {
        unreadable.remove(new Replica(node, stream.name()));
    }

    /**
     * Whether the stream's only copy has damaged history. It must then fail, rather than show a gap. {@link OtherCopies} sees
     * to it that the system neither deleted nor overlooks a sound copy.
     */
    boolean mayBeUnreadable(SimStream stream) {
        NodeList quorum = stream.record().quorum();
        return quorum.size() == 1 && unreadable.contains(new Replica(quorum.get(0), stream.name()));
    }

    boolean mayBeCalledLost(SimStream stream) {
        return stream.isLost() || mayBeUnreadable(stream);
    }

    /** Subscribers that are past the loss, or may yet be told an end that is, cannot go on. The others must. */
    private void closeTailsPastLoss(SimStream stream) {
        cluster.clients().stream()
                .flatMap(client -> client.tails().stream())
                .filter(tail -> tail.stream().equals(stream))
                .filter(tail -> stream.needsRecovery()
                        || tail.nextPosition() == Request.END
                        || !stream.history().isChecked(tail.nextPosition() - 1))
                .toList()
                .forEach(SimTail::close);
    }

    private void compare(Replica replica, Autopsy before, Autopsy after) {
        long end = after.end(replica.stream);
        if (end < before.end(replica.stream)) {
            shortened.put(replica, end);
        }
        if (after.intactEnd(replica.stream) < end) {
            unreadable.add(replica);
        }
    }

    /** What a sync node has of the present plan is not lost with the owner's disk. */
    private long endOnSyncNodes(SimStream stream) {
        StreamRecord record = stream.record();
        return record.next().stream()
                .filter(id -> !record.quorum().contains(id) && !isHarmed(id))
                .mapToObj(id -> cluster.machineOf(id).disk().autopsy())
                .filter(disk -> disk.copyEpoch(stream.name()) == record.epoch())
                .mapToLong(disk -> disk.end(stream.name()))
                .max()
                .orElse(0);
    }

    private boolean isOnlyCopy(Replica replica) {
        return cluster.stream(replica.stream).record().quorum().equals(NodeList.of(replica.node));
    }
}
