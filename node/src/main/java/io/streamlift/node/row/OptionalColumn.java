package io.streamlift.node.row;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A number that some rows have. It takes no memory until one does. */
public final class OptionalColumn {
    public static final long ABSENT = -1;

    /** The row's state has a value that no longer counts. */
    public static final long OUTDATED = -2;

    private static final int PAGE_ROWS = 256;

    private final List<long @Nullable []> pages = new ArrayList<>(0);
    private long sizeBytes;

    public long get(int row) {
        long[] page = row / PAGE_ROWS < pages.size() ? pages.get(row / PAGE_ROWS) : null;
        return page == null ? ABSENT : page[row % PAGE_ROWS];
    }

    public void set(int row, long value) {
        if (value == get(row)) {
            return;
        }
        while (pages.size() <= row / PAGE_ROWS) {
            pages.add(null);
        }
        long[] page = pages.get(row / PAGE_ROWS);
        if (page == null) {
            page = new long[PAGE_ROWS];
            Arrays.fill(page, ABSENT);
            pages.set(row / PAGE_ROWS, page);
            sizeBytes += (long) PAGE_ROWS * Long.BYTES;
        }
        page[row % PAGE_ROWS] = value;
    }

    public void outdateAll() {
        pages.stream()
                .filter(Objects::nonNull)
                .forEach(page -> Arrays.setAll(page, i -> page[i] == ABSENT ? ABSENT : OUTDATED));
    }

    long sizeBytes() {
        return sizeBytes;
    }
}
