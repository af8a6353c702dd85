package io.streamlift.node.clock;

import java.util.HashMap;
import java.util.Map;

/**
 * The times of day of peers that have kept no time, and are all that this node hears. If one is ahead, either it is wrong or
 * this machine has stood still. A second such peer decides, or else the clock of the registry's leader. With neither,
 * stamping late is the lesser harm.
 *
 * <p>Times are offsets from the monotonic clock, as in {@link IntervalClock}.
 */
final class DisputedClocks {
    private static final long NONE = Long.MIN_VALUE;
    private static final long CLOSE_MILLIS = 1_000;

    /** The registry is asked for the time this often. */
    private static final long PATIENCE_MILLIS = 1_000;

    private final Map<Integer, Long> offsets = new HashMap<>();
    private long highest = NONE;
    private long secondHighest = NONE;

    /** The time that the registry was last to judge, since when, and what its clock has said since. */
    private long disputedOffset = NONE;

    private long sinceMillis;
    private long registryOffset = NONE;
    private boolean judged;

    /**
     * Takes a peer's clock, which lies between the two offsets. An answer that was slow leaves what is known as it is.
     * Returns whether events may now be stamped, or false if a second opinion is still awaited.
     */
    boolean heard(int peer, long offset, long atMostOffset, long ownOffset, long now) {
        offsets.merge(peer, offset, (known, _) -> Math.max(offset, Math.min(known, atMostOffset)));
        long[] sorted =
                offsets.values().stream().mapToLong(each -> each).sorted().toArray();
        highest = sorted[sorted.length - 1];
        secondHighest = sorted.length > 1 ? sorted[sorted.length - 2] : NONE;
        disputedOffset = Math.min(disputedOffset, highest);
        if (offset - CLOSE_MILLIS > Math.max(ownOffset, disputedOffset)) {
            // Of a clock that the registry has contradicted before, only the gain since then is in doubt.
            registryOffset =
                    disputedOffset == NONE || registryOffset == NONE ? NONE : registryOffset + offset - disputedOffset;
            disputedOffset = offset;
            sinceMillis = now;
            judged = false;
        }
        return highest - CLOSE_MILLIS <= Math.max(ownOffset, secondHighest)
                || judged
                || now - sinceMillis >= PATIENCE_MILLIS;
    }

    void heardRegistry(long offset, long askedMillis) {
        if (askedMillis > sinceMillis) {
            registryOffset = offset;
            judged = true;
        }
    }

    /** Others that know better have been heard. */
    void settle() {
        offsets.clear();
        highest = NONE;
        secondHighest = NONE;
        disputedOffset = NONE;
    }

    long stampOffset(long ownOffset) {
        long offset = registryOffset == NONE ? highest : Math.clamp(registryOffset, secondHighest, highest);
        return offset > ownOffset + CLOSE_MILLIS ? offset : ownOffset;
    }
}
