package io.streamlift.node.dedup;

import io.streamlift.node.log.Births;
import io.streamlift.node.replica.IdBudget;
import io.streamlift.node.row.RowRole;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.SealedIds;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table from the fingerprints of a stream's recent ids to their positions, by which a retry is recognised (P6). It never misses an id. It
 * may name a position in vain, so an {@link IdSearch} reads the log there. It is kept in generations, so that forgetting is free, and they
 * expire by a monotonic clock that other machines keep from running fast.
 *
 * <p>Once the table is large, a large append takes only one entry, for its first id. That is enough for a retry. For an append that repeats
 * only some of its ids, see {@link BulkIds}.
 */
public final class RecentIds implements RowRole {
    /** None of the append's ids is known. */
    public static final long ABSENT = -1;

    /** Some of the append's ids are known, but it is not a retry. */
    public static final long OVERLAPPING = -2;

    /** The log begins with the append's last ids. Nobody can tell whether the freed events before them had its first. */
    public static final long PARTLY_FREED = -3;

    /** Every id of an append of up to this many events is always remembered. */
    static final int SMALL_APPEND_EVENTS = 8;

    /** So many ids fit in what a stream may hold outside the {@link IdBudget}. */
    private static final int LAST_IMPORTED_EVENTS = 16;

    static final long GENERATION_MILLIS = Limits.ID_MEMORY_MILLIS / 2;

    private final IdBudget budget;
    private final long salt;
    private @Nullable IdGeneration current;
    private @Nullable BulkIds bulk;
    private long previousBytes;
    private long latestTimeMillis;

    /**
     * Starts with none.
     *
     * @param latestTimeMillis the latest time of any event that the stream has
     * @param salt anything that a writer cannot guess, so that it cannot choose ids that collide
     */
    RecentIds(IdBudget budget, long latestTimeMillis, long salt) {
        this.budget = budget;
        this.salt = salt;
        this.latestTimeMillis = latestTimeMillis;
    }

    /** No event of the stream has a later time than this. */
    public long latestTimeMillis() {
        return latestTimeMillis;
    }

    void noteTime(long timeMillis) {
        latestTimeMillis = Math.max(latestTimeMillis, timeMillis);
    }

    /** Remembers an append that has just been stamped, until that time on the monotonic clock at least. */
    public void add(long position, EventBlock append, long expiryMillis) {
        noteTime(append.timeMillis(0));
        if (append.count() == 1) {
            generationFor(position, 1, expiryMillis).add(printOf(append.idHigh(0), append.idLow(0)), position);
        } else {
            addAppend(SealedIds.of(position, append), 0, append.count(), expiryMillis, false);
        }
    }

    /**
     * Remembers those of an import's events that are young enough for their writers to retry them. They count as one append,
     * since an import may bring millions of small ones at once. The last few are remembered whatever their times, which a slow
     * clock may have given them.
     *
     * @param ages their births on a clock that reads 0 now
     */
    public void addImport(long position, EventBlock events, Births ages, long expiryMillis) {
        noteTime(events.latestTimeMillis());
        int appendStart = 0;
        for (int i = 0, offset = 0; i < events.count(); i++, offset = events.after(offset)) {
            if (i >= events.count() - LAST_IMPORTED_EVENTS
                    || (!events.isUndated(offset)
                            && ages.of(position + i, events.timeMillis(offset)) >= -Limits.ID_MEMORY_MILLIS)) {
                addAppend(SealedIds.of(position, events), appendStart, events.count(), expiryMillis, false);
                return;
            }
            appendStart = EventBlock.isContinued(events.bytes(), offset) ? appendStart : i + 1;
        }
    }

    /** Remembers the appends that were read from the log, between two positions at which appends end. */
    void addAll(SealedIds ids, long fromPosition, long endPosition, long expiryMillis) {
        int end = (int) Math.min(ids.count(), endPosition - ids.firstPosition());
        for (int start = end - 1; start >= 0 && ids.firstPosition() + end > fromPosition; start--) {
            if (start == 0 || !ids.continued()[start - 1]) {
                addAppend(ids, start, end, expiryMillis, true);
                end = start;
            }
        }
    }

