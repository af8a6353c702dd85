package io.streamlift.storage.table;

import java.util.ArrayDeque;

/**
 * Bounds the memory of indexes. Tables point straight at their cached parts, so a hit takes no lock and no lookup; this
 * only decides which they must forget, by a clock.
 */
public final class IndexCache {
    private static final int OVERHEAD_BYTES = 128;

    /** Something that can be cached. */
    abstract static class Part {
        /** Set by any reader without a lock. A lost update only evicts a little early. */
        boolean used;

        abstract int sizeBytes();
    }

    private record Resident(Table table, Part part, Runnable forget) {}

    private final long limitBytes;
    private final ArrayDeque<Resident> clock = new ArrayDeque<>();
    private long sizeBytes;
    private long misses;

    public IndexCache(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public synchronized long sizeBytes() {
        return sizeBytes;
    }

    /** How many parts have had to be read from the disk. */
    public synchronized long misses() {
        return misses;
    }

    /** Forgets everything, for a node that has gone quiet. */
    public synchronized void clear() {
        while (!clock.isEmpty()) {
            evict(clock.remove());
        }
    }

    synchronized void add(Table table, Part part, Runnable forget) {
        misses++;
        clock.add(new Resident(table, part, forget));
        sizeBytes += OVERHEAD_BYTES + part.sizeBytes();
        for (int chances = clock.size(); sizeBytes > limitBytes; chances--) {
            Resident oldest = clock.remove();
            if (oldest.part().used && chances > 0) {
                oldest.part().used = false;
                clock.add(oldest);
            } else {
                evict(oldest);
            }
        }
    }

    synchronized void dropRetired() {
        for (int left = clock.size(); left > 0; left--) {
            Resident next = clock.remove();
            if (next.table().isRetired()) {
                evict(next);
            } else {
                clock.add(next);
            }
        }
    }

    private void evict(Resident resident) {
        sizeBytes -= OVERHEAD_BYTES + resident.part().sizeBytes();
        resident.forget().run();
    }
}
