package io.streamlift.feed.core;

/** Adds up what a worker's partitions hold, and keeps that much taken from its {@link Room}. */
final class WorkerMemory {
    /** It needs no room for this much. */
    static final long FIRST_BYTES = 4 << 20;

    private static final long STEP_BYTES = 1 << 20;

    private final Room room;
    private long usedBytes;
    private long grantedBytes = FIRST_BYTES;
    private boolean refused;

    /** Of all its partitions. */
    int steps;

    WorkerMemory(Room room) {
        this.room = room;
    }

    /** After a refusal, it asks for no more until the next tick. */
    boolean hasRoomFor(long bytes) {
        long lacking = usedBytes + bytes - grantedBytes;
        if (lacking > 0 && !refused) {
            long asked = Math.max(lacking, STEP_BYTES);
            refused = !room.take(asked);
            grantedBytes += refused ? 0 : asked;
        }
        return usedBytes + bytes <= grantedBytes;
    }

    /** The amount may be negative. */
    void add(long bytes) {
        usedBytes += bytes;
    }

    /** Gives back what it can spare, and says whether it has been refused since the last tick. */
    boolean tick() {
        long spare = grantedBytes - Math.max(FIRST_BYTES, usedBytes + STEP_BYTES);
        if (spare > STEP_BYTES) {
            room.giveBack(spare);
            grantedBytes -= spare;
        }
        boolean wasRefused = refused;
        refused = false;
        return wasRefused;
    }
}
