package io.streamlift.protocol.cluster;

import io.streamlift.protocol.stream.GoneIds;

/**
 * What a mirror notes in the record of a standby's stream. The note takes the place of the restore's {@link ForcedRecovery#source}, and
 * leaves that beyond every position, which is all that a reader of the fourth release asks of it.
 */
public sealed interface StandbyNote {
    /** A note has no room for a later position. */
    long MAX_POSITION = 1L << 59;

    /** Why a stream that {@link #isInGap} cannot be read. */
    String IN_GAP = "the mirror has deleted its old events, as the source had, but has yet to bring the later ones";

    record None() implements StandbyNote {}

    /**
     * The next import begins the stream anew at that position. The events below it are gone once the stream ends beyond it, and not before.
     * So one commit brings the new events and takes the old ones, with any stand-ins between. It needs the fifth cluster version.
     */
    record Skip(long firstPosition) implements StandbyNote {}

    /**
     * The source's first position when its forced recovery was first seen. The recovery may have lost the events below it.
     *
     * @param passedForTruncated whether the source's record then had all those as truncated, as after a recovery below the fifth version
     */
    record Lost(long belowPosition, boolean passedForTruncated) implements StandbyNote {}

    /**
     * A mirror is filling a gap that one import cannot span. The stream shows no event meanwhile, although its source has some, so it must not
     * pass for empty. It needs the fifth cluster version.
     */
    record Filling() implements StandbyNote {}

    /**
     * A mirror is about to shorten the age limit, and that change may land at any later time in this epoch. So a sweep must end the epoch
     * before it lets events expire. It needs the fifth cluster version.
     */
    record Shortening() implements StandbyNote {}

    static StandbyNote of(ForcedRecovery recovery) {
        if (!recovery.isStandby() || recovery.source() == ForcedRecovery.STANDBY_CUT || !recovery.isRestore()) {
            return new None();
        }
        long code = ForcedRecovery.STANDBY_CUT - 1 - recovery.source();
        if (code % 4 == 3) {
            return code == 3 ? new Filling() : new Shortening();
        }
        return code % 4 == 0 ? new Skip(code / 4) : new Lost(code / 4, code % 4 == 2);
    }

    /** The mirror's last restore, with its note, as it can take the place of any forced recoveries that the standby has had since. */
    static ForcedRecovery restoreOf(ForcedRecovery standby) {
        ForcedRecovery last = standby;
        while (last != null && !last.isRestore()) {
            last = last.earlier();
        }
        if (last == null) {
            last = ForcedRecovery.NONE.thenRestored(standby.epoch(), ForcedRecovery.STANDBY_CUT, GoneIds.NONE);
        }
        return new ForcedRecovery(
                standby.epoch(), last.source(), last.end(), last.earlier(), standby.cut(), standby.unconfirmedCut());
    }

    /** Whether the stream shows no event only because a mirror has yet to fill a gap. */
    static boolean isInGap(ForcedRecovery recovery, long firstKept, long end) {
        return firstKept >= end && recovery.isStandby() && of(restoreOf(recovery)) instanceof Filling;
    }

    /** The standby's restore with this note in place of any other. */
    default ForcedRecovery on(ForcedRecovery restore) {
        // The lowest two bits give the kind, and the others its position, or which of the kinds that have none.
        long code = -1;
        if (this instanceof Skip skip) {
            code = 4 * skip.firstPosition();
        } else if (this instanceof Lost lost) {
            code = 4 * lost.belowPosition() + (lost.passedForTruncated() ? 2 : 1);
        } else if (this instanceof Filling) {
            code = 3;
        } else if (this instanceof Shortening) {
            code = 7;
        }
        return new ForcedRecovery(
                restore.epoch(),
                ForcedRecovery.STANDBY_CUT - 1 - code,
                restore.end(),
                restore.earlier(),
                restore.cut(),
                restore.unconfirmedCut());
    }
}
