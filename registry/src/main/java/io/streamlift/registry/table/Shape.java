package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.LastExclusion;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Row} without what differs from stream to stream. Placement keeps shapes few, so counts by shape answer most questions with no scan.
 *
 * @param formerFactor that of the stream's {@link LastExclusion}
 * @param isHalfRestored whether a restore that keeps appends out has begun on the stream, and has not said that it has ended
 */
public record Shape(
        NodeList quorum,
        NodeList next,
        long chosen,
        long mover,
        int owedFactor,
        int formerFactor,
        boolean isHalfRestored) {
    public static Shape of(Row row) {
        return new Shape(
                row.record().quorum(),
                row.record().next(),
                row.chosen(),
                row.mover(),
                row.owedFactor(),
                row.lastExclusion().formerFactor(),
                row.isBeingRestored() && row.record().mayBeHalfRestored());
    }

    /** Quorums are runs of neighbouring ids, which the usual multiplier of 31 maps onto each other. */
    @Override
    public int hashCode() {
        return mix(mix(31 * Long.hashCode(chosen * 0x9E3779B1L + mover) + quorum.size(), quorum), next);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Shape shape
                && quorum.equals(shape.quorum)
                && next.equals(shape.next)
                && chosen == shape.chosen
                && mover == shape.mover
                && owedFactor == shape.owedFactor
                && formerFactor == shape.formerFactor
                && isHalfRestored == shape.isHalfRestored;
    }

    private static int mix(int seed, NodeList nodes) {
        int hash = seed;
        for (int i = 0; i < nodes.size(); i++) {
            hash = (hash + nodes.get(i)) * 0x9E3779B1;
        }
        return hash;
    }

    public boolean isMoving() {
        return !next.isEmpty();
    }

    /** Whether the stream was meant to survive a lost disk, and has given up a member in an exclusion or a recovery. */
    public boolean isOwedAThirdMember() {
        return quorum.size() == 2 && owedFactor >= 3;
    }

    /** Whether an exclusion may have left one of the quorum with the only copy of an event, although the others are a majority. */
    public boolean needsEveryMember() {
        return !LastExclusion.suffice(quorum.size() / 2 + 1, quorum.size(), formerFactor);
    }

    public boolean lists(int node) {
        return quorum.contains(node) || next.contains(node);
    }

    public NodeList nodes() {
        return quorum.union(next);
    }
}
