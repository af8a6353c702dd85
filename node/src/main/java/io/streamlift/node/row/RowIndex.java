package io.streamlift.node.row;

/** Rows by the hashes of their names, with open addressing. A slot has a hash, and a row's number plus one. */
final class RowIndex {
    private static final int MIN_SLOTS = 4;

    private long[] slots = new long[MIN_SLOTS];
    private int size;

    /** Where a search for the hash begins. */
    int home(int hash) {
        return hash & (slots.length - 1);
    }

    /** The first slot from that one on that has the hash, or -1. */
    int seek(int hash, int from) {
        for (int slot = from & (slots.length - 1); slots[slot] != 0; slot = next(slot)) {
            if (hashIn(slots[slot]) == hash) {
                return slot;
            }
        }
        return -1;
    }

    int rowAt(int slot) {
        return (int) slots[slot] - 1;
    }

    void add(int hash, int row) {
        if (++size > slots.length / 2) {
            resize(2 * slots.length);
        }
        put((long) hash << Integer.SIZE | (row + 1));
    }

    /** The row must be in the index. */
    void remove(int hash, int row) {
        int hole = home(hash);
        while (rowAt(hole) != row) {
            hole = next(hole);
        }
        // Whatever was pushed past the hole moves back, or a search would stop short of it.
        for (int slot = next(hole); slots[slot] != 0; slot = next(slot)) {
            if (distance(home(hashIn(slots[slot])), slot) >= distance(hole, slot)) {
                slots[hole] = slots[slot];
                hole = slot;
            }
        }
        slots[hole] = 0;
        if (--size < slots.length / 16 && slots.length > MIN_SLOTS) {
            resize(slots.length / 2);
        }
    }

    private void resize(int length) {
        long[] old = slots;
        slots = new long[length];
        for (long entry : old) {
            if (entry != 0) {
                put(entry);
            }
        }
    }

    private void put(long entry) {
        int slot = home(hashIn(entry));
        while (slots[slot] != 0) {
            slot = next(slot);
        }
        slots[slot] = entry;
    }

    private int next(int slot) {
        return (slot + 1) & (slots.length - 1);
    }

    private int distance(int from, int to) {
        return (to - from) & (slots.length - 1);
    }

    private static int hashIn(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
