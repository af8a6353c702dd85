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

    private final Host host;

    /** A sliding minimum: the readings that no later one has undercut, oldest and lowest first. */
    private final ArrayDeque<Reading> readings = new ArrayDeque<>();

    /** The first reading counts as a step back, since nothing is known of the clock before this process started. */
    private long lastWallMillis = Long.MAX_VALUE;

    private long steppedBackMillis = Long.MIN_VALUE;

    public SteadyClock(Host host) {
        this.host = host;
    }

    /** Reads the system's clock. A step that is undone between two ticks goes unnoticed, unless it stamped something. */
    public void tick() {
        long now = monotonicMillis();
        long wall = host.wallMillis();
        if (wall < lastWallMillis) {
            steppedBackMillis = now;
        }
        lastWallMillis = wall;
        long offset = wall - now;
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

    /** Reads the system's clock for an event's stamp. */
    public long stampMillis() {
        long wall = host.wallMillis();
        if (wall < lastWallMillis) {
            tick();
        }
        lastWallMillis = wall;
        return wall;
    }

    /** Whether something that this node stamped within {@link Limits#ID_MEMORY_MILLIS} may now lie in the future. */
    public boolean hasSteppedBack() {
        return steppedBackMillis >= monotonicMillis() - Limits.ID_MEMORY_MILLIS || host.wallMillis() < lastWallMillis;
    }

    private long monotonicMillis() {
        return Math.floorDiv(host.nanoTime(), 1_000_000);
    }
}
