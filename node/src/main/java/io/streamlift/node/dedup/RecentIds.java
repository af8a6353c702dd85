package io.streamlift.node.dedup;

import io.streamlift.node.log.Births;
import io.streamlift.node.replica.IdBudget;
import io.streamlift.node.row.RowRole;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.SealedIds;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from the ids of a stream's recent events to their positions, by which a retry is recognised (P6). It is
 * kept in generations, so that forgetting is free, and they expire by a monotonic clock that other machines keep from running fast.
 *
 * <p>Once the table is large, a large append takes only three entries: its first id, its last id, and a digest of all
 * its ids. That is enough for a retry. For an append that repeats only some of them, see {@link BulkIds}.
 */
public final class RecentIds implements RowRole {
    /** None of the append's ids is known. */
    public static final long ABSENT = -1;

    /** Some of the append's ids are known, but it is not a retry. */
    public static final long OVERLAPPING = -2;

    /** Every id of an append of up to this many events is always remembered. */
    static final int SMALL_APPEND_EVENTS = 8;

    static final long GENERATION_MILLIS = Limits.ID_MEMORY_MILLIS / 2;

    /** Growing a larger table would hold up the loop. */
    private static final int ORDINAL_BITS = 18;

    private static final int MAX_GENERATION_IDS = 1 << (ORDINAL_BITS - 1);
    private static final int ORDINAL_MASK = (1 << ORDINAL_BITS) - 1;

    /** Up to this many ids are searched one by one. */
    private static final int UNINDEXED_IDS = 16;

    private static final int ENTRY_LONGS = 3;
    private static final int ENTRY_BYTES = ENTRY_LONGS * Long.BYTES + 2 * Integer.BYTES;
    private static final int[] NO_INDEX = new int[0];

    private static final class Generation {
        final long firstExpiryMillis;
        final long salt;
        long expiryMillis;

        /** For each id its high half, its low half and its position. */
        long[] entries = new long[2 * ENTRY_LONGS];

        /**
         * Open addressing. A slot holds an id's ordinal plus one, and above that some bits of its hash, so that a new
         * id is turned away without a look at {@link #entries}.
         */
        int[] index = NO_INDEX;

        int count;

        @Nullable
        Generation previous;

        Generation(long expiryMillis, long salt, @Nullable Generation previous) {
            this.salt = salt;
            this.firstExpiryMillis = expiryMillis;
            this.expiryMillis = expiryMillis;
            this.previous = previous;
        }

        void add(long high, long low, long position) {
            int at = ENTRY_LONGS * count;
            if (at == entries.length) {
                grow();
            }
            entries[at] = high;
            entries[at + 1] = low;
            entries[at + 2] = position;
            enter(count++);
        }

        long find(long high, long low, long hash) {
            if (index.length == 0) {
                for (int at = 0; at < ENTRY_LONGS * count; at += ENTRY_LONGS) {
                    if (entries[at] == high && entries[at + 1] == low) {
                        return entries[at + 2];
                    }
                }
                return ABSENT;
            }
            for (int slot = slotOf(hash); index[slot] != 0; slot = (slot + 1) & (index.length - 1)) {
                if (holds(slot, high, low, hash)) {
                    return entries[entryOf(slot) + 2];
                }
            }
            return ABSENT;
        }

        private boolean holds(int slot, long high, long low, long hash) {
            int at = entryOf(slot);
            return (index[slot] & ~ORDINAL_MASK) == tagOf(hash) && entries[at] == high && entries[at + 1] == low;
        }

        private int entryOf(int slot) {
            return ENTRY_LONGS * ((index[slot] & ORDINAL_MASK) - 1);
        }

        long sizeBytes() {
            return 64 + 8L * entries.length + 4L * index.length;
        }

        private void grow() {
            int capacity = 2 * count;
            entries = Arrays.copyOf(entries, ENTRY_LONGS * capacity);
            if (capacity > UNINDEXED_IDS) {
                index = new int[2 * capacity];
                for (int i = 0; i < count; i++) {
                    enter(i);
                }
            }
        }

        private void enter(int ordinal) {
            if (index.length > 0) {
                long hash = hash(entries[ENTRY_LONGS * ordinal], entries[ENTRY_LONGS * ordinal + 1], salt);
                int slot = slotOf(hash);
                while (index[slot] != 0) {
                    // An import may repeat one id any number of times, and only the first would ever be found.
                    if (holds(slot, entries[ENTRY_LONGS * ordinal], entries[ENTRY_LONGS * ordinal + 1], hash)) {
                        return;
                    }
                    slot = (slot + 1) & (index.length - 1);
                }
                index[slot] = tagOf(hash) | (ordinal + 1);
            }
        }

        private int slotOf(long hash) {
            return (int) (hash >>> Integer.SIZE) & (index.length - 1);
        }

        private static int tagOf(long hash) {
            return (int) (hash >>> Integer.SIZE) & ~ORDINAL_MASK;
        }
    }

    private final IdBudget budget;
    private final long salt;
    private @Nullable Generation current;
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

