package io.streamlift.node.log;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The choice that a forced recovery makes among the surviving copies of a lost stream. The command line and the
 * simulator both use it.
 *
 * <p>Copies rank as in an election, by the ballot of the last entry and then by length. A longer log of a lower ballot
 * has only a deposed leader's tail to add, which was never acknowledged.
 *
 * @param best the copy to go on with, or null if there is none
 * @param firstPosition the events below it are gone, by the record or by any copy
 * @param knownEnd where the stream is known to have ended. It is beyond {@link #end} only if a copy is damaged
 * @param reusesPositions whether events that a copy knows of cannot be read, so that their positions may go to others:
 *     to new events, or to the tail of a deposed leader that a worse copy holds
 * @param abandoned the copies that are left out because they are from before an earlier forced recovery
 * @param <T> what holds a copy
 */
public record RecoveryPlan<T>(
        StreamRecord record,
        @Nullable Copy<T> best,
        long firstPosition,
        long knownEnd,
        boolean reusesPositions,
        List<Copy<T>> abandoned) {
    /**
     * What one node or one directory holds of the stream.
     *
     * @param epoch that of the record which it is stored with
     * @param floor it has let go of the events below this
     * @param intact the point up to which it can be read: {@code last}, unless its history is damaged
     */
    public record Copy<T>(T holder, int epoch, long floor, Point last, Point intact) {
        /** A running node's copy, which needs no reading. */
        public static <T> Copy<T> live(T holder, int epoch, byte[] rank) {
            Point last = Point.ofRank(rank);
            return new Copy<>(holder, epoch, 0, last, last);
        }
    }

    /** Of copies that rank the same, the first is chosen, so those of running nodes should come first. */
    public static <T> RecoveryPlan<T> of(StreamRecord record, List<Copy<T>> copies) {
        List<Copy<T>> abandoned = new ArrayList<>();
        Copy<T> best = null;
        Point last = Point.START;
        long floor = 0;
        for (Copy<T> copy : copies) {
            // Every copy that cannot be read at all would pass for the empty one that a recovery may have chosen.
            Point identity = copy.intact.equals(Point.START) ? copy.last : copy.intact;
            if (copy.last.equals(Point.START) || record.recovery().continues(copy.epoch, identity.rank())) {
                best = best == null || copy.intact.isAfter(best.intact) ? copy : best;
                last = last.max(copy.last);
                floor = Math.max(floor, copy.floor);
            } else {
                abandoned.add(copy);
            }
        }
        long first = Math.max(floor, record.retention().firstKept(last.position()));
        boolean hidden = best != null && last.isAfter(best.intact) && last.position() > first;
        return new RecoveryPlan<>(record, best, first, Math.max(first, last.position()), hidden, abandoned);
    }

    /** The position that the next event will get. */
    public long end() {
        return Math.max(firstPosition, best == null ? 0 : best.intact.position());
    }

    public boolean keepsEvents() {
        return end() > firstPosition;
    }

    /** The plan that uses no known position again. A stream has no gaps, so it gives up the events before a hole too. */
    public RecoveryPlan<T> keepingPositions() {
        long next = Math.max(knownEnd, end());
        return reusesPositions ? new RecoveryPlan<>(record, best, next, next, false, abandoned) : this;
    }

    /** The rank of the copy that the stream goes on with. */
    public byte[] rank() {
        return (best == null ? Point.START : best.intact).rank();
    }

    /** The registry's part, once that node has the copy. */
    public AdminRequest.Recover request(StreamName stream, String node) {
        return new AdminRequest.Recover(
                stream, record.epoch(), node, ForcedRecovery.fingerprint(rank()), firstPosition);
    }
}
