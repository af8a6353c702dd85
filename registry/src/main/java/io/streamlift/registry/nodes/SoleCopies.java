package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Counts the streams of which one node's disk may hold the only copy of an acknowledged event. Every way of retiring a
 * node asks this first. Made for one request and thrown away.
 */
public final class SoleCopies {
    /** Streams that would have no majority left. */
    long doomed;

    /** Those of them that were meant to survive a lost disk, and have lost one already. */
    long doomedReplicated;

    /** Streams that are lost already, and that a recovery may have to take from this disk. */
    long lost;

    /** Streams that keep a majority, but need the disk of a node that is retired already, or would then. A recovery may need this one too. */
    public long stranded;

    /** Streams whose remaining majority includes a member that has crashed, and may have forgotten what this disk has. */
    public long unproven;

    /** Those among the {@link #unproven} whose other members have yet to catch up after an exclusion. No vouch helps them. */
    public long catchingUp;

    /** Streams that were being copied to it from a lone owner that has crashed, and may have forgotten what this disk has. */
    public long unasked;

    /** Streams at factor 1 on nodes that are down or await testimony, whose disks only this one can show to be old. */
    public long witnessed;

    /** Lost streams that it still has a copy of, from before they left it. */
    long leftOver;

    /** Other streams that have left it, and whose copies it has not freed, of which fewer than two sound ones may remain. */
    public long unconfirmed;

    /** Streams that have gone on without it, or would, only because the operator has vouched for their other members. */
    public long vouchedAway;

    /** Whether {@link #unproven}, {@link #unasked} and {@link #unconfirmed} cannot be told until the peers have reported on the probe. */
    public boolean pending;

    /** Streams that the node may still be acknowledging events of, since too few of their other members have shunned it. */
    public long unfenced;

    /** Whether a node that looks up still relies on it as a witness. If it has died meanwhile, {@link #witnessed} will grow. */
    public boolean witnessPending;

    /**
     * The nodes with streams at factor 1 that have it as a witness, but that their other witnesses could verify. That lasts only until
     * one of those restarts.
     */
    public final Set<NodeEntry> spareWitnessOf = new TreeSet<>(Comparator.comparingInt(NodeEntry::id));

    private final NodeTable nodes;
    private final NodeEntry node;
    private final long probe;
    private final boolean byForce;
    private final Set<Integer> unvouched = new TreeSet<>();
    private final Set<Integer> partners = new TreeSet<>();

    /** The quorums that need a recovery and do not list the node. */
    private final Set<NodeList> lostElsewhere = new HashSet<>();

    /** That probe was begun after the request was first made: see {@link RetirementCheck}. */
    public SoleCopies(Tables tables, NodeEntry node, long probe, boolean byForce) {
        this.byForce = byForce;
        this.node = node;
        nodes = tables.nodes;
        this.probe = probe;
        tables.census.forEach(this::add);
        vouchedAway += tables.drops.countExcluded(node.id());
        leftOver = countLeft(tables, lostElsewhere::contains);
        Predicate<NodeList> looksHeld = quorum -> !lostElsewhere.contains(quorum) && isHeldBy(quorum, this::mayBeSound);
        unconfirmed = countLeft(tables, looksHeld.negate()) - leftOver;
        pending |= countLeft(tables, looksHeld.and(quorum -> !isHeldBy(quorum, this::isShownSound))) > 0;
    }

    /** Leaves out the streams that are counted already because it is their sync node. */
    private long countLeft(Tables tables, Predicate<NodeList> test) {
        return tables.drops.countShapes(node.id(), shape -> {
            NodeList quorum = shape.quorum();
            boolean counted = shape.lists(node.id()) && (nodes.needsRecovery(quorum) || isUnasked(quorum));
            return !counted && test.test(quorum);
        });
    }

    private boolean isUnasked(NodeList quorum) {
        return quorum.size() == 1 && isNeededBy(nodes.get(quorum.get(0)));
    }

    public long total() {
        return doomed + lost + stranded + unproven + unasked + witnessed + leftOver + unconfirmed;
    }

    /** The members of the {@link #unproven} streams that need the node's word. */
    public NodeList unvouched() {
        return NodeList.of(unvouched.stream().mapToInt(Integer::intValue).toArray());
    }

    /** The members of its quorums that are up, and may still have dealings with it. */
    public NodeList partners() {
        return NodeList.of(partners.stream().mapToInt(Integer::intValue).toArray());
    }

