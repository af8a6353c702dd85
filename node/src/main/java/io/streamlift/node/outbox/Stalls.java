package io.streamlift.node.outbox;

/**
 * The recent stalls of the link to one peer. A stall is a gap in the pongs, so a link that is only long or full has none,
 * though it may count as {@link #isFar far}.
 * Times are those of {@link PeerTable#awakeMillis}, which stands still while the loop does.
 */
final class Stalls {
    /** TCP waits at least this long before it sends a lost packet again. */
    static final long LEAST_MILLIS = 200;

    private static final long REPEAT_MILLIS = 5_000;
    static final long MEMORY_MILLIS = 10_000;

    /** About a second's worth. */
    private static final int PONGS_TO_BE_CLEAN = 6;

    /** An append crosses a far leader's links twice, and a failover has taken about as long by then. */
    private static final long FAR_ROUND_TRIP_MILLIS = 400;

    /** Every pong must be that late for so long. Those that a pause or a cut has held up come in one burst. */
    private static final long FAR_AFTER_MILLIS = 2_000;

    private long lastMillis = -MEMORY_MILLIS;
    private long previousMillis = -MEMORY_MILLIS;
    private long excusedMillis = -MEMORY_MILLIS;
    private boolean stalled;
    private int pongs;
    private long lateSinceMillis = Long.MAX_VALUE;
    private long answeredMillis;

    /** The link is stalled now, and may have been for a while. */
    void stalled(long nowMillis) {
        if (!stalled) {
            stalled = true;
            previousMillis = lastMillis;
        }
        lastMillis = nowMillis;
    }

    void answered(long roundTripMillis, long nowMillis) {
        lateSinceMillis =
                roundTripMillis < FAR_ROUND_TRIP_MILLIS ? Long.MAX_VALUE : Math.min(lateSinceMillis, nowMillis);
        answeredMillis = nowMillis;
        stalled = false;
        pongs = Math.min(pongs + 1, PONGS_TO_BE_CLEAN);
    }

    /** Nothing is known of a link that is not pinged. */
    void unwatched() {
        pongs = 0;
        lateSinceMillis = Long.MAX_VALUE;
    }

    /** This node has been late itself, which may explain the stalls so far. */
    void excuse(long nowMillis) {
        excuseRepeats(nowMillis);
        lateSinceMillis = Long.MAX_VALUE;
    }

    /** The peer may have caused the stalls so far. */
    void excuseRepeats(long nowMillis) {
        excusedMillis = nowMillis;
    }

    /** Whether it has stalled twice within the last few seconds. One pause, crash or partition is one stall. */
    boolean areRepeated(long nowMillis) {
        return nowMillis - previousMillis < REPEAT_MILLIS && previousMillis > excusedMillis;
    }

    boolean areRecent(long nowMillis) {
        return nowMillis - lastMillis < MEMORY_MILLIS;
    }

    boolean isFar() {
        return answeredMillis - FAR_AFTER_MILLIS >= lateSinceMillis;
    }

    boolean isClean(long nowMillis) {
        return pongs == PONGS_TO_BE_CLEAN && !isFar() && !areRecent(nowMillis);
    }
}
