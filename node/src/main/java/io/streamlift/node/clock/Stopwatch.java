package io.streamlift.node.clock;

/** Another process's timer, as an {@link AgeClock} knows it. */
final class Stopwatch {
    /** What shows that a timer is not this machine's own, best first. */
    enum Independence {
        /** It is a peer's, and reads differently. */
        OTHER_TIMER,
        /** It is the registry's, whose readings cannot be compared, and its machine has another time of day. */
        OTHER_TIME_OF_DAY,
        NONE
    }

    /** A timer and the time of day of the same machine, at one moment. */
    record Reading(long timerMillis, long wallMillis) {
        /** How far the timer has outrun the time of day. One that has stepped back says nothing. */
        long gainSince(Reading before) {
            long dayMillis = wallMillis - before.wallMillis;
            return dayMillis < 0 ? 0 : timerMillis - before.timerMillis - dayMillis;
        }
    }

    /** A timer and a time of day are not read at quite the same moment, which evens out. */
    private static final long MAX_CREDIT_MILLIS = 100;

    final int boot;

    /** When it was first heard, by this node's timer. */
    final long sinceMillis;

    /** Adding this to the timer gives a reading that the clock may safely have reached. */
    long offsetMillis;

    Independence independence = Independence.NONE;

    private Reading ours;
    private Reading theirs;
    private long creditMillis;

    Stopwatch(int boot, long offsetMillis, Reading ours, Reading theirs) {
        this.boot = boot;
        this.offsetMillis = offsetMillis;
        this.ours = ours;
        this.theirs = theirs;
        sinceMillis = ours.timerMillis;
    }

    /** Takes new readings. A timer that may be this machine's own loses whatever neither time of day has counted. */
    void read(Independence shown, Reading oursNow, Reading theirsNow) {
        // A slow answer does not show what an earlier one did.
        independence = independence == Independence.OTHER_TIMER ? independence : shown;
        if (independence != Independence.OTHER_TIMER) {
            long credit = creditMillis - Math.min(oursNow.gainSince(ours), theirsNow.gainSince(theirs));
            offsetMillis += Math.min(0, credit);
            creditMillis = Math.clamp(credit, 0, MAX_CREDIT_MILLIS);
        }
        ours = oursNow;
        theirs = theirsNow;
    }
}
