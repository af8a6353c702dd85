package io.streamlift.backup;

import io.streamlift.backup.StreamRestore.Origin;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.GoneIds;
import java.util.function.UnaryOperator;

/**
 * Keeps a stream's record true at each step of its restore, which may break off at any of them. A cut that tails go by is lowered before
 * an event is stored, and raised only after the last. In between, the stream {@linkplain ForcedRecovery#isUnfinishedAt takes no appends}.
 * The model is {@code generations.pml}.
 */
final class RestoreCuts {
    private final SavedStream saved;

    /** What the record would remember if this restore had created the stream. */
    private final ForcedRecovery own;

    private final PacedStream stream;
    private final boolean existed;
    private final long endBefore;
    private final Origin origin;
    private final int clusterVersion;

    /** The record as it was last surveyed. */
    private StreamRecord seen;

    private boolean isCutSettled;
    private boolean keepsAppendsOut;

    RestoreCuts(
            SavedStream saved,
            ForcedRecovery own,
            PacedStream stream,
            Response.Surveyed before,
            boolean existed,
            Origin origin,
            int clusterVersion) {
        this.saved = saved;
        this.own = own;
        this.stream = stream;
        this.existed = existed;
        this.origin = origin;
        this.clusterVersion = clusterVersion;
        endBefore = before.nextPosition();
        seen = before.record();
    }

    /** For a stream that exists already. If it is empty, an early tail may have created it. */
    void begin() {
        if (endBefore == 0 && saved.nextPosition() > 0 && lastRecovery().epoch() <= 1) {
            recordInPlace();
        }
    }

    /** For a stream that an early tail has created, or an earlier restore that gave no cuts or whose reset has been confirmed. */
    void lower() {
        if (origin == Origin.ANOTHER_CLUSTER && needsLowerCut()) {
            recordInPlace();
        }
    }

    /** Comes before an event is stored. A stream that this restore has created has had such a record from the start. */
    void keepAppendsOut() {
        if (keepsAppendsOut || !existed) {
            return;
        }
        keepsAppendsOut = true;
        if (needsLowerCut()) {
            recordInPlace();
        }
        record(this::reachingTheSavedEnd);
    }

    /** Damage has cut the stream short. It takes appends again, and the positions beyond its end will go to other events. */
    void giveUp() {
        Response.Surveyed now = stream.survey();
        seen = now.record();
        long end = now.nextPosition();
        if (end < own.source()) {
            // The first reading of this run came further, so the fault has passed or may pass, and another run can go
            // on.
            return;
        }
        // An unfinished restore has cuts that hold for all that it has stored, though this run could not read so far.
        if (!lastRecovery().isUnfinishedAt(end) && needsLowerCut()) {
            recordInPlace();
        }
        record(last -> last.isUnfinishedAt(end) ? last.givenUpAt(end) : last);
        if (origin == Origin.ANOTHER_NAME) {
            record(last -> liftedAt(end, last));
        }
    }

    /** The restore has failed. If applications here made the stream, none of its events are those that the old cluster's subscribers had. */
    void leaveUnrestored() {
        if (existed && isOfAnotherCluster() && endBefore > 0) {
            record(last -> last.epoch() == 0 ? ForcedRecovery.UNSAVED : last);
        }
    }

    /** The stream has all the saved events. Returns the ids of gone events that the record has no room for. */
    GoneIds finish() {
        // Under a prefix that an earlier restore has marked, even a stream that brings no recovery is created with a
        // cut.
        boolean mayLift = origin == Origin.ANOTHER_NAME
                ? own.awaitsReset()
                : origin == Origin.COMPLETE_SALVAGE && (own.epoch() == 0 || isWholeSalvage());
        if (!existed && mayLift) {
            seen = stream.survey().record();
        } else if (!existed || origin == Origin.THIS_CLUSTER) {
            return GoneIds.NONE;
        }
        boolean hasGoneOn = endBefore > saved.nextPosition();
        if (origin == Origin.ANOTHER_NAME) {
            record(last -> liftedAt(Math.max(endBefore, saved.nextPosition()), last));
        } else {
            record(last -> lifted(hasGoneOn ? last : raised(last)));
        }
        if (hasGoneOn) {
            return GoneIds.NONE;
        }
        record(this::withGoneIds);
        return lastRecovery().epoch() == 0 || lastRecovery().isRestore() ? GoneIds.NONE : own.goneIds();
    }