    /** Whether the node has answered one of those since the request. */
    public boolean isReached() {
        return partners.stream()
                .map(id -> nodes.get(id).health)
                .anyMatch(health -> health.probe() >= probe && health.reached().contains(node.id()));
    }

    public String describe() {
        String name = "'" + node.name() + "'";
        List<String> counts = new ArrayList<>();
        if (doomed > 0) {
            counts.add(doomed + " streams would be lost with node " + name);
        }
        if (lost > 0) {
            counts.add(lost + " streams are lost, and " + name
                    + " may have their last copy, which `streamlift stream recover` can use");
        }
        if (stranded > 0) {
            counts.add(stranded + " streams cannot go on without `streamlift stream recover`, and " + name
                    + " may have their best copy");
        }
        if (catchingUp > 0) {
            counts.add(catchingUp + " streams may have events that are only on " + name
                    + ", since they have excluded members after a vouch and the others have yet to catch up");
        }
        if (unproven > catchingUp) {
            counts.add((unproven - catchingUp) + " streams may have events that are only on " + name
                    + ", which has yet to vouch for "
                    + unvouched.stream().map(id -> nodes.get(id).name()).collect(Collectors.joining(", "))
                    + " after a crash");
        }
        if (unasked > 0) {
            counts.add(unasked + " streams were being copied to " + name
                    + " when their only node crashed, and may have events that are only there");
        }
        if (witnessed > 0) {
            counts.add(witnessed
                    + " streams at factor 1 are on nodes that are down or have just restarted, and only their witness "
                    + name + " can tell whether those nodes' disks have all their events");
        }
        if (leftOver > 0) {
            counts.add(name + " may have the last copy of " + leftOver
                    + (lostElsewhere.stream().allMatch(nodes::isLost) ? " lost" : " lost or waiting")
                    + " streams that had left it, which `streamlift stream recover` can use");
        }
        if (unconfirmed > 0) {
            counts.add(name + " still has copies of " + unconfirmed
                    + " streams that have left it, and whose new nodes are down or have yet to read theirs back");
        }
        return String.join("; ", counts);
    }

    private void add(Shape shape, long streams) {
        NodeList quorum = shape.quorum();
        if (!shape.lists(node.id())) {
            if (nodes.needsRecovery(quorum)) {
                lostElsewhere.add(quorum);
            }
            addIfWitnessed(quorum, streams);
            return;
        }
        if (quorum.contains(node.id())) {
            quorum.filter(id -> id != node.id() && isPartner(nodes.get(id))).stream()
                    .forEach(partners::add);
        }
        if (nodes.isLost(quorum)) {
            lost += streams;
        } else if (nodes.wouldBeLostWith(quorum, node.id())) {
            doomed += streams;
            doomedReplicated += quorum.majority(id -> id != node.id())
                            || (!nodes.replays(OldRule.OWED_FACTOR_OVERLOOKED) && shape.isOwedAThirdMember())
                    ? streams
                    : 0;
        } else if (nodes.needsRecoveryWithout(quorum, node.id())) {
            stranded += streams;
        } else if (quorum.contains(node.id()) && nodes.hasFifthVersion() && shape.needsEveryMember()) {
            unproven += streams;
            catchingUp += streams;
            quorum.filter(id -> id != node.id()).stream().forEach(unvouched::add);
        } else if (quorum.contains(node.id())) {
            NodeList others =
                    quorum.filter(id -> id != node.id() && !nodes.get(id).isRetired());
            NodeList independent = others.filter(id -> !isNeededBy(nodes.get(id)));
            if (quorum.majority(independent::contains)) {
                vouchedAway += others.count(id -> nodes.mayExclude(id) && needsWordOf(node.id(), nodes.get(id))) > 0
                        ? streams
                        : 0;
                pending |= !quorum.majority(id -> independent.contains(id) && hasReported(nodes.get(id)));
                unfenced += quorum.majority(id -> independent.contains(id) && !isPartner(nodes.get(id))) ? 0 : streams;
            } else {
                unproven += streams;
                others.filter(id -> !independent.contains(id)).stream().forEach(unvouched::add);
            }
        } else if (isUnasked(quorum)) {
            unasked += streams;
        } else if (quorum.size() == 1) {
            NodeEntry owner = nodes.get(quorum.get(0));
            pending |= !hasReported(owner);
            unfenced += isPartner(owner) ? streams : 0;
            addIfWitnessed(quorum, streams);
        }
    }

