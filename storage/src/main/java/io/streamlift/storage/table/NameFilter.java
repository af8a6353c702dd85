package io.streamlift.storage.table;

import io.streamlift.protocol.wire.Bytes;

/**
 * A Bloom filter of a table's names, in which a name sets five bits of a single word, so that asking costs one cache
 * miss. With two bytes a name, it wrongly admits about one in 180.
 */
public final class NameFilter {
    private static final int NAMES_PER_WORD = 4;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private NameFilter() {}

    /** Part of the format. A name's own hash will not do: it chooses the slot, so one node's names share much of it. */
    public static long hash(byte[] name) {
        long hash = name.length;
        int at = 0;
        for (; at + Long.BYTES <= name.length; at += Long.BYTES) {
            hash = mix(hash ^ Bytes.getLong(name, at));
        }
        long rest = 0;
        for (; at < name.length; at++) {
            rest = rest << Byte.SIZE | (name[at] & 0xff);
        }
        return mix(mix(hash ^ rest));
    }

    static long[] of(long[] hashes, int count) {
        long[] words = new long[Math.ceilDiv(count, NAMES_PER_WORD)];
        for (int i = 0; i < count; i++) {
            words[wordOf(hashes[i], words.length)] |= bitsOf(hashes[i]);
        }
        return words;
    }

    static boolean admits(long[] words, long hash) {
        return admits(words[wordOf(hash, words.length)], hash);
    }

    /** The same, given only the {@link #wordOf word} that the name falls in. */
    static boolean admits(long word, long hash) {
        return (bitsOf(hash) & ~word) == 0;
    }

    static int wordOf(long hash, int words) {
        return (int) (((hash >>> Integer.SIZE) * words) >>> Integer.SIZE);
    }

    /** A shift uses only the low six bits of its distance. */
    private static long bitsOf(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }

    private static long mix(long value) {
        long product = value * MIXER;
        return product ^ (product >>> Integer.SIZE);
    }
}
