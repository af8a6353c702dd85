package io.streamlift.protocol.cluster;

/**
 * What a mirror notes in the record of a standby's stream. The note takes the place of the restore's {@link ForcedRecovery#source}, and
 * leaves that beyond every position, which is all that a reader of the fourth release asks of it.
 */
public sealed interface StandbyNote {
    /** A note has no room for a later position. */
    long MAX_POSITION = 1L << 60;

    record None() implements StandbyNote {}

    /**
     * The next import begins the stream anew at that position. The events below it are gone once the stream ends beyond it, and not before.
     * So one commit brings the new events and takes the old ones, with any stand-ins between. It needs the fifth cluster version.
     */
    record Skip(long firstPosition) implements StandbyNote {}

    /** The source's first position when its forced recovery was first seen. The recovery may have lost the events below it. */
    record Lost(long belowPosition) implements StandbyNote {}

    static StandbyNote of(ForcedRecovery recovery) {
        if (!recovery.isStandby() || recovery.source() == ForcedRecovery.STANDBY_CUT || !recovery.isRestore()) {
            return new None();
        }
        long code = ForcedRecovery.STANDBY_CUT - 1 - recovery.source();
        return code % 2 == 0 ? new Skip(code / 2) : new Lost(code / 2);
    }

    /** The standby's restore with this note in place of any other. */
    default ForcedRecovery on(ForcedRecovery restore) {
        long code = this instanceof Skip skip
                ? 2 * skip.firstPosition()
                : this instanceof Lost lost ? 2 * lost.belowPosition() + 1 : -1;
        return new ForcedRecovery(
                restore.epoch(),
                ForcedRecovery.STANDBY_CUT - 1 - code,
                restore.end(),
                restore.earlier(),
                restore.cut(),
                restore.unconfirmedCut());
    }
}
