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

    /** Whether the standby's stream has a shorter age limit than its source, or a mirror that is late may yet give it one. */
    static boolean mayExpireSooner(StreamRecord source, StreamRecord copy) {
        Retention own = copy.retention();
        StandbyNote note = StandbyNote.of(copy.recovery());
        return note instanceof StandbyNote.Shortening
                || note instanceof StandbyNote.Filling
                || (copy.recovery().isStandby()
                        && own.maxAgeMillis() != HIDING_AGE_MILLIS
                        && hasShorterAge(own, source.retention()));
    }

    /** Whether those limits have a shorter age, and nothing in the record would make a sweep look at the stream. */
    static boolean needsNoteToShorten(StreamRecord copy, Retention wanted) {
        return hasShorterAge(wanted, copy.retention()) && !asksForCheck(StandbyNote.of(copy.recovery()));
    }

    private static boolean asksForCheck(StandbyNote note) {
        return switch (note) {
            case StandbyNote.Lost _, StandbyNote.Filling _, StandbyNote.Shortening _ -> true;
            case StandbyNote.None _, StandbyNote.Skip _ -> false;
        };
    }

    private static boolean hasShorterAge(Retention one, Retention other) {
        return one.maxAgeMillis() != Retention.UNLIMITED
                && (other.maxAgeMillis() == Retention.UNLIMITED || one.maxAgeMillis() < other.maxAgeMillis());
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
                && !asksForCheck(StandbyNote.of(own))
                && remembers(own, source, own.goneIds())
                && held.hasLimitsOf(wanted)
                && held.truncatedBelow() >= wanted.truncatedBelow()
                && (wanted.hasLimitsOf(Retention.EVERYTHING)
                        ? held.firstPosition() == wanted.firstPosition()
                        : held.firstPosition() >= wanted.firstPosition());
    }
}
