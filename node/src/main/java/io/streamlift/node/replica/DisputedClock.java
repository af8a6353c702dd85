package io.streamlift.node.replica;

/**
 * The time of day of a peer that has kept no time, and is all that this node hears. If it is ahead, either it is wrong or
 * this machine has stood still. The clock of the registry's leader decides. Without that, stamping late is the lesser harm.
 *
 * <p>Times are offsets from the monotonic clock, as in {@link SteadyClock}.
 */
final class DisputedClock {
    private static final long NONE = Long.MIN_VALUE;
    private static final long CLOSE_MILLIS = 1_000;

    /** The registry is asked for the time this often. */
    private static final long PATIENCE_MILLIS = 1_000;

    private int node;
    private long peerOffset = NONE;
    private long sinceMillis;
    private long registryOffset = NONE;

    /** Returns whether events may now be stamped, or false if the registry is still awaited. */
    boolean heard(int peer, long offset, long ownOffset, long now) {
        boolean ahead = offset - ownOffset > CLOSE_MILLIS;
        if (ahead && offset - CLOSE_MILLIS > peerOffset) {
            node = peer;
            peerOffset = offset;
            sinceMillis = now;
            registryOffset = NONE;
        } else if (peer == node) {
            peerOffset = !ahead ? NONE : offset + CLOSE_MILLIS < peerOffset ? offset : peerOffset;
        }
        return peerOffset == NONE || registryOffset != NONE || now - sinceMillis >= PATIENCE_MILLIS;
    }

    void heardRegistry(long offset, long askedMillis) {
        if (askedMillis > sinceMillis) {
            registryOffset = offset;
        }
    }

    /** Others that know better have been heard. */
    void settle() {
        peerOffset = NONE;
    }

    long stampOffset(long ownOffset) {
        long offset = registryOffset == NONE ? peerOffset : Math.min(peerOffset, registryOffset);
        return offset > ownOffset + CLOSE_MILLIS ? offset : ownOffset;
    }
}
