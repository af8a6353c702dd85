package io.streamlift.storage.sealed;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.stream.StreamName;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Numbers names in the order they first come, and keeps a value for each. It is all primitive arrays: with an object for each name, sorting and
 * collecting them cost more cache misses than the rest of a seal together.
 *
 * <p>One thread changes it. Any other may call {@link #find} and {@link #valueOf} meanwhile, without a lock: an array is complete before it
 * replaces a smaller one, and a name's slot is written last.
 */
final class NameIndex {
    static final int ABSENT = -1;

    /** Names are sorted by longs that hold some of their bytes above their number. */
    private static final int NUMBER_BITS = 24;

    private static final int SORT_BYTES = (Long.SIZE - NUMBER_BITS) / Byte.SIZE;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final VarHandle VALUE = MethodHandles.arrayElementVarHandle(int[].class);

    /** The names so far. Adding more does not disturb it, so it may be read without a lock. */
    record Snapshot(byte[] names, int[] offsets, int size) {
        int compare(int number, byte[] name) {
            return Arrays.compareUnsigned(names, offsets[number], offsets[number + 1], name, 0, name.length);
        }

        byte[] name(int number) {
            return Arrays.copyOfRange(names, offsets[number], offsets[number + 1]);
        }

        /** The numbers, in the order of their names. */
        int[] sorted(IntStream numbers) {
            long[] keys = numbers.asLongStream().toArray();
            sort(keys, 0, keys.length, 0);
            return Arrays.stream(keys).mapToInt(NameIndex::numberIn).toArray();
        }

        /** Sorts names that agree before {@code depth} by their next few bytes, and then those that agree in these too. */
        private void sort(long[] keys, int from, int to, int depth) {
            for (int i = from; i < to; i++) {
                int number = numberIn(keys[i]);
                long part = 0;
                // No name holds a 0, so padding with it puts a name before those that it begins.
                for (int at = offsets[number] + depth, end = at + SORT_BYTES; at < end; at++) {
                    part = part << Byte.SIZE | (at < offsets[number + 1] ? names[at] & 0xff : 0);
                }
                keys[i] = (part << NUMBER_BITS | number) ^ Long.MIN_VALUE;
            }
            Arrays.sort(keys, from, to);
            for (int start = from, end = from + 1; end <= to; end++) {
                if (end == to || keys[end] >> NUMBER_BITS != keys[start] >> NUMBER_BITS) {
                    if (numberIn(keys[start]) != numberIn(keys[end - 1])) {
                        sort(keys, start, end, depth + SORT_BYTES);
                    }
                    start = end;
                }
            }
        }
    }

    private volatile byte[] names = new byte[0];
    private volatile int[] values;
    /** Where each name starts, and then where the last ends. */
    private volatile int[] offsets;
    /** Open addressing. A slot holds a name's hash above its number plus one, or 0. */
    private volatile long[] slots;

    private int size;

    NameIndex(int expected) {
        offsets = new int[expected + 2];
        values = new int[expected + 2];
        slots = new long[4 * Integer.highestOneBit(expected + 1)];
    }

    int size() {
        return size;
    }

    /** Reads what adding the name will, so that a loop of these has its cache misses overlap. The result means nothing. */
    int touch(StreamName name) {
        return name.utf8()[0] + (int) slots[name.keyedHash() & (slots.length - 1)];
    }

    int touch(int number) {
        return names[offsets[number]];
    }

    int find(StreamName name) {
        long[] table = slots;
        int mask = table.length - 1;
        for (int at = name.keyedHash() & mask; ; at = (at + 1) & mask) {
            long slot = (long) SLOT.getAcquire(table, at);
            if (slot == 0 || holds(slot, name)) {
                return (int) slot - 1;
            }
        }
    }

    int valueOf(int number) {
        return (int) VALUE.getAcquire(values, number);
    }

    void setValue(int number, int value) {
        VALUE.setRelease(values, number, value);
    }

    /** Adds a name that is new, and returns its number. */
    int add(StreamName name, int value) {
        check(size < 1 << NUMBER_BITS, "a buffer is spilled long before its numbers run out");
        int number = size++;
        int end = offsets[number] + name.utf8().length;
        if (end > names.length) {
            names = Arrays.copyOf(names, 2 * end);
        }
        if (size == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * size);
            values = Arrays.copyOf(values, 2 * size);
        }
        System.arraycopy(name.utf8(), 0, names, offsets[number], name.utf8().length);
        offsets[size] = end;
        values[number] = value;
        place((long) name.keyedHash() << Integer.SIZE | size, slots);
        if (3 * size > 2 * slots.length) {
            grow();
        }
        return number;
    }

    Snapshot snapshot() {
        return new Snapshot(names, offsets, size);
    }

    private static int numberIn(long key) {
        return (int) key & ((1 << NUMBER_BITS) - 1);
    }

    private static void place(long slot, long[] table) {
        int mask = table.length - 1;
        int at = (int) (slot >>> Integer.SIZE) & mask;
        while (table[at] != 0) {
            at = (at + 1) & mask;
        }
        SLOT.setRelease(table, at, slot);
    }

    private boolean holds(long slot, StreamName name) {
        int number = (int) slot - 1;
        return (int) (slot >>> Integer.SIZE) == name.keyedHash()
                && Arrays.equals(names, offsets[number], offsets[number + 1], name.utf8(), 0, name.utf8().length);
    }

    private void grow() {
        long[] larger = new long[2 * slots.length];
        for (long taken : slots) {
            if (taken != 0) {
                place(taken, larger);
            }
        }
        slots = larger;
    }
}
