package io.streamlift.registry.table;

import java.util.Arrays;

/**
 * Gives equal rows that follow each other one object and one encoding. A node moves its streams target by target, so most of a wave's rows
 * are like the one before, and are then in the processor's cache when their next step comes. See journal/registry-apply-thread.md.
 */
final class SharedRows {
    private Row last = Row.NONE;
    private byte[] value = Row.NONE.encode();

    Row share(Row row) {
        if (!row.equals(last)) {
            last = row;
            value = row.encode();
        }
        return last;
    }

    Row decode(byte[] data, int from, int toExclusive) {
        if (!Arrays.equals(data, from, toExclusive, value, 0, value.length)) {
            byte[] other = Arrays.copyOfRange(data, from, toExclusive);
            last = Row.decode(other);
            value = other;
        }
        return last;
    }

    /** The encoding of the row that was shared last. */
    byte[] value() {
        return value;
    }
}
