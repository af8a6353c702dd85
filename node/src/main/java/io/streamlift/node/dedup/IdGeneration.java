package io.streamlift.node.dedup;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Those of a stream's {@link RecentIds} that are forgotten together: a hash table from ids to positions that only grows. */
final class IdGeneration {
    private static final int ORDINAL_BITS = 18;
    private static final int ORDINAL_MASK = (1 << ORDINAL_BITS) - 1;

    /** Making a larger index would hold up the loop. */
    static final int MAX_IDS = 1 << (ORDINAL_BITS - 1);

    /** For each id its high half, its low half and its position. */
    private static final int ENTRY_LONGS = 3;

    static final int ENTRY_BYTES = ENTRY_LONGS * Long.BYTES + 2 * Integer.BYTES;

    /** Up to this many ids are searched one by one. */
    private static final int UNINDEXED_IDS = 16;

    /** Beyond one page the entries are never copied, and no array of them is large enough for the collector to be slow in giving it. */
    private static final int PAGE_IDS = 1 << 11;

    private static final int[] NO_INDEX = new int[0];
    private static final long[][] NO_PAGES = new long[0][];

    final long firstExpiryMillis;
    long expiryMillis;
    int count;

    @Nullable
    IdGeneration previous;

    private final long salt;

    /** Nearly all streams have only this one, which grows by doubling. */
    private long[] firstPage = new long[2 * ENTRY_LONGS];

    private long[][] laterPages = NO_PAGES;
    private int capacity = 2;

    /**
     * Open addressing. A slot holds an id's ordinal plus one, and above that some bits of its hash, so that a new id is
     * turned away without a look at the entries.
     */
    private int[] index = NO_INDEX;

    /** The length of the index, which would cost a cache miss to read there. */
    private int slots;

    IdGeneration(long expiryMillis, long salt, @Nullable IdGeneration previous) {
        this.salt = salt;
        this.firstExpiryMillis = expiryMillis;
        this.expiryMillis = expiryMillis;
        this.previous = previous;
        // A hot stream will need as much again, and is spared entering all its ids anew each time that the index
        // doubles.
        if (previous != null && previous.count > MAX_IDS / 2) {
            makeIndex(previous.slots);
        }
    }

    void add(long high, long low, long position) {
        if (count == capacity) {
            grow();
        }
        if (count >= UNINDEXED_IDS && 2 * count >= slots) {
            makeIndex(4 * count);
        }
        long[] page = pageOf(count);
        int at = offsetOf(count);
        page[at] = high;
        page[at + 1] = low;
        page[at + 2] = position;
        if (slots > 0) {
            enter(count);
        }
        count++;
    }

    long find(long high, long low, long hash) {
        if (slots == 0) {
            for (int at = 0; at < ENTRY_LONGS * count; at += ENTRY_LONGS) {
                if (firstPage[at] == high && firstPage[at + 1] == low) {
                    return firstPage[at + 2];
                }
            }
            return RecentIds.ABSENT;
        }
        int ordinal = (index[seek(high, low, hash)] & ORDINAL_MASK) - 1;
        return ordinal < 0 ? RecentIds.ABSENT : pageOf(ordinal)[offsetOf(ordinal) + 2];
    }

    /** For prefetching: reads where the last id lies. The result means nothing. */
    long touch() {
        return count == 0 ? 0 : firstPage[0] + pageOf(count - 1)[offsetOf(count - 1) + 2];
    }

    long sizeBytes() {
        return 64 + (long) ENTRY_LONGS * Long.BYTES * capacity + (long) Integer.BYTES * slots;
    }

    private void grow() {
        if (capacity < PAGE_IDS) {
            capacity *= 2;
            firstPage = Arrays.copyOf(firstPage, ENTRY_LONGS * capacity);
        } else {
            capacity += PAGE_IDS;
            laterPages = Arrays.copyOf(laterPages, laterPages.length + 1);
            laterPages[laterPages.length - 1] = new long[ENTRY_LONGS * PAGE_IDS];
        }
    }

    private void makeIndex(int length) {
        slots = length;
        index = new int[length];
        for (int ordinal = 0; ordinal < count; ordinal++) {
            enter(ordinal);
        }
    }

    private void enter(int ordinal) {
        long high = pageOf(ordinal)[offsetOf(ordinal)];
        long low = pageOf(ordinal)[offsetOf(ordinal) + 1];
        long hash = RecentIds.hash(high, low, salt);
        int slot = seek(high, low, hash);
        // An import may repeat one id any number of times, and only the first would ever be found.
        if (index[slot] == 0) {
            index[slot] = tagOf(hash) | (ordinal + 1);
        }
    }

    /** The slot that has the id, or else the empty one that it would get. */
    private int seek(long high, long low, long hash) {
        int slot = (int) (hash >>> Integer.SIZE) & (slots - 1);
        while (index[slot] != 0 && !holds(index[slot], high, low, hash)) {
            slot = (slot + 1) & (slots - 1);
        }
        return slot;
    }

    private boolean holds(int content, long high, long low, long hash) {
        int ordinal = (content & ORDINAL_MASK) - 1;
        return (content & ~ORDINAL_MASK) == tagOf(hash)
                && pageOf(ordinal)[offsetOf(ordinal)] == high
                && pageOf(ordinal)[offsetOf(ordinal) + 1] == low;
    }

    private long[] pageOf(int ordinal) {
        return ordinal < PAGE_IDS ? firstPage : laterPages[ordinal / PAGE_IDS - 1];
    }

    private static int offsetOf(int ordinal) {
        return ENTRY_LONGS * (ordinal & (PAGE_IDS - 1));
    }

    private static int tagOf(long hash) {
        return (int) (hash >>> Integer.SIZE) & ~ORDINAL_MASK;
    }
}
