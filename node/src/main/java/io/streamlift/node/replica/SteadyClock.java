package io.streamlift.node.replica;

import io.streamlift.node.host.Host;
import io.streamlift.protocol.Limits;
import java.util.ArrayDeque;

/**
 * The time of day by which ids are forgotten and events are freed, neither of which can be undone. It follows the
 * system's clock back at once, but follows a step forward only once that has lasted {@link Limits#ID_MEMORY_MILLIS}.
 * So whatever this process stamped within that long is still recent by this clock.
 */
public final class SteadyClock {
    /** How far the system's clock was ahead of the monotonic one, at a time on the monotonic one. */
    private record Reading(long offsetMillis, long atMillis) {}

    /** A smaller change may be no more than a pause between the readings of the two clocks. */
    private static final long SMALLEST_STEP_MILLIS = 100;

    private final Host host;

    /** A sliding minimum: the readings that no later one has undercut, oldest and lowest first. */
    private final ArrayDeque<Reading> readings = new ArrayDeque<>();

    private long steppedBackMillis = Long.MIN_VALUE;

    public SteadyClock(Host host) {
        this.host = host;
    }

    /** Reads the system's clock. A step that is undone between two ticks goes unnoticed. */
    public void tick() {
        long now = monotonicMillis();
        long offset = host.wallMillis() - now;
        if (isStepBack(offset)) {
            steppedBackMillis = now;
        }
        while (!readings.isEmpty() && readings.getLast().offsetMillis() >= offset) {
            readings.removeLast();
        }
        readings.add(new Reading(offset, now));
        while (now - readings.getFirst().atMillis() > Limits.ID_MEMORY_MILLIS) {
            readings.removeFirst();
        }
    }

    public long millis() {
        long wall = host.wallMillis();
        return readings.isEmpty()
                ? wall
                : Math.min(wall, monotonicMillis() + readings.getFirst().offsetMillis());
    }

    /** Whether something that this process stamped within {@link Limits#ID_MEMORY_MILLIS} may now lie in the future. */
    public boolean hasSteppedBack() {
        long now = monotonicMillis();
        return steppedBackMillis >= now - Limits.ID_MEMORY_MILLIS || isStepBack(host.wallMillis() - now);
    }

    private boolean isStepBack(long offsetMillis) {
        return !readings.isEmpty() && offsetMillis < readings.getLast().offsetMillis() - SMALLEST_STEP_MILLIS;
    }

    private long monotonicMillis() {
        return Math.floorDiv(host.nanoTime(), 1_000_000);
    }
}
