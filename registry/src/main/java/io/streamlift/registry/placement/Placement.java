package io.streamlift.registry.placement;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Chooses quorums from one set of nodes. Immutable, and the same arguments always give the same choice. */
public final class Placement {
    /** Enough neighbours in the ring to meet every zone that is not much smaller than the others. */
    private static final int WITNESS_CANDIDATES = 8;

    /** With more targets, a lost node's dozen peers could send no faster, and each would have more to compare with after a crash. */
    private static final int REPAIR_TARGETS = 12;

    private final Ring ring;
    private final int[] accepting;

    public Placement(List<Site> sites) {
        this(new Ring(sites));
    }

    private Placement(Ring ring) {
        this.ring = ring;
        accepting = ring.accepting();
    }

    /** A placement that knows only some of these nodes. */
    public Placement within(IntPredicate allowed) {
        return new Placement(
                ring.sites().stream().filter(site -> allowed.test(site.id())).toList());
    }

    /** The same placement, but that these nodes accept nothing. */
    public Placement avoiding(NodeList nodes) {
        return nodes.isEmpty() ? this : new Placement(ring.closing(nodes));
    }

    List<Site> sites() {
        return ring.sites();
    }

    public boolean accepts(int node) {
        return ring.accepts(node);
    }

    boolean isTight(int node) {
        return ring.isTight(node);
    }

    boolean isInZone(int node, String zone) {
        return ring.isInZone(node, zone);
    }

    /** The nodes that accept replicas, in ring order. */
    public NodeList accepting() {
        return NodeList.of(accepting);
    }

    public boolean canExtend(NodeList kept, int factor) {
        return kept.size() + accepting.length - kept.count(this::accepts) >= factor;
    }

    /**
     * A quorum that begins with as many of the kept nodes as fit. It is smaller than the factor only if the nodes run
     * out. Each further node is from the zone used least so far. Within that, a node with room on its disk comes first,
     * and then one of the slot's usual nodes.
     */
    public NodeList extend(NodeList kept, int factor, NodeList usual, int slot) {
        int scrambled = scramble(slot);
        NodeList begun = kept;
        if (kept.isEmpty() && accepting.length > 0) {
            int roomy = usual.first(node -> accepts(node) && !ring.isTight(node));
            int home = roomy != NodeList.NOBODY ? roomy : usual.first(this::accepts);
            begun = NodeList.of(home != NodeList.NOBODY ? home : accepting[slot % accepting.length]);
        }
        return grow(begun, factor, usual, scrambled % Ring.WINDOW, ring::isTight);
    }

    /**
     * As {@link #extend}, but each further node is any of the dozen nearest to the first that are as good as its usual choice, picked
     * by the hash. So a lost node's replicas are spread, and however many nodes are lost, peers stay within a stretch of the ring.
     */
    public NodeList extendWidely(NodeList kept, int factor, NodeList usual, int slot, int hash) {
        NodeList quorum = kept;
        while (!quorum.isEmpty() && quorum.size() < factor) {
            NodeList longer = extend(quorum, quorum.size() + 1, usual, slot);
            if (longer.size() == quorum.size()) {
                break;
            }
            int[] chosen = quorum.stream().toArray();
            int usualCost = cost(longer.get(chosen.length), chosen, chosen.length, ring::isTight);
            int[] targets = Arrays.stream(ring.around(chosen[0], REPAIR_TARGETS))
                    .filter(node -> cost(node, chosen, chosen.length, ring::isTight) == usualCost)
                    .limit(REPAIR_TARGETS)
                    .toArray();
            quorum = targets.length == 0
                    ? longer
                    : quorum.union(NodeList.of(targets[Math.floorMod(hash, targets.length)]));
        }
        return extend(quorum, factor, usual, slot);
    }

    /**
     * The node's witnesses: the nearest fit nodes after it in the ring, from as many zones as they can be. So every node
     * witnesses about as many others as witness it, and the choice costs the same in a cluster of any size.
     */
    public NodeList witnessesOf(int node, IntPredicate fit, int wanted) {
        NodeList neighbours = NodeList.of(ring.following(node, fit, WITNESS_CANDIDATES));
        NodeList otherZonesFirst = neighbours
                .filter(other -> ring.zoneOf(other) != ring.zoneOf(node))
                .union(neighbours);
        return shrink(otherZonesFirst, Math.min(neighbours.size(), wanted));
    }

