package io.streamlift.registry.work;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.placement.Placement;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Shape;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The quorum that a stream should be given, with the nodes as they are now. A promotion needs every member of the new
 * quorum, so a target holds only nodes that are up. Made for one query and thrown away.
 */
final class Targets {
    /** The lowest at which a stream survives a lost disk by itself. */
    private static final int SAFE_FACTOR = 3;

    private final NodeTable nodes;
    private final Zones zones;
    private final Placement anywhere;
    private final NodeList avoided;
    private final NodeList avoidedAndFull;
    private final Map<Long, Placement> pools = new HashMap<>();
    private final Map<NodeList, Placement> poolsWithout = new HashMap<>();

    Targets(NodeTable nodes, Waves waves) {
        this(nodes, waves, NodeList.EMPTY);
    }

    /** Targets that add none of these nodes to a quorum, and keep none of them whose disk is full. */
    Targets(NodeTable nodes, Waves waves, NodeList avoided) {
        zones = new Zones(nodes, waves);
        this.nodes = nodes;
        this.avoided = avoided;
        avoidedAndFull =
                avoided.filter(id -> nodes.exists(id) && nodes.get(id).health.full());
        anywhere = nodes.placement().avoiding(avoided);
    }

    /** The first of a slot's nodes, or none if it has too few. */
    static NodeList usualQuorum(NodeList usual, int factor) {
        return usual.size() < factor
                ? NodeList.EMPTY
                : NodeList.of(usual.stream().limit(factor).toArray());
    }

    /** The node that gets the stream's jobs, or nobody while too few are up and in touch to move it. */
    int worker(NodeList quorum) {
        int first = firstUsable(quorum);
        if (first == NodeList.NOBODY || nodes.cutFrom(first).isEmpty()) {
            return first;
        }
        // It plans no move that has a node which it cannot reach.
        NodeList usable = quorum.filter(id -> nodes.isUsableIn(quorum, id));
        return usable.filter(id -> nodes.cutFrom(id).isEmpty())
                .union(usable.filter(id -> nodes.cutFrom(id).count(quorum::contains) == 0))
                .union(usable)
                .union(NodeList.of(first))
                .get(0);
    }

    /** A member in a crash loop comes last. It still counts, since it can give its streams away between crashes. */
    private int firstUsable(NodeList quorum) {
        IntPredicate inTouch = id -> nodes.isInTouchWith(quorum, id);
        if (!quorum.majority(inTouch) || nodes.needsRecovery(quorum) || nodes.awaitsTestimony(quorum)) {
            return NodeList.NOBODY;
        }
        int steady = quorum.first(id -> nodes.isUsableIn(quorum, id));
        return steady != NodeList.NOBODY ? steady : quorum.first(inTouch);
    }

    boolean needsRepair(Shape shape) {
        return shape.owedFactor() != 0
                || awaitsMark(shape)
                || hasOverdue(shape.quorum())
                || needsExclusion(shape.quorum())
                || zones.canSpread(shape, anywhere);
    }

    boolean canRepair(Shape shape) {
        if (needsExclusion(shape.quorum()) || awaitsMark(shape) || (shape.owedFactor() != 0 && canRegrow(shape))) {
            return true;
        }
        return hasOverdue(shape.quorum())
                ? canReplace(shape.quorum(), NodeList.NOBODY)
                : zones.canSpread(shape, anywhere);
    }

    /** Empty if there is none for now. */
    NodeList forRepair(StreamName stream, Shape shape) {
        if (needsExclusion(shape.quorum())) {
            return shape.quorum().filter(nodes::isUp);
        }
        if (awaitsMark(shape)) {
            return shape.quorum();
        }
        if (shape.owedFactor() != 0 && canRegrow(shape)) {
            return regrow(stream, shape);
        }
        return hasOverdue(shape.quorum())
                ? mend(stream, shape.quorum())
                : zones.spread(shape, anywhere, nodes.slot(stream.slot()), stream.slot());
    }

    /** A machine that is back with an empty disk gets its own replicas again. Those of one that is gone are spread. */
    private NodeList mend(StreamName stream, NodeList quorum) {
        NodeList target = replace(stream, quorum, NodeList.NOBODY);
        if (target.isEmpty()) {
            return target;
        }
        // Clients look for the stream at its slot's home, which may be a node that has just inherited it.
        int home = nodes.slot(stream.slot()).first(_ -> true);
        NodeList settled = target.filter(id ->
                id == home || quorum.first(member -> nodes.get(member).seat == nodes.get(id).seat) != NodeList.NOBODY);
        return poolFor(quorum)
                .extendWidely(settled, quorum.size(), nodes.slot(stream.slot()), stream.slot(), stream.hashCode());
    }

    /** Whether a member that has been vouched for has yet to compare with one that has been down for a while. */
    private boolean needsExclusion(NodeList quorum) {
        return quorum.count(peer -> nodes.isDueForExclusion(peer)
                        && quorum.count(id -> nodes.mayExclude(id)
                                        && nodes.get(id).health.uncompared().contains(peer))
                                > 0)
                > 0;
    }

    /** No move could end before the mark of an exclusion's epoch is committed, and until the registry knows of that, it counts on no majority. */
    boolean awaitsMark(Shape shape) {
        return nodes.hasFifthVersion() && shape.formerFactor() != 0;
    }

    private boolean hasOverdue(NodeList quorum) {
        return quorum.count(id -> nodes.isOverdueIn(quorum, id)) > 0;
    }