    /** Nobody may have met the damage in a single copy, so that stands in for a left one only once it has been read back. */
    private boolean isHeldBy(NodeList quorum, Predicate<NodeEntry> holds) {
        return quorum.size() > 1 && quorum.majority(id -> holds.test(nodes.get(id)));
    }

    /** A peer that has yet to compare with this node cannot report in full while the node is away, so it is not waited for. */
    private boolean mayBeSound(NodeEntry peer) {
        boolean awaitsNode = peer.health.probe() >= probe && awaitsComparison(peer);
        return peer.isUp() && !awaitsNode && (!hasReported(peer) || nodes.isProvenOrVouchedFor(peer.id()));
    }

    private boolean isShownSound(NodeEntry peer) {
        return peer.isUp() && hasReported(peer) && nodes.isProvenOrVouchedFor(peer.id());
    }

    /** An owner that runs replaces a witness that is leaving, and its heartbeat shows when it has changed over. */
    public static boolean replacesWitnesses(NodeEntry owner) {
        return owner.isUp() && !owner.awaitsTestimony();
    }

    private void addIfWitnessed(NodeList quorum, long streams) {
        NodeEntry owner = nodes.get(quorum.get(0));
        if (quorum.size() == 1 && DiskVerification.hingesOn(nodes, owner, node.id(), _ -> false)) {
            boolean replacesIt = replacesWitnesses(owner) && !isPassedOver(owner);
            witnessed += replacesIt ? 0 : streams;
            witnessPending |= replacesIt;
        } else if (quorum.size() == 1
                && !nodes.replays(OldRule.TESTIMONY_STANDS)
                && Testimonies.mayBeAsked(node, owner)) {
            spareWitnessOf.add(owner);
        }
    }

    /** The last report of a peer that has just been vouched for may be from before that. */
    private static boolean isNeededBy(NodeTable nodes, int node, NodeEntry peer) {
        boolean isVouchedFor = nodes.replays(OldRule.NO_EXCLUSIONS)
                ? !nodes.replays(OldRule.VOUCHES_BY_ATTEMPT) && peer.isUp() && peer.disk.vouchedBoot == peer.boot
                : nodes.mayExclude(peer.id());
        return !isVouchedFor && needsWordOf(node, peer);
    }

    private boolean isNeededBy(NodeEntry peer) {
        return isNeededBy(nodes, node.id(), peer);
    }

    /** One that has just started after a crash has yet to say whom it needs. */
    static NodeList peersThatNeed(NodeTable nodes, int node) {
        return NodeList.of(nodes.all().stream()
                .filter(peer ->
                        !peer.isRetired() && (isNeededBy(nodes, node, peer) || (!peer.compared && peer.sequence == 0)))
                .mapToInt(NodeEntry::id)
                .toArray());
    }

    /** A peer that went down without a farewell may have crashed, and would then need it as soon as it is back. */
    static boolean needsWordOf(int node, NodeEntry peer) {
        NodeHealth health = peer.health;
        if (health.witnesses().contains(node)
                || (!peer.compared && health.uncompared().contains(node))) {
            return true;
        }
        boolean stoppedCleanly = peer.farewell && peer.compared;
        return !peer.isUp() && !(health.audited() && (stoppedCleanly || peer.shunned.contains(node)));
    }

    /** A peer that has shunned the node has had all their dealings witnessed, and resumes them only with the registry's knowledge. */
    private boolean isPartner(NodeEntry peer) {
        return peer.isUp() && !peer.shunned.contains(node.id());
    }

    /**
     * No probe reaches a peer that gets no answers, so force goes by its last report. If it has crashed since, or does so before it
     * hears of the retirement, its next boot makes it need the retired disk: see {@link RetirementCheck#part}.
     */
    private boolean isPassedOver(NodeEntry peer) {
        return byForce && !nodes.replays(OldRule.FORCE_AWAITS_EVERY_PEER) && peer.isUnanswered();
    }

    /** Nodes that fail together all look up and proven for some seconds, and longer if their heartbeats are late. */
    boolean hasReported(NodeEntry peer) {
        // The audit lags behind the comparison, and finds the replicas that it has left in doubt.
        return !peer.isUp()
                || ((peer.health.probe() >= probe || isPassedOver(peer))
                        && peer.health.audited()
                        && !awaitsComparison(peer));
    }

    private boolean awaitsComparison(NodeEntry peer) {
        return peer.health.uncompared().contains(node.id()) && !nodes.mayExclude(peer.id());
    }
}