    /** Where the log may hold ids of the append, the likeliest place first. If nowhere, it is new. */
    List<Suspect> suspects(EventBlock append) {
        List<Suspect> suspects = List.of();
        for (int offset = 0; offset < append.sizeBytes(); offset = append.after(offset)) {
            long print = printOf(append.idHigh(offset), append.idLow(offset));
            for (IdGeneration generation = current; generation != null; generation = generation.previous) {
                Suspect suspect = generation.find(print);
                if (suspect != null) {
                    suspects = suspects.isEmpty() ? new ArrayList<>() : suspects;
                    suspects.add(suspect);
                }
            }
        }
        return bulk == null
                ? suspects
                : Stream.concat(suspects.stream(), bulk.suspects(append).stream())
                        .toList();
    }

    /** The likeliest place of the append's first id, or null if no fingerprint points to one. */
    @Nullable
    Suspect suspectOfFirst(EventBlock append) {
        long print = printOf(append.idHigh(0), append.idLow(0));
        Suspect suspect = null;
        for (IdGeneration each = current; each != null && suspect == null; each = each.previous) {
            suspect = each.find(print);
        }
        return suspect;
    }

    @Override
    public void forgetExpired(long nowMillis) {
        if (bulk != null) {
            bulk.forgetExpired(nowMillis);
            bulk = bulk.isEmpty() ? null : bulk;
        }
        while (current != null && current.expiryMillis < nowMillis) {
            current = current.previous;
        }
        previousBytes = 0;
        for (IdGeneration generation = current; generation != null; generation = generation.previous) {
            while (generation.previous != null && generation.previous.expiryMillis < nowMillis) {
                generation.previous = generation.previous.previous;
            }
            previousBytes += generation.previous == null ? 0 : generation.previous.sizeBytes();
        }
    }

    @Override
    public long idBytes() {
        return sizeBytes();
    }

    @Override
    public long touch(int depth) {
        return current == null
                ? 0
                : switch (depth) {
                    case 0 -> latestTimeMillis;
                    case 1 -> current.count;
                    default -> current.touch();
                };
    }

    /** About how many events the stream has lately been given. It is 0 if the ids of all of them expire before that time. */
    public long countIfAnyLasts(long untilMillis) {
        long count = 0;
        boolean anyLasts = false;
        for (IdGeneration generation = current; generation != null; generation = generation.previous) {
            count += generation.count;
            anyLasts |= generation.expiryMillis >= untilMillis;
        }
        return anyLasts ? count : 0;
    }

    /** Whether appends would notice if these had to be read from the log. */
    public boolean areMany() {
        long events = 0;
        for (IdGeneration generation = current; generation != null; generation = generation.previous) {
            events += generation.span();
        }
        return events >= budget.manyIds();
    }

    public long sizeBytes() {
        return previousBytes + (current == null ? 0 : current.sizeBytes()) + (bulk == null ? 0 : bulk.sizeBytes());
    }

    private void addAppend(SealedIds ids, int start, int end, long expiryMillis, boolean stored) {
        long[] halves = ids.halves();
        int count = end - start;
        boolean verbatim = count <= SMALL_APPEND_EVENTS
                || sizeBytes() + (long) count * IdGeneration.ENTRY_BYTES <= budget.verbatimBytes();
        IdGeneration generation = generationFor(ids.firstPosition() + start, count, expiryMillis);
        for (int i = start; i < (verbatim ? end : start + 1); i++) {
            generation.add(printOf(halves[2 * i], halves[2 * i + 1]), ids.firstPosition() + i);
        }
        if (!verbatim) {
            bulk = bulk == null ? new BulkIds(budget, salt) : bulk;
            bulk.add(ids, start, end, expiryMillis, stored);
        }
    }

    /** An append lies in one generation, so that it is never half forgotten. */
    private IdGeneration generationFor(long position, int events, long expiryMillis) {
        IdGeneration generation = current;
        if (generation == null
                || !generation.reaches(position, position + events)
                || Math.abs(expiryMillis - generation.firstExpiryMillis) > GENERATION_MILLIS) {
            previousBytes += generation == null ? 0 : generation.sizeBytes();
            generation = new IdGeneration(position, expiryMillis, generation);
            current = generation;
        }
        generation.expiryMillis = Math.max(generation.expiryMillis, expiryMillis);
        return generation;
    }

    private long printOf(long high, long low) {
        return IdGeneration.printOf(hash(high, low, salt), Math.min(budget.printBits(), IdGeneration.PRINT_BITS));
    }

    static long hash(long high, long low, long salt) {
        long mixed = (high ^ salt) * 0x9E3779B97F4A7C15L;
        mixed = ((mixed ^ (mixed >>> 32)) + low) * 0xBF58476D1CE4E5B9L;
        return (mixed ^ (mixed >>> 31)) * 0x94D049BB133111EBL;
    }
}
