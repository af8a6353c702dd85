package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * What the registry remembers of the last time that a stream excluded members. An exclusion shrinks the quorum without copying anything.
 * So until a mark of its epoch or a later one is committed, an acknowledged event is only known to be on a majority of the former quorum,
 * and that may leave a single copy in the present one. Every rule that counts members to find all events must ask this first.
 *
 * @param epoch the first without those members, or 0 if the stream has excluded none
 * @param formerFactor the size of the last quorum of which a majority had each event, or 0 once such a mark is known to be committed
 */
public record LastExclusion(int epoch, int formerFactor) {
    public static final LastExclusion NONE = new LastExclusion(0, 0);

    /** For a stream of which nothing is recorded. If it is short of members, it may have excluded them before the fifth cluster version. */
    public static LastExclusion assumed(StreamRecord record, int owedFactor) {
        int formerFactor = assumedFormerFactor(record.factor(), owedFactor);
        return formerFactor == 0
                ? NONE
                : new LastExclusion(record.isMoving() ? record.epoch() - 1 : record.epoch(), formerFactor);
    }

    public static int assumedFormerFactor(int factor, int owedFactor) {
        return factor > 1 && owedFactor > factor ? owedFactor : 0;
    }

    /**
     * Whether any so many members of a quorum together have every acknowledged event. All of them do, since an exclusion keeps the best log.
     *
     * @param formerFactor see {@link #formerFactor}
     */
    public static boolean suffice(int members, int factor, int formerFactor) {
        return members == factor || 2 * members >= Math.max(factor, formerFactor);
    }

    public boolean awaitsMark() {
        return formerFactor != 0;
    }

    /** Whether a log whose last entry is of that epoch has all that was acknowledged before the exclusion. */
    public boolean isCoveredBy(int lastEntryEpoch) {
        return lastEntryEpoch >= epoch;
    }

    /** What is remembered once a quorum of that size has excluded members in a new epoch. */
    public LastExclusion then(int newEpoch, int factor) {
        return new LastExclusion(newEpoch, Math.max(factor, formerFactor));
    }

    /** What is remembered once a majority of the present quorum has each event. */
    public LastExclusion withMarkCommitted() {
        return new LastExclusion(epoch, 0);
    }

    public static LastExclusion read(WireReader in) {
        return new LastExclusion(in.varint(), in.varint());
    }

    public void write(WireWriter out) {
        out.varint(epoch);
        out.varint(formerFactor);
    }
}
