package io.streamlift.node.dedup;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Those of a stream's {@link RecentIds} that are forgotten together: a table from the fingerprints of ids to positions that only grows.
 *
 * <p>An entry is one long, a fingerprint above the position's offset from a base. Entries lie sorted in pages of at most 1 KiB, which the
 * leading bits of a fingerprint choose, as in extendible hashing. So the table is nearly full, and never grows by more than a page at once.
 */
final class IdGeneration {
    static final int ENTRY_BYTES = Long.BYTES;

    /** Among the million ids of a hot stream, one new id in a million finds its fingerprint. */
    static final int PRINT_BITS = 40;

    private static final int OFFSET_BITS = Long.SIZE - 1 - PRINT_BITS;

    /** The offset of a fingerprint that was added more than once. An import may repeat one id any number of times. */
    private static final int ANYWHERE = (1 << OFFSET_BITS) - 1;

    private static final int PAGE_ENTRIES = 128;

    /** A page's first long holds its count, and above that how many leading bits its fingerprints share. */
    private static final int DEPTH_SHIFT = Integer.SIZE;

    private static final int OWN_BYTES = 80;
    private static final int PAGE_OVERHEAD_BYTES = 16;
    private static final long[][] NO_PAGES = new long[0][];

    final long firstExpiryMillis;
    long expiryMillis;
    int count;

    @Nullable
    IdGeneration previous;

    /** The first position is in the middle of the offsets, since a log is loaded backward. */
    private final long base;

    private int leastOffset = ANYWHERE;
    private int greatestOffset;
    private int sizeBytes = OWN_BYTES;

    /** The only page, until there is a directory. Nearly all streams have none. */
    private long[] firstPage;

    /** Its length is a power of two. A page that has been split less often than others is listed several times in a row. */
    private long[][] directory = NO_PAGES;

    IdGeneration(long position, long expiryMillis, @Nullable IdGeneration previous) {
        base = position - ANYWHERE / 2;
        this.firstExpiryMillis = expiryMillis;
        this.expiryMillis = expiryMillis;
        this.previous = previous;
        firstPage = newPage(0, 0);
    }

    /** The fingerprint of an id with that hash, of at most {@link #PRINT_BITS}. */
    static long printOf(long hash, int bits) {
        return hash >>> (Long.SIZE - bits) << (Long.SIZE - 1 - bits);
    }

    /** Whether entries can name those positions. */
    boolean reaches(long from, long toExclusive) {
        return from >= base && toExclusive - base <= ANYWHERE;
    }

    void add(long print, long position) {
        int offset = (int) (position - base);
        leastOffset = Math.min(leastOffset, offset);
        greatestOffset = Math.max(greatestOffset, offset);
        long[] page = pageOf(print);
        int at = seek(page, print);
        if (at <= countOf(page) && page[at] == (print | offset)) {
            // An event that was uncommitted when it was entered is entered again.
            return;
        }
        count++;
        if (holds(page, at, print)) {
            page[at] |= ANYWHERE;
            return;
        }
        while (countOf(page) == page.length - 1) {
            makeRoom(page, print);
            page = pageOf(print);
            at = seek(page, print);
        }
        System.arraycopy(page, at, page, at + 1, countOf(page) + 1 - at);
        page[at] = print | offset;
        page[0]++;
    }

    /** Where the ids with that fingerprint are, or null if there is none. */
    @Nullable
    Suspect find(long print) {
        long[] page = pageOf(print);
        int at = seek(page, print);
        if (!holds(page, at, print)) {
            return null;
        }
        long offset = page[at] & ANYWHERE;
        return offset == ANYWHERE
                ? new Suspect(base + leastOffset, base + greatestOffset + 1, true)
                : new Suspect(base + offset, base + offset + 1, true);
    }

    /** How many positions lie between its first and its last entry. A large append has only one entry. */
    int span() {
        return Math.max(0, greatestOffset - leastOffset + 1);
    }

    /** For prefetching: reads a small table. The result means nothing. */
    long touch() {
        return firstPage[0] + firstPage[firstPage.length / 2] + firstPage[firstPage.length - 1];
    }

    long sizeBytes() {
        return sizeBytes;
    }

    private long[] pageOf(long print) {
        return directory.length == 0 ? firstPage : directory[indexOf(print)];
    }

    private int indexOf(long print) {
        return (int) Math.unsignedMultiplyHigh(print << 1, directory.length);
    }

    /** The place of the first entry that is not below the fingerprint. Those are spread evenly, so it is near where its next bits point. */
    private static int seek(long[] page, long print) {
        int last = countOf(page);
        int at = 1 + (int) Math.unsignedMultiplyHigh(print << (1 + depthOf(page)), last);
        while (at > 1 && page[at - 1] >= print) {
            at--;
        }
        while (at <= last && page[at] < print) {
            at++;
        }
        return at;
    }

    private static boolean holds(long[] page, int at, long print) {
        return at <= countOf(page) && (page[at] & ~(long) ANYWHERE) == print;
    }

    /** Replaces the full page of that fingerprint by a larger one, or by two. */
    private void makeRoom(long[] full, long print) {
        sizeBytes -= PAGE_OVERHEAD_BYTES + Long.BYTES * full.length;
        int depth = depthOf(full);
        if (countOf(full) < PAGE_ENTRIES) {
            list(print, part(full, 1, full.length, depth));
            return;
        }
        if (directory.length <= 1 << depth) {
            doubleDirectory();
        }
        long bit = 1L << (Long.SIZE - 2 - depth);
        long upper = (print & -bit) | bit;
        int middle = seek(full, upper);
        list(upper - bit, part(full, 1, middle, depth + 1));
        list(upper, part(full, middle, full.length, depth + 1));
    }

    private void doubleDirectory() {
        long[][] doubled = new long[Math.max(2, 2 * directory.length)][];
        Arrays.setAll(doubled, index -> directory.length == 0 ? firstPage : directory[index / 2]);
        sizeBytes += Long.BYTES * (doubled.length - directory.length);
        firstPage = directory.length == 0 ? newPage(0, 0) : firstPage;
        directory = doubled;
    }

    /** Makes it the page of all the fingerprints that share its depth of bits with this one. */
    private void list(long print, long[] page) {
        if (directory.length == 0) {
            firstPage = page;
        } else {
            int times = directory.length >> depthOf(page);
            int first = indexOf(print) & -times;
            Arrays.fill(directory, first, first + times, page);
        }
    }

    private long[] part(long[] page, int from, int toExclusive, int depth) {
        long[] part = newPage(toExclusive - from, depth);
        System.arraycopy(page, from, part, 1, toExclusive - from);
        return part;
    }

    /** It has room for an eighth more. */
    private long[] newPage(int entries, int depth) {
        long[] page = new long[1 + Math.min(PAGE_ENTRIES, entries + Math.max(3, entries / 8))];
        page[0] = (long) depth << DEPTH_SHIFT | entries;
        sizeBytes += PAGE_OVERHEAD_BYTES + Long.BYTES * page.length;
        return page;
    }

    private static int countOf(long[] page) {
        return (int) page[0];
    }

    private static int depthOf(long[] page) {
        return (int) (page[0] >>> DEPTH_SHIFT);
    }
}
