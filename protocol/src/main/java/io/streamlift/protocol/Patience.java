package io.streamlift.protocol;

/**
 * How long a node may owe a pong, and send nothing else, before its streams are taken over. Nodes and clients keep one for each link.
 * It follows the longest wait that the link has lately come back from, so a long link or a starved node gets more of it, and
 * loses its streams once and not at every stall. One that keeps causing false alarms keeps it for minutes. It is only a timer: safety rests on the election alone.
 */
public final class Patience {
    /** Waits are counted in ticks, and so may have been this much longer. */
    private static final long MARGIN_MILLIS = 50;

    /** Half of a wait is forgotten in about five seconds. */
    private static final double MEMORY_MILLIS = 7_500;

    /** Half is forgotten in about a minute. A host that steals a machine's time goes on for longer than that. */
    private static final double RELAPSE_MEMORY_MILLIS = 90_000;

    /** A false alarm that comes this soon after another is a relapse. */
    private static final long RELAPSE_MILLIS = 60_000;

    private final long leastMillis;
    private double longestWaitMillis;
    private double longestRelapseMillis;
    private long sinceFalseAlarmMillis = RELAPSE_MILLIS;

    public Patience(long leastMillis) {
        this.leastMillis = leastMillis;
    }

    /** The node has been heard after owing a pong for that long. An outage is no such wait, since it says nothing of the next. */
    public void heardAfter(long millis) {
        longestWaitMillis = Math.max(longestWaitMillis, (double) millis);
    }

    /** To be called as well if this patience had run out during that wait. */
    public void falseAlarmAfter(long millis) {
        if (sinceFalseAlarmMillis < RELAPSE_MILLIS) {
            longestRelapseMillis = Math.max(longestRelapseMillis, (double) millis);
        }
        sinceFalseAlarmMillis = 0;
    }

    public void tick(long elapsedMillis) {
        sinceFalseAlarmMillis += elapsedMillis;
        longestRelapseMillis *= 1 - (double) elapsedMillis / RELAPSE_MEMORY_MILLIS;
        longestWaitMillis *= 1 - (double) elapsedMillis / MEMORY_MILLIS;
    }

    public long millis() {
        return Math.max(leastMillis, (long) (2 * Math.max(longestWaitMillis, longestRelapseMillis)) + MARGIN_MILLIS);
    }
}
