package io.streamlift.workload.format;

import java.util.Locale;

/**
 * Something that goes wrong.
 *
 * @param seconds how long it lasts, or {@link #FOR_GOOD}
 * @param diskMibPerSecond the cap of a slow disk, and otherwise 0
 */
public record Fault(double at, Kind kind, Target target, double seconds, int count, double diskMibPerSecond) {
    public static final double FOR_GOOD = Double.POSITIVE_INFINITY;

    /** The values of a fault's {@code do}. */
    public enum Kind {
        KILL,
        PAUSE,
        PARTITION,
        CUT_REGISTRY,
        WIPE,
        SLOW_DISK;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public boolean forGood() {
        return seconds == FOR_GOOD;
    }
}