    /** A table from each id of an append to its place in that append. */
    static RecentIds indexOf(EventBlock append, IdBudget budget, long salt) {
        RecentIds index = new RecentIds(budget, 0, salt);
        for (int i = 0, offset = 0; i < append.count(); i++, offset = append.after(offset)) {
            index.generationFor(1, 0).add(append.idHigh(offset), append.idLow(offset), i);
        }
        return index;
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
            generationFor(1, expiryMillis).add(append.idHigh(0), append.idLow(0), position);
        } else {
            addAppend(SealedIds.of(position, append), 0, append.count(), expiryMillis, false);
        }
    }

    /**
     * Remembers those of an import's events that are young enough for their writers to retry them. They count as one append,
     * since an import may bring millions of small ones at once.
     *
     * @param ages their births on a clock that reads 0 now
     */
    public void addImport(long position, EventBlock events, Births ages, long expiryMillis) {
        noteTime(events.latestTimeMillis());
        for (int i = 0, offset = 0; i < events.count(); i++, offset = events.after(offset)) {
            if (ages.of(position + i, events.timeMillis(offset)) >= -Limits.ID_MEMORY_MILLIS) {
                addAppend(SealedIds.of(position, events), i, events.count(), expiryMillis, false);
                return;
            }
        }
    }

    /** Remembers the appends that were read from the log, up to a position. */
    void addAll(SealedIds ids, long endPosition, long expiryMillis) {
        int end = (int) Math.min(ids.count(), endPosition - ids.firstPosition());
        for (int start = end - 1; start >= 0; start--) {
            if (start == 0 || !ids.continued()[start - 1]) {
                addAppend(ids, start, end, expiryMillis, true);
                end = start;
            }
        }
    }

    /** The position from which all the append's ids are stored, in order. Else {@link #ABSENT} or {@link #OVERLAPPING}. */
    public long find(EventBlock append) {
        long first = find(append.idHigh(0), append.idLow(0));
        long expected = first;
        for (int offset = append.after(0); offset < append.sizeBytes(); offset = append.after(offset)) {
            expected += first == ABSENT ? 0 : 1;
            if (find(append.idHigh(offset), append.idLow(offset)) != expected) {
                return first != ABSENT && findDigest(append) == first ? first : OVERLAPPING;
            }
        }
        return first;
    }

    /** Where an append that is {@link #OVERLAPPING} would begin if it were stored whole. That may be below 0. */
    long startOf(EventBlock append) {
        for (int i = 0, offset = 0; ; i++, offset = append.after(offset)) {
            long position = find(append.idHigh(offset), append.idLow(offset));
            if (position != ABSENT) {
                return position - i;
            }
        }
    }

    /** Where the log may hold ids of an append that {@link #find} does not know. */
    public List<BulkIds.Suspect> suspects(EventBlock append) {
        return bulk == null ? List.of() : bulk.suspects(append);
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
        for (Generation generation = current; generation != null; generation = generation.previous) {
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

    public long sizeBytes() {
        return previousBytes + (current == null ? 0 : current.sizeBytes()) + (bulk == null ? 0 : bulk.sizeBytes());
    }

    private void addAppend(SealedIds ids, int start, int end, long expiryMillis, boolean stored) {
        long[] halves = ids.halves();
        int count = end - start;
        boolean verbatim =
                count <= SMALL_APPEND_EVENTS || sizeBytes() + (long) count * ENTRY_BYTES <= budget.verbatimBytes();
        Generation generation = generationFor(verbatim ? count : 3, expiryMillis);
        for (int i = start; i < end; i += verbatim ? 1 : count - 1) {
            generation.add(halves[2 * i], halves[2 * i + 1], ids.firstPosition() + i);
        }
        if (!verbatim) {
            ByteBuffer digest = digest(halves, start, end);
            generation.add(digest.getLong(0), digest.getLong(Long.BYTES), ids.firstPosition() + start);
            bulk = bulk == null ? new BulkIds(budget, salt) : bulk;
            bulk.add(ids, start, end, expiryMillis, stored);
        }
    }

    /** An append lies in one generation, so that it is never half forgotten. */
    private Generation generationFor(int entries, long expiryMillis) {
        Generation generation = current;
        if (generation == null
                || generation.count + entries > MAX_GENERATION_IDS
                || Math.abs(expiryMillis - generation.firstExpiryMillis) > GENERATION_MILLIS) {
            previousBytes += generation == null ? 0 : generation.sizeBytes();
            generation = new Generation(expiryMillis, salt, generation);
            current = generation;
        }
        generation.expiryMillis = Math.max(generation.expiryMillis, expiryMillis);
        return generation;
    }

    public long find(long high, long low) {
        long hash = hash(high, low, salt);
        for (Generation generation = current; generation != null; generation = generation.previous) {
            long position = generation.find(high, low, hash);
            if (position != ABSENT) {
                return position;
            }
        }
        return ABSENT;
    }

    private long findDigest(EventBlock append) {
        ByteBuffer digest = digest(SealedIds.of(0, append).halves(), 0, append.count());
        return find(digest.getLong(0), digest.getLong(Long.BYTES));
    }

    /** The first 128 bits stand for the append in the table, as if they were one more id. */
    private static ByteBuffer digest(long[] halves, int start, int end) {
        ByteBuffer ids = ByteBuffer.allocate(2 * Long.BYTES * (end - start));
        ids.asLongBuffer().put(halves, 2 * start, 2 * (end - start));
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(ids.array()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }

    static long hash(long high, long low, long salt) {
        long mixed = (high ^ salt) * 0x9E3779B97F4A7C15L;
        mixed = ((mixed ^ (mixed >>> 32)) + low) * 0xBF58476D1CE4E5B9L;
        return (mixed ^ (mixed >>> 31)) * 0x94D049BB133111EBL;
    }
}
