package io.streamlift.node.replica;

import io.streamlift.node.row.RowTable;
import org.jspecify.annotations.Nullable;

/** The replicas and rows that differ from their sealed states, the oldest change first. One keeps its place when it changes form. */
final class DirtyQueue {
    /** The place of one that is not in the queue. */
    static final long CLEAN = -1;

    private static final int MIN_CAPACITY = 64;

    private long[] batches = new long[MIN_CAPACITY];
    private long[] millis = new long[MIN_CAPACITY];
    private int[] rows = new int[MIN_CAPACITY];
    private @Nullable Replica[] replicas = new Replica[MIN_CAPACITY];
    private long head;
    private long tail;

    /** Adds a place, which must then be given its replica or row. */
    long add(long batch, long nowMillis) {
        if (size() == rows.length) {
            resize(2 * rows.length);
        }
        batches[slot(tail)] = batch;
        millis[slot(tail)] = nowMillis;
        return tail++;
    }

    void set(long place, Replica replica) {
        rows[slot(place)] = RowTable.NONE;
        replicas[slot(place)] = replica;
    }

    void set(long place, int row) {
        rows[slot(place)] = row;
        replicas[slot(place)] = null;
    }

    /** The row at that place, or {@link RowTable#NONE} if it has a replica. */
    int rowAt(long place) {
        return rows[slot(place)];
    }

    @Nullable
    Replica replicaAt(long place) {
        return replicas[slot(place)];
    }

    /** Removes the oldest. */
    void remove() {
        replicas[slot(head++)] = null;
        if (size() < rows.length / 16 && rows.length > MIN_CAPACITY) {
            resize(rows.length / 2);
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
        return batches[slot(head)];
    }

    long oldestMillis() {
        return millis[slot(head)];
    }

    boolean isEmpty() {
        return head == tail;
    }

    private int size() {
        return (int) (tail - head);
    }

    private int slot(long place) {
        return (int) place & (rows.length - 1);
    }

    private void resize(int capacity) {
        long[] newBatches = new long[capacity];
        long[] newMillis = new long[capacity];
        int[] newRows = new int[capacity];
        @Nullable Replica[] newReplicas = new Replica[capacity];
        for (long place = head; place < tail; place++) {
            int to = (int) place & (capacity - 1);
            newBatches[to] = batches[slot(place)];
            newMillis[to] = millis[slot(place)];
            newRows[to] = rows[slot(place)];
            newReplicas[to] = replicas[slot(place)];
        }
        batches = newBatches;
        millis = newMillis;
        rows = newRows;
        replicas = newReplicas;
    }
}
