package io.streamlift.client.core;

/** Notices that the client is being given far more appends than in the last few seconds. No fault of a node does that. */
final class Surge {
    private static final double RECENT_MILLIS = 300;
    private static final double USUAL_MILLIS = 5_000;
    private static final double TIMES_THE_USUAL = 1.5;

    /** A load that starts from less has shown no pace that the nodes can keep. */
    private static final double LEAST_PER_MILLI = 1;

    private int appends;
    private long tickedMillis = Long.MIN_VALUE;
    private long loadedMillis;
    private double recentPerMilli;
    private double usualPerMilli;

    void noteAppend() {
        appends++;
    }

    void tick(long nowMillis) {
        long elapsedMillis = tickedMillis == Long.MIN_VALUE ? Dispatcher.TICK_MILLIS : nowMillis - tickedMillis;
        double perMilli = (double) appends / elapsedMillis;
        tickedMillis = nowMillis;
        appends = 0;
        loadedMillis = elapsedMillis + (recentPerMilli < LEAST_PER_MILLI ? 0 : loadedMillis);
        recentPerMilli += (perMilli - recentPerMilli) * Math.min(1, elapsedMillis / RECENT_MILLIS);
        usualPerMilli +=
                (perMilli - usualPerMilli) * Math.min(1, elapsedMillis / Math.min(USUAL_MILLIS, (double) loadedMillis));
    }

    boolean isUnderWay() {
        return usualPerMilli >= LEAST_PER_MILLI && recentPerMilli > TIMES_THE_USUAL * usualPerMilli;
    }
}
