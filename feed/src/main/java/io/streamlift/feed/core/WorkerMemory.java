package io.streamlift.feed.core;

import io.streamlift.protocol.Limits;

/** Adds up what a worker's partitions hold, and keeps that much taken from its {@link Room}. */
final class WorkerMemory {
    /** It needs no room for this much. */
    static final long FIRST_BYTES = 4 << 20;

    private static final long STEP_BYTES = 1 << 20;

    /** Of one page, unless a single event is larger. */
    static final int READ_BYTES = 64 << 10;

    private static final long LEAST_BYTES_OF_ALL_PAGES = 16 << 20;

    private final Room room;
    private final long bytesOfAllPages;
    private long usedBytes;
    private long grantedBytes = FIRST_BYTES;
    private boolean refused;

    /** The size of the largest recent page, which fades. */
    private long pageBytes = Limits.MAX_EVENT_BYTES;

    /** Of all its partitions. */
    int steps;

    WorkerMemory(Room room, int window) {
        this.room = room;
        bytesOfAllPages = Math.max(LEAST_BYTES_OF_ALL_PAGES, (long) window * READ_BYTES);
    }

    void sawPage(int bytes) {
        pageBytes = Math.max(bytes, pageBytes - pageBytes / 8);
    }

    long likelyPageBytes() {
        return Math.max(pageBytes, READ_BYTES);
    }

    /** A worker may always have one, or it could never make room. While events are large, many partitions cannot each have one. */
    boolean hasRoomForStep() {
        boolean pagesFit = pageBytes <= READ_BYTES || steps * pageBytes < bytesOfAllPages;
        return steps == 0 || (pagesFit && hasRoomFor(likelyPageBytes()));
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
