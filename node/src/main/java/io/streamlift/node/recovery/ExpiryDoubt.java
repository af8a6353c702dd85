package io.streamlift.node.recovery;

import io.streamlift.node.clock.ClockHistory;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.stream.EventBlock;
import org.jspecify.annotations.Nullable;

/**
 * The events that a recovery would show, though the stream's lost nodes may have hidden them as expired. Only a majority holds the expiry
 * position, and a copy may count its events as younger than they did. Stamps and a time of day say which events those may be. Since
 * either can be wrong, they only put the recovery off, and delete nothing.
 *
 * @param endExclusive the events below it are in doubt
 * @param lastsMillis for how long the copy goes on counting the last of them as too young to expire, or {@link #UNTIL_RECOVERED}
 */
public record ExpiryDoubt(long endExclusive, long lastsMillis) {
    public static final ExpiryDoubt NONE = new ExpiryDoubt(0, 0);

    /** The copy's events have lost their ages or grow no older, so they would count from the recovery. */
    public static final long UNTIL_RECOVERED = Long.MAX_VALUE;

    /** A node that takes a copy may count its events as this much younger. */
    private static final long SLACK_MILLIS = 250;

    /** Asks the registry for the age clock that timed a copy. */
    public interface Clocks {
        ClockReport.@Nullable Aged of(CopyNotes notes);
    }

    /**
     * Reads the plan's events from the first on, for as long as they are in doubt.
     *
     * @param hasLatestCopy whether some copy is known to have all that a majority stored
     * @param stoppedMillis a time of day after which the lost nodes served nothing
     */
    public static ExpiryDoubt of(
            RecoveryPlan<?> plan, boolean hasLatestCopy, long stoppedMillis, long wallMillis, Clocks clocks) {
        Retention retention = plan.retention();
        if (retention.maxAgeMillis() == Retention.UNLIMITED || retention.deleted()) {
            return NONE;
        }
        long dueMillis =
                hasLatestCopy && plan.knowsEveryState() ? Long.MIN_VALUE : stoppedMillis - retention.maxAgeMillis();
        long expiredBelow = plan.expiredBelow();

        ExpiryDoubt doubt = NONE;
        boolean followsAnother = false;
        for (RecoveryPlan.Share<?> share : plan.shares()) {
            RecoveryPlan.Source source = share.copy().source();
            CopyNotes notes = source.notes();
            ClockReport.Aged report = clocks.of(notes);
            ClockHistory clock = report == null ? null : CopyNotes.resumed(report, wallMillis);
            ClockHistory later = report == null || notes.node() != NodeList.NOBODY
                    ? null
                    : CopyNotes.resumed(new ClockReport.Aged(report.report(), report.ageMillis() + 1), wallMillis + 1);
            long end = share.stretch().end().position();
            long position =
                    Math.max(share.stretch().from(), Math.max(plan.firstPosition(), notes.expiredBelow(retention)));
            while (position < end) {
                EventBlock events = source.readAgain(position).between(position, end);
                for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
                    long stampMillis = events.timeMillis(offset);
                    long leftMillis = events.isUndated(offset) && followsAnother
                            ? doubt.lastsMillis
                            : clock == null
                                    ? UNTIL_RECOVERED
                                    : millisLeft(
                                            retention,
                                            clock.resumedMillis()
                                                    - clock.birthOf(notes.births(), position, events, offset));
                    // A directory's clock is never reported again, so what it stored after the last report stays as
                    // young.
                    if (leftMillis > 0
                            && clock != null
                            && later != null
                            && !(events.isUndated(offset) && followsAnother)
                            && later.birthOf(notes.births(), position, events, offset)
                                    > clock.birthOf(notes.births(), position, events, offset)) {
                        leftMillis = UNTIL_RECOVERED;
                    }
                    followsAnother = true;
                    if (leftMillis == 0) {
                        // An old event hides all before it.
                        doubt = NONE;
                    } else if (position < expiredBelow || stampMillis < dueMillis) {
                        doubt = new ExpiryDoubt(position + 1, leftMillis);
                    } else if (stampMillis - Limits.MAX_CLOCK_SKEW_MILLIS <= wallMillis) {
                        return doubt;
                    }
                }
            }
        }
        return doubt;
    }

    private static long millisLeft(Retention retention, long ageMillis) {
        return Math.max(0, retention.maxAgeMillis() - Math.max(0, ageMillis - SLACK_MILLIS));
    }
}
