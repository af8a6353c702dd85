package io.streamlift.storage.table;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Bounds the memory of indexes. Tables point straight at their cached parts, so a hit takes no lock and no lookup; this only decides
 * which they must forget, by a clock for each {@link Level}.
 */
public final class IndexCache {
    private static final int OVERHEAD_BYTES = 128;

    /** A level gives way to those that are kept longer only until it has this share of the cache. */
    private static final int LEAST_SHARE = 16;

    /**
     * In the order of eviction. Every read asks the filter of every run, and filters grow with the streams rather than with their
     * history. So they stay when the rest has outgrown the cache, and a run that lacks a stream still costs nothing.
     */
    enum Level {
        SECTION,
        HEAD,
        FILTER
    }

    /** Something that can be cached. */
    abstract static class Part {
        /** Set by any reader without a lock. A lost update only evicts a little early. */
        boolean used;

        abstract int sizeBytes();
    }

    private record Resident(Table table, Part part, Runnable forget) {}

    private static final class Clock {
        final ArrayDeque<Resident> residents = new ArrayDeque<>();
        long sizeBytes;

        void evictOne() {
            for (int chances = residents.size();
                    chances > 0 && residents.element().part().used;
                    chances--) {
                residents.element().part().used = false;
                residents.add(residents.remove());
            }
            forget(residents.remove());
        }

        void evictAll(Predicate<Table> unwanted) {
            for (int left = residents.size(); left > 0; left--) {
                Resident next = residents.remove();
                if (unwanted.test(next.table())) {
                    forget(next);
                } else {
                    residents.add(next);
                }
            }
        }

        private void forget(Resident resident) {
            sizeBytes -= OVERHEAD_BYTES + resident.part().sizeBytes();
            resident.forget().run();
        }
    }

    private final long limitBytes;
    private final List<Clock> clocks =
            Stream.generate(Clock::new).limit(Level.values().length).toList();
    private long misses;

    public IndexCache(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public synchronized long sizeBytes() {
        long bytes = 0;
        for (Clock clock : clocks) {
            bytes += clock.sizeBytes;
        }
        return bytes;
    }

    /** Whether parts that nobody has asked for yet may be added. */
    boolean hasRoom() {
        return sizeBytes() < limitBytes - limitBytes / 4;
    }

    /** How many parts have had to be read from the disk. */
    public synchronized long misses() {
        return misses;
    }

    /** Forgets everything, for a node that has gone quiet. */
    public synchronized void clear() {
        clocks.forEach(clock -> clock.evictAll(_ -> true));
    }

    synchronized void add(Level level, Table table, Part part, Runnable forget) {
        misses++;
        Clock own = clocks.get(level.ordinal());
        own.residents.add(new Resident(table, part, forget));
        own.sizeBytes += OVERHEAD_BYTES + part.sizeBytes();
        for (Clock clock : clocks) {
            while (clock.sizeBytes > limitBytes / LEAST_SHARE && sizeBytes() > limitBytes) {
                clock.evictOne();
            }
        }
    }

    synchronized void dropRetired() {
        clocks.forEach(clock -> clock.evictAll(Table::isRetired));
    }
}
