package io.streamlift.node.replica;

import io.streamlift.node.row.RowTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicas and rows that differ from their sealed states, the oldest change first. One keeps its place when it changes form.
 * It grows by pages, since copying it all would hold up the loop for milliseconds.
 */
final class DirtyQueue {
    /** The place of one that is not in the queue. */
    static final long CLEAN = -1;

    private static final int PAGE_BITS = 9;
    private static final int PAGE_PLACES = 1 << PAGE_BITS;

    private static final class Page {
        final long[] batches = new long[PAGE_PLACES];
        final long[] millis = new long[PAGE_PLACES];
        final int[] rows = new int[PAGE_PLACES];
        final @Nullable Replica[] replicas = new Replica[PAGE_PLACES];
    }

    /** The first has the head. */
    private final List<Page> pages = new ArrayList<>();

    private long head;
    private long tail;

    /** Adds a place, which must then be given its replica or row. */
    long add(long batch, long nowMillis) {
        if (slot(tail) == 0) {
            pages.add(new Page());
        }
        page(tail).batches[slot(tail)] = batch;
        page(tail).millis[slot(tail)] = nowMillis;
        return tail++;
    }

    void set(long place, Replica replica) {
        page(place).rows[slot(place)] = RowTable.NONE;
        page(place).replicas[slot(place)] = replica;
    }

    void set(long place, int row) {
        forgetReplica(place);
        page(place).rows[slot(place)] = row;
    }

    /** The row at that place, or {@link RowTable#NONE} if it has a replica. */
    int rowAt(long place) {
        return page(place).rows[slot(place)];
    }

    @Nullable
    Replica replicaAt(long place) {
        return rowAt(place) == RowTable.NONE ? page(place).replicas[slot(place)] : null;
    }

    /** Removes the oldest, and the gaps behind it. */
    void remove() {
        forgetReplica(head);
        do {
            if (slot(++head) == 0) {
                pages.removeFirst();
            }
        } while (!isEmpty() && rowAt(head) == RowTable.NONE && replicaAt(head) == null);
    }

    /** Leaves a gap, unless it is the oldest. */
    void removeReplica(long place) {
        if (place == head) {
            remove();
        } else {
            forgetReplica(place);
        }
    }

    /** The place of the oldest, which is also how many have ever been removed. */
    long head() {
        return head;
    }

    /** The place that the next will get. */
    long tail() {
        return tail;
    }

    long oldestBatch() {
        return page(head).batches[slot(head)];
    }

    long oldestMillis() {
        return page(head).millis[slot(head)];
    }

    boolean isEmpty() {
        return head == tail;
    }

    private void forgetReplica(long place) {
        if (rowAt(place) == RowTable.NONE) {
            page(place).replicas[slot(place)] = null;
        }
    }

    private Page page(long place) {
        return pages.get((int) ((place >>> PAGE_BITS) - (head >>> PAGE_BITS)));
    }

    private static int slot(long place) {
        return (int) place & (PAGE_PLACES - 1);
    }
}
