package io.streamlift.node.log;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.wire.MalformedException;
import java.nio.ByteBuffer;

/** Says how much of an old copy the stream still has, after the forced recoveries that have come since. */
public final class Lineage {
    private static final int RANK_BYTES = Point.START.rank().length;

    private Lineage() {}

    /**
     * The point up to which the copy is known to be a prefix of the stream's present history, or the start.
     *
     * @param copyEpoch that of the record which the copy is stored with
     */
    public static Point sharedEnd(ForcedRecovery recovery, int copyEpoch, Point last, Point committed) {
        if (recovery.continues(copyEpoch, last.rank())) {
            return last;
        }
        Point chosen = endIn(recovery.end());
        ForcedRecovery earlier = recovery.earlier();
        Point prefix;
        if (last.ballot().equals(chosen.ballot())) {
            prefix = last;
        } else if (earlier != null && copyEpoch < earlier.epoch()) {
            // What this recovery chose is part of what the one before went on with, or continues that.
            prefix = sharedEnd(earlier, copyEpoch, last, committed);
        } else {
            prefix = agreement(committed, chosen, committedIn(recovery.end()));
        }
        Point shared = shorter(prefix, chosen);
        return shared.position() > 0 ? shared : Point.START;
    }

    /**
     * How far a copy that is committed to that point is known to have the events of another log. An entry of an earlier
     * ballot than the other's last may have been committed only after that ballot, in place of the other's tail.
     */
    public static Point agreement(Point committed, Point otherLast, Point otherCommitted) {
        return shorter(committed, committed.ballot().equals(otherLast.ballot()) ? otherLast : otherCommitted);
    }

    private static Point shorter(Point one, Point other) {
        return one.position() < other.position() ? one : other;
    }

    /** Whether any event of the copy is known to be the stream's. */
    public static boolean sharesEvents(ForcedRecovery recovery, int copyEpoch, Point last, Point committed) {
        return sharedEnd(recovery, copyEpoch, last, committed).position() > 0;
    }

    /** What a record remembers of the copy that a recovery chooses: two ranks. */
    public static Rank describe(Point end, Point committed) {
        return Rank.of(ByteBuffer.allocate(2 * RANK_BYTES)
                .put(end.rank())
                .put(committed.rank())
                .array());
    }

    /**
     * The position below which no recovery after that epoch can have changed an event. It is 0 if there were more such recoveries
     * than a record remembers.
     */
    public static long unchangedSince(ForcedRecovery last, int epoch) {
        long cut = ForcedRecovery.NO_CUT;
        for (ForcedRecovery each = last; each != null && each.epoch() > epoch; each = each.earlier()) {
            cut = Math.min(cut, cutOf(each, epoch));
        }
        return cut;
    }

    private static long cutOf(ForcedRecovery recovery, int seenInEpoch) {
        if (recovery.isRestore()) {
            // A recovery that came after the backup may have changed any of its events.
            ForcedRecovery saved = recovery.earlier();
            long cut = recovery.isStandby() ? ForcedRecovery.NO_CUT : recovery.source();
            return seenInEpoch > (saved == null ? 1 : saved.epoch()) ? 0 : cut;
        }
        return recovery.cut() != ForcedRecovery.NO_CUT && recovery.end().isKnown()
                ? recovery.cut()
                : committedIn(recovery.end()).position();
    }

    public static Point endIn(Rank described) {
        return pointIn(described, 0);
    }

    public static Point committedIn(Rank described) {
        return pointIn(described, 1);
    }

    private static Point pointIn(Rank described, int index) {
        try {
            return Point.ofRank(described.point(index).bytes());
        } catch (MalformedException e) {
            // The registry stores what an admin gave it.
            return Point.START;
        }
    }
}