    private boolean needsLowerCut() {
        return existed
                && !isCutSettled
                && isOfAnotherCluster()
                && lastRecovery().unconfirmedCut() > own.unconfirmedCut()
                && endBefore <= saved.nextPosition();
    }

    private boolean isOfAnotherCluster() {
        return origin == Origin.ANOTHER_CLUSTER || origin == Origin.COMPLETE_SALVAGE;
    }

    private boolean isWholeSalvage() {
        return origin == Origin.COMPLETE_SALVAGE && saved.shortfall().isEmpty() && own.cut() == saved.nextPosition();
    }

    private void recordInPlace() {
        isCutSettled = true;
        if (own.epoch() != 0) {
            record(_ -> own.restoredInPlace());
        }
    }

    /** Before the fifth cluster version, a forced recovery cannot give way to a restore. */
    private ForcedRecovery reachingTheSavedEnd(ForcedRecovery last) {
        long end = own.cut();
        boolean isFixed = last.epoch() != 0 && !last.isRestore() && clusterVersion < ClusterVersion.FIFTH;
        return isFixed || end == ForcedRecovery.NO_CUT || last.isUnfinishedAt(end - 1) ? last : last.restoringTo(end);
    }

    /** What an earlier restore would have recorded, had it been of this backup. */
    private ForcedRecovery raised(ForcedRecovery last) {
        int savedEpoch = saved.recovery().epoch();
        long end = own.epoch() > savedEpoch ? Math.min(own.cut(), saved.nextPosition()) : saved.nextPosition();
        if (!last.isRestore() || last.cut() > end || savedEpoch >= last.epoch() || savedEpoch < last.earlierEpoch()) {
            return last;
        }
        return saved.recovery()
                .thenRestored(last.epoch(), end, own.goneIds().isEmpty() ? last.goneIds() : own.goneIds())
                .withCuts(end, own.unconfirmedCut());
    }

    /** A stream with a new name has had no subscribers, so a cut that only kept appends out goes once the stream has reached it. */
    private static ForcedRecovery liftedAt(long end, ForcedRecovery last) {
        return last.isRestore() && last.epoch() == 1 && last.cut() <= end && last.unconfirmedCut() == last.cut()
                ? last.withCuts(last.cut(), ForcedRecovery.NO_CUT)
                : last;
    }

    /**
     * No event came after a complete salvage, so its stream awaits a reset only as far as it did in the old cluster. That does not hold
     * of a restore which has taken the place of a recovery in this cluster.
     */
    private ForcedRecovery lifted(ForcedRecovery last) {
        return isWholeSalvage() && last.isRestore() && last.cut() == own.cut() && last.earlierEpoch() < own.epoch()
                ? last.withCuts(
                        last.cut(),
                        Math.max(last.unconfirmedCut(), saved.recovery().unconfirmedCut()))
                : last;
    }

    private ForcedRecovery withGoneIds(ForcedRecovery last) {
        GoneIds gone = own.goneIds();
        if (gone.isEmpty() || (last.epoch() > 0 && !last.isRestore())) {
            return last;
        }
        return last.epoch() == 0
                ? last.thenRestored(1, ForcedRecovery.NO_CUT, gone)
                : last.thenRestored(last.epoch(), last.source(), gone).withCuts(last.cut(), last.unconfirmedCut());
    }

    /** Has the record take the restore that is worked out from its last recovery, unless that is the same. */
    private void record(UnaryOperator<ForcedRecovery> restoreAfter) {
        for (boolean isTaken = false; !isTaken; ) {
            ForcedRecovery restore = restoreAfter.apply(lastRecovery());
            if (restore.equals(lastRecovery())) {
                return;
            }
            isTaken = stream.recordRestore(seen, restore);
            seen = stream.survey().record();
        }
    }

    private ForcedRecovery lastRecovery() {
        return seen.recovery();
    }
}
