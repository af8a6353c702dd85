package io.streamlift.workload.check;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Rows of atomic ints, all 0 at first. It grows by a small chunk at a time, so growing never copies or stalls. */
final class IntTable {
    private static final int CHUNK_BITS = 13;
    private static final int CHUNK_ROWS = 1 << CHUNK_BITS;

    private final int columns;
    private final AtomicReferenceArray<AtomicIntegerArray> chunks =
            new AtomicReferenceArray<>(1 << (Integer.SIZE - 1 - CHUNK_BITS));

    IntTable(int columns) {
        this.columns = columns;
    }

    int get(int row, int column) {
        return chunk(row).get(cell(row, column));
    }

    void set(int row, int column, int value) {
        chunk(row).setRelease(cell(row, column), value);
    }

    /** Sets a cell that is still 0, and returns what it held before. */
    int setOnce(int row, int column, int value) {
        int held = get(row, column);
        return held != 0 ? held : chunk(row).compareAndExchange(cell(row, column), 0, value);
    }

    void raise(int row, int column, int value) {
        if (get(row, column) < value) {
            chunk(row).accumulateAndGet(cell(row, column), value, Math::max);
        }
    }

    /** Sets bits, and returns what the cell held before. */
    int flag(int row, int column, int bits) {
        return chunk(row).getAndAccumulate(cell(row, column), bits, (held, more) -> held | more);
    }

    private int cell(int row, int column) {
        return (row & (CHUNK_ROWS - 1)) * columns + column;
    }

    private AtomicIntegerArray chunk(int row) {
        int index = row >>> CHUNK_BITS;
        if (chunks.get(index) == null) {
            chunks.compareAndSet(index, null, new AtomicIntegerArray(CHUNK_ROWS * columns));
        }
        return chunks.get(index);
    }
}
