package io.streamlift.node.row;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The rows' fixed parts: a few numbers and one reference each, in pages that exist only while they hold a row. */
final class Cells {
    private static final int PAGE_BITS = 9;
    private static final int PAGE_ROWS = 1 << PAGE_BITS;

    private static final long[] NO_NUMBERS = new long[0];
    private static final @Nullable RowRole[] NO_ROLES = new RowRole[0];

    private final int width;
    private long[][] numbers = new long[0][];
    private @Nullable RowRole[][] roles = new RowRole[0][];
    private int[] rowsInPage = new int[0];
    private final BitSet used = new BitSet();

    /** A stack of the unused rows below {@link #limit}. */
    private int[] unused = new int[0];

    private int unusedCount;
    private int limit;

    Cells(int width) {
        this.width = width;
    }

    /** A row whose numbers are yet to be set. */
    int add() {
        int row = unusedCount > 0 ? unused[--unusedCount] : limit++;
        int page = row >>> PAGE_BITS;
        if (page == numbers.length) {
            int pages = 2 * page + 1;
            numbers = Arrays.copyOf(numbers, pages);
            roles = Arrays.copyOf(roles, pages);
            rowsInPage = Arrays.copyOf(rowsInPage, pages);
        }
        if (rowsInPage[page]++ == 0) {
            numbers[page] = new long[width * PAGE_ROWS];
            roles[page] = new RowRole[PAGE_ROWS];
        }
        used.set(row);
        return row;
    }

    void remove(int row) {
        int page = row >>> PAGE_BITS;
        setRole(row, null);
        used.clear(row);
        if (--rowsInPage[page] == 0) {
            numbers[page] = NO_NUMBERS;
            roles[page] = NO_ROLES;
        }
        if (unusedCount == unused.length) {
            unused = Arrays.copyOf(unused, 2 * unusedCount + 1);
        }
        unused[unusedCount++] = row;
        if (unusedCount == limit) {
            unused = new int[0];
            unusedCount = 0;
            limit = 0;
        }
    }

    int size() {
        return limit - unusedCount;
    }

    /** The first row from that one on, or -1. */
    int next(int from) {
        return used.nextSetBit(from);
    }

    long get(int row, int cell) {
        return numbers[row >>> PAGE_BITS][(row & (PAGE_ROWS - 1)) * width + cell];
    }

    void set(int row, int cell, long value) {
        numbers[row >>> PAGE_BITS][(row & (PAGE_ROWS - 1)) * width + cell] = value;
    }

    @Nullable
    RowRole role(int row) {
        return roles[row >>> PAGE_BITS][row & (PAGE_ROWS - 1)];
    }

    void setRole(int row, @Nullable RowRole value) {
        roles[row >>> PAGE_BITS][row & (PAGE_ROWS - 1)] = value;
    }
}
