package io.streamlift.storage.engine;

import io.streamlift.protocol.wire.Bytes;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Makes short strings of bytes, each of them once, that can be found again in any file. */
final class Marks {
    private static final long BEGINNING = 0x5ec7_e75e_c7e7_a1b2L;
    private static final int BYTES = 2 * Long.BYTES;

    private long made;

    byte[] next() {
        return ByteBuffer.allocate(BYTES)
                .putLong(BEGINNING)
                .putLong(scrambled(made++))
                .array();
    }

    Set<Long> all() {
        return LongStream.range(0, made).map(Marks::scrambled).boxed().collect(Collectors.toCollection(HashSet::new));
    }

    static Set<Long> in(byte[] bytes) {
        Set<Long> found = new HashSet<>();
        for (int at = 0; at + BYTES <= bytes.length; at++) {
            if (Bytes.getLong(bytes, at) == BEGINNING) {
                found.add(Bytes.getLong(bytes, at + Long.BYTES));
            }
        }
        return found;
    }

    /** So that what compression or a frame's end leaves of one mark does not pass for another. */
    private static long scrambled(long number) {
        return (number + 1) * 0x9E3779B97F4A7C15L;
    }
}
