package io.streamlift.client.core;

import java.util.Arrays;

/**
 * When to ping a node, and what its silence means. Silence is counted in ticks, not read from the clock: a client that was
 * itself paused sees one tick, and does not blame every node at once.
 */
final class FailureDetector {
    static final long SUSPECT_MILLIS = 700;
    static final long CLOSE_MILLIS = 10_000;
    static final long CONNECT_MILLIS = 5_000;

    private static final int TICKS_TO_PING_FOR_CALLS = Dispatcher.ticks(100);
    private static final int TICKS_TO_PING_FOR_TAILS = Dispatcher.ticks(200);
    /** A busy link is never silent, but its pongs are how a new view is noticed. */
    private static final int TICKS_BETWEEN_PINGS = Dispatcher.ticks(1_000);

    private static final int MAX_TICKS_BETWEEN_RECONNECTS = Dispatcher.ticks(500);

    /** So many pongs in a row must be late to show a long way, and not a pause of the node. */
    private static final int ROUND_TRIPS_KEPT = 3;

    /** Of this connection's last pings, in a ring. Its greeting stands in for those that have yet to be made. */
    private final int[] roundTripTicks = new int[ROUND_TRIPS_KEPT];

    private long pongs;
    private int leastRoundTripTicks;
    private int silentTicks;
    private int ticksSincePing;
    private int reconnectGapTicks;
    private boolean pinged;
    private boolean usedSincePing;

    void tick() {
        silentTicks++;
        ticksSincePing++;
    }

    /** A connection has been begun or closed. */
    void restart() {
        pongs = 0;
        leastRoundTripTicks = 0;
        pinged = false;
        silentTicks = 0;
    }

    /** The connection took that long to open, which is at least one round trip. */
    void greetedAfter(long millis) {
        Arrays.fill(roundTripTicks, Dispatcher.ticks(millis));
    }

    void heard() {
        silentTicks = 0;
    }

    void ponged() {
        if (pinged) {
            roundTripTicks[(int) (pongs++ % ROUND_TRIPS_KEPT)] = ticksSincePing;
            leastRoundTripTicks = Arrays.stream(roundTripTicks).min().orElseThrow();
        }
        pinged = false;
    }

    /** How long a pong may be owed before the node is suspect. */
    long suspectMillis() {
        return Math.min(CLOSE_MILLIS / 2, Math.max(SUSPECT_MILLIS, roundTripMillis() * 3 / 2));
    }

    /** The shortest of the last few, or 0 before the first. */
    long roundTripMillis() {
        return leastRoundTripTicks * Dispatcher.TICK_MILLIS;
    }

    void callSent() {
        usedSincePing = true;
    }

    long silentMillis() {
        return silentTicks * Dispatcher.TICK_MILLIS;
    }

    /** How long the node has owed a pong without sending a byte. */
    long unansweredMillis() {
        return pinged ? Math.min(silentTicks, ticksSincePing) * Dispatcher.TICK_MILLIS : 0;
    }

    boolean takeTurnToPing(boolean hasCalls, boolean hasTails) {
        boolean due = !pinged
                && ((hasCalls && Math.min(silentTicks, ticksSincePing) >= TICKS_TO_PING_FOR_CALLS)
                        || (hasTails && silentTicks >= TICKS_TO_PING_FOR_TAILS)
                        || (usedSincePing && ticksSincePing >= TICKS_BETWEEN_PINGS));
        if (due) {
            pinged = true;
            usedSincePing = false;
            ticksSincePing = 0;
        }
        return due;
    }

    boolean takeTurnToReconnect() {
        boolean due = silentTicks > reconnectGapTicks;
        if (due) {
            reconnectGapTicks = Math.min(2 * reconnectGapTicks + 1, MAX_TICKS_BETWEEN_RECONNECTS);
        }
        return due;
    }

    void reconnectSoon() {
        reconnectGapTicks = 0;
    }
}
