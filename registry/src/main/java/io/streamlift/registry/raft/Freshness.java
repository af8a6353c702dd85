package io.streamlift.registry.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Relates the registry's clock to real time. That clock stands still while nothing is committed, so after an outage a node that died
 * long ago still looks up. A status may call it so only if it has been heard from within the last seconds of real time.
 */
final class Freshness {
    /** The five seconds after which a node is down, and what the registry's clock may lose in a failover. */
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(7);

    private record Reading(long nanos, long clockMillis) {}

    private final Deque<Reading> readings = new ArrayDeque<>();

    /** Takes the registry's clock from a state that is up to date. */
    synchronized void observe(long nowNanos, long clockMillis) {
        forget(nowNanos);
        if (readings.isEmpty() || readings.getLast().clockMillis() < clockMillis) {
            readings.add(new Reading(nowNanos, clockMillis));
        }
    }

    /** Whether something that happened at that time of the registry's clock is known to be recent. */
    synchronized boolean isRecent(long nowNanos, long clockMillis) {
        forget(nowNanos);
        return !readings.isEmpty() && clockMillis > readings.getFirst().clockMillis();
    }

    private void forget(long nowNanos) {
        while (!readings.isEmpty() && nowNanos - readings.getFirst().nanos() > WINDOW_NANOS) {
            readings.remove();
        }
    }
}
