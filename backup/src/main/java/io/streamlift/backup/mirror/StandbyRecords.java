package io.streamlift.backup.mirror;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StandbyNote;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.GoneIds;

/** What the record of a standby's stream must say, given that of its source. */
final class StandbyRecords {
    /**
     * The age limit under which stand-ins are stored, if the stream has no shorter one. It hides them, since their time is the start of
     * 1970. It is about thirty years, and odd, so that a promotion can tell it from a limit that the source had.
     */
    static final long HIDING_AGE_MILLIS = 946_728_000_001L;

    private StandbyRecords() {}

    /** As for a restore that begins in that epoch, so a tail from the source is judged by the source's recoveries too. */
    static ForcedRecovery recoveryFor(StreamRecord source, int epoch, GoneIds gone) {
        return source.recovery().thenRestored(epoch, ForcedRecovery.STANDBY_CUT, gone);
    }

    /** Whether the standby's restore is the one for that source, whatever its note. */
    private static boolean remembers(ForcedRecovery own, StreamRecord source, GoneIds gone) {
        return own.isRestore() && new StandbyNote.None().on(own).equals(recoveryFor(source, own.epoch(), gone));
    }

    /**
     * Whether a stream that ends there has a skip that its retention does not cover. Its note must then stay, since it hides stand-ins, or
     * an import may yet bring some.
     */
    static boolean restsOnSkip(StreamRecord copy, long end) {
        return StandbyNote.of(copy.recovery()) instanceof StandbyNote.Skip skip
                && copy.retention().firstKept(end) < skip.firstPosition();
    }

    static boolean expiresSooner(StreamRecord source, StreamRecord copy) {
        long theirs = source.retention().maxAgeMillis();
        long own = copy.retention().maxAgeMillis();
        return own != Retention.UNLIMITED
                && own != HIDING_AGE_MILLIS
                && copy.recovery().isStandby()
                && (theirs == Retention.UNLIMITED || own < theirs);
    }

    static boolean hidesStandIns(Retention retention) {
        return retention.maxAgeMillis() != Retention.UNLIMITED && retention.maxAgeMillis() <= HIDING_AGE_MILLIS;
    }

    /** Whether the standby's first position has been raised beyond its source's, since the mirror created the stream. */
    static boolean mayHaveDeletedMore(StreamRecord source, StreamRecord copy) {
        return copy.retention().firstPosition() > source.retention().firstPosition()
                && copy.epoch() > copy.recovery().epoch();
    }

    /** Whether the records alone show nothing to be done. A limit may have raised the first position of either. */
    static boolean agree(StreamRecord source, StreamRecord copy) {
        Retention wanted = source.retention();
        Retention held = copy.retention();
        if (wanted.deleted() || held.deleted()) {
            return wanted.deleted() == held.deleted();
        }
        ForcedRecovery own = copy.recovery();
        return own.isStandby()
                && !(StandbyNote.of(own) instanceof StandbyNote.Lost)
                && remembers(own, source, own.goneIds())
                && held.hasLimitsOf(wanted)
                && held.truncatedBelow() >= wanted.truncatedBelow()
                && (wanted.hasLimitsOf(Retention.EVERYTHING)
                        ? held.firstPosition() == wanted.firstPosition()
                        : held.firstPosition() >= wanted.firstPosition());
    }
}
