package io.streamlift.node.leader;

import io.streamlift.node.replica.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A shard's {@link OpenRow}s. Each has a slot here, whose number its row keeps, so that finding one needs no search. */
final class OpenRows {
    private final Rows rows;
    private @Nullable OpenRow[] slots = new OpenRow[1];

    /** A stack of the free slots below {@link #limit}. */
    private int[] free = new int[1];

    private int freeCount;
    private int limit;

    OpenRows(Rows rows) {
        this.rows = rows;
    }

    @Nullable
    OpenRow of(int row) {
        int slot = rows.openSlot(row);
        return slot == Rows.NOT_OPEN ? null : slots[slot];
    }

    void add(OpenRow open) {
        int slot = freeCount > 0 ? free[--freeCount] : limit++;
        if (slot == slots.length) {
            slots = Arrays.copyOf(slots, 2 * slot);
            free = Arrays.copyOf(free, 2 * slot);
        }
        slots[slot] = open;
        rows.setOpenSlot(open.row, slot);
    }

    void remove(OpenRow open) {
        int slot = rows.openSlot(open.row);
        rows.setOpenSlot(open.row, Rows.NOT_OPEN);
        slots[slot] = null;
        free[freeCount++] = slot;
        if (freeCount == limit) {
            freeCount = 0;
            limit = 0;
        }
    }

    List<OpenRow> select(Predicate<OpenRow> test) {
        List<OpenRow> selected = new ArrayList<>();
        for (int slot = 0; slot < limit; slot++) {
            OpenRow open = slots[slot];
            if (open != null && test.test(open)) {
                selected.add(open);
            }
        }
        return selected;
    }
}