    private boolean canRegrow(Shape shape) {
        return shape.quorum().all(nodes::isUp) && anywhere.canExtend(shape.quorum(), nextFactor(shape));
    }

    /** The owed factor. With too few nodes for that, a stream that one lost disk would stop is still given a third replica. */
    private int nextFactor(Shape shape) {
        boolean settles = nodes.hasFifthVersion()
                && shape.quorum().size() < SAFE_FACTOR
                && !anywhere.canExtend(shape.quorum(), shape.owedFactor());
        return settles ? Math.min(SAFE_FACTOR, shape.owedFactor()) : shape.owedFactor();
    }

    /** One node may have been given every recovered stream, and every slot too, and must not lead them all. */
    private NodeList regrow(StreamName stream, Shape shape) {
        int slot = stream.slot();
        return Placement.withSpreadLeader(
                anywhere.extend(shape.quorum(), nextFactor(shape), nodes.slot(slot), slot), slot);
    }

    boolean canAdvance(Wave wave, NodeList quorum) {
        return switch (wave.kind) {
            case UPGRADE -> pool(wave).canExtend(keptByUpgrade(wave, quorum), wave.spec.factor());
            case DRAIN -> canReplace(quorum, wave.drained);
            case REBALANCE -> true; // It depends on the slot, which a shape does not tell.
        };
    }

    /** Empty if there is none for now. */
    NodeList forWave(Wave wave, StreamName stream, NodeList quorum) {
        return switch (wave.kind) {
            case UPGRADE -> canAdvance(wave, quorum) ? upgrade(wave, stream, quorum) : NodeList.EMPTY;
            case DRAIN -> replace(stream, quorum, wave.drained);
            case REBALANCE -> {
                NodeList usual = usualQuorum(nodes.slot(stream.slot()), quorum.size());
                yield usual.all(id -> anywhere.accepts(id)
                                || (quorum.contains(id) && nodes.isUsableIn(usual, id) && mayStayIn(quorum, id)))
                        ? usual
                        : NodeList.EMPTY;
            }
        };
    }

    private NodeList upgrade(Wave wave, StreamName stream, NodeList quorum) {
        NodeList kept = keptByUpgrade(wave, quorum);
        if (wave.spec.onto().isEmpty()) {
            return place(stream, quorum, kept, wave.spec.factor());
        }
        NodeList target = pool(wave).extend(kept, wave.spec.factor(), wave.usualOnto(stream.slot()), stream.slot());
        // A follower that happens to be on the list would otherwise lead every stream it has.
        return kept.isEmpty() || kept.contains(quorum.get(0))
                ? target
                : Placement.withSpreadLeader(target, stream.slot());
    }

    private NodeList keptByUpgrade(Wave wave, NodeList quorum) {
        NodeList kept = quorum.filter(id ->
                nodes.isUsableIn(quorum, id) && mayStayIn(quorum, id) && !nodes.get(id).draining && wave.allows(id));
        NodeList withRoom = kept.filter(nodes::takesAppends);
        boolean wouldFreeze =
                quorum.majority(nodes::takesAppends) && 2 * (kept.size() - withRoom.size()) >= wave.spec.factor();
        return wouldFreeze || withRoom.size() >= wave.spec.factor() ? withRoom : kept;
    }

    private boolean mayStayIn(NodeList quorum, int id) {
        return (!nodes.isOverdueIn(quorum, id) || nodes.replays(OldRule.WAVES_GO_BY_WHO_IS_UP))
                && !avoidedAndFull.contains(id);
    }

    private boolean canReplace(NodeList quorum, int leaving) {
        NodeList kept = keptBesides(quorum, leaving);
        return kept.all(id -> nodes.isUsableIn(quorum, id)) && poolFor(quorum).canExtend(kept, quorum.size());
    }

    private NodeList replace(StreamName stream, NodeList quorum, int leaving) {
        return canReplace(quorum, leaving)
                ? place(stream, quorum, keptBesides(quorum, leaving), quorum.size())
                : NodeList.EMPTY;
    }

    private NodeList keptBesides(NodeList quorum, int leaving) {
        return quorum.filter(id -> id != leaving && !nodes.isOverdueIn(quorum, id) && !avoidedAndFull.contains(id));
    }

    /** If the stream needs a new first, its slot's home is the best, since clients look there. */
    private NodeList place(StreamName stream, NodeList quorum, NodeList kept, int factor) {
        NodeList usual = nodes.slot(stream.slot());
        NodeList target = poolFor(quorum).extend(kept, factor, usual, stream.slot());
        int home = usual.first(_ -> true);
        return !target.contains(quorum.get(0)) && target.contains(home)
                ? NodeList.of(home).union(target)
                : target;
    }

    /** A member that is cut off from only this quorum, or full, may still take other streams, but must not be chosen to replace itself. */
    private Placement poolFor(NodeList quorum) {
        NodeList cutOff = quorum.filter(
                id -> anywhere.accepts(id) && (!nodes.isUsableIn(quorum, id) || nodes.isOverdueIn(quorum, id)));
        if (cutOff.isEmpty()) {
            return anywhere;
        }
        int worker = firstUsable(quorum);
        NodeList without = worker == NodeList.NOBODY
                ? cutOff
                : cutOff.union(nodes.get(worker).health.unreachable());
        return poolsWithout.computeIfAbsent(without, _ -> anywhere.within(id -> !without.contains(id)));
    }

    private Placement pool(Wave wave) {
        return wave.spec.onto().isEmpty()
                ? anywhere
                : pools.computeIfAbsent(wave.id, _ -> wave.pool().avoiding(avoided));
    }
}