    /** Up to so many of the nodes that are nearest to this one in the ring. */
    public NodeList neighboursOf(int node, int limit) {
        return NodeList.of(ring.nearest(node, limit));
    }

    /** The same nodes, with a first that varies evenly by slot. */
    public static NodeList withSpreadLeader(NodeList quorum, int slot) {
        return NodeList.of(quorum.get(scramble(slot) / Ring.WINDOW % quorum.size()))
                .union(quorum);
    }

    /** A row for the slot table, which outlasts the state of any disk. */
    NodeList row(int home, int variant) {
        return grow(NodeList.of(home), Limits.MAX_FACTOR, NodeList.EMPTY, variant, _ -> false);
    }

    private NodeList grow(NodeList kept, int factor, NodeList usual, int variant, IntPredicate tight) {
        if (kept.isEmpty() || kept.size() == factor) {
            return kept;
        }
        if (kept.size() > factor) {
            return shrink(kept, factor);
        }
        int[] chosen = new int[factor];
        int count = kept.size();
        for (int i = 0; i < count; i++) {
            chosen[i] = kept.get(i);
        }
        // A stream that lives away from its slot would bring its owner a stranger's peers, and every slot others.
        int[] candidates = candidates(usual.contains(chosen[0]) ? usual : NodeList.EMPTY, chosen[0], variant);
        while (count < factor) {
            int next = best(candidates, chosen, count, tight);
            if (next == NodeList.NOBODY) {
                break;
            }
            chosen[count++] = next;
        }
        return NodeList.of(Arrays.copyOf(chosen, count));
    }

    /** Keeps the first node, and then each time the earliest of those whose zone is used least. */
    private NodeList shrink(NodeList kept, int factor) {
        int[] chosen = new int[factor];
        for (int count = 0; count < factor; count++) {
            int least = Integer.MAX_VALUE;
            for (int i = 0; i < kept.size(); i++) {
                int sharing = sharingZone(kept.get(i), chosen, count);
                if (sharing < least) {
                    least = sharing;
                    chosen[count] = kept.get(i);
                }
            }
        }
        return NodeList.of(chosen);
    }

    private int[] candidates(NodeList usual, int owner, int variant) {
        int[] successors = ring.successors(owner, variant);
        int[] all = new int[usual.size() + successors.length];
        for (int i = 0; i < usual.size(); i++) {
            all[i] = usual.get(i);
        }
        System.arraycopy(successors, 0, all, usual.size(), successors.length);
        return all;
    }

    private int best(int[] candidates, int[] chosen, int count, IntPredicate tight) {
        int best = NodeList.NOBODY;
        int least = Integer.MAX_VALUE;
        for (int i = 0; i < candidates.length && least > 0; i++) {
            int cost = cost(candidates[i], chosen, count, tight);
            if (cost < least) {
                least = cost;
                best = candidates[i];
            }
        }
        return best;
    }

    /** Zones come first, and then room. It is the largest number if the node cannot be added. */
    private int cost(int node, int[] chosen, int count, IntPredicate tight) {
        int sharing = accepts(node) ? sharingZone(node, chosen, count) : Integer.MAX_VALUE;
        return sharing == Integer.MAX_VALUE ? sharing : 2 * sharing + (tight.test(node) ? 1 : 0);
    }

    /** How many of the chosen are in the node's zone, or the largest number if it is one of them. */
    private int sharingZone(int node, int[] chosen, int count) {
        int sharing = 0;
        for (int i = 0; i < count; i++) {
            if (chosen[i] == node) {
                return Integer.MAX_VALUE;
            }
            sharing += ring.zoneOf(chosen[i]) == ring.zoneOf(node) ? 1 : 0;
        }
        return sharing;
    }

    /** A first node may be picked by the slot's remainder, so the other choices must not follow that too. */
    private static int scramble(int slot) {
        return (slot * 0x9E3779B1) >>> 12;
    }
}
