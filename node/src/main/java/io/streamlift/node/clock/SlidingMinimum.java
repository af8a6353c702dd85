package io.streamlift.node.clock;

import java.util.ArrayDeque;

/** The least of the values that were added within a span of time before the last one. */
final class SlidingMinimum {
    private record Reading(long value, long atMillis) {}

    private final long spanMillis;

    /** The readings that no later one has undercut, oldest and lowest first. */
    private final ArrayDeque<Reading> readings = new ArrayDeque<>();

    SlidingMinimum(long spanMillis) {
        this.spanMillis = spanMillis;
    }

    /** Takes it that no value so far was below this one. */
    void raiseTo(long value) {
        Reading lastBelow = null;
        while (!readings.isEmpty() && readings.getFirst().value() <= value) {
            lastBelow = readings.removeFirst();
        }
        if (lastBelow != null) {
            readings.addFirst(new Reading(value, lastBelow.atMillis()));
        }
    }

    /** Returns the minimum, with this value. */
    long add(long value, long atMillis) {
        while (!readings.isEmpty() && readings.getLast().value() >= value) {
            readings.removeLast();
        }
        readings.add(new Reading(value, atMillis));
        while (atMillis - readings.getFirst().atMillis() > spanMillis) {
            readings.removeFirst();
        }
        return readings.getFirst().value();
    }
}
