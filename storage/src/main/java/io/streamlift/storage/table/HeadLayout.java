package io.streamlift.storage.table;

import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;

/**
 * Checksums of the parts of a table's head, which has only one on disk. They are taken once the whole has passed that. So a cache that
 * is too small can read the list of sections without the filter, and can ask the filter by reading one page of it.
 */
final class HeadLayout {
    private static final int PAGE_BYTES = 1 << 10;

    /** A stretch of the head. */
    record Span(int at, int length, int crc) {}

    final Span top;
    private final int words;
    private final int[] pageCrcs;

    /** Takes bytes that have passed their checksum. */
    HeadLayout(Table table, byte[] head) {
        words = head.length < Integer.BYTES ? 0 : Bytes.getInt(head, head.length - Integer.BYTES);
        if (words <= 0 || words > (head.length - Integer.BYTES) / Long.BYTES) {
            throw new DamagedException("the filter of " + table + " is malformed");
        }
        int filterAt = head.length - Integer.BYTES - Long.BYTES * words;
        top = new Span(0, filterAt, Checksums.of(head, 0, filterAt));
        pageCrcs = new int[Math.ceilDiv(Long.BYTES * words, PAGE_BYTES)];
        Arrays.setAll(pageCrcs, page -> Checksums.of(head, filterAt + page * PAGE_BYTES, lengthOf(page)));
    }

    int pages() {
        return pageCrcs.length;
    }

    long[] filterIn(byte[] head) {
        long[] filter = new long[words];
        ByteBuffer.wrap(head, top.length, Long.BYTES * words).asLongBuffer().get(filter);
        return filter;
    }

    /** As {@link NameFilter#admits}, with one small read. */
    boolean admits(long hash, Function<Span, byte[]> read) {
        int at = Long.BYTES * NameFilter.wordOf(hash, words);
        int page = at / PAGE_BYTES;
        byte[] bytes = read.apply(new Span(top.length + page * PAGE_BYTES, lengthOf(page), pageCrcs[page]));
        return NameFilter.admits(Bytes.getLong(bytes, at % PAGE_BYTES), hash);
    }

    private int lengthOf(int page) {
        return Math.min(PAGE_BYTES, Long.BYTES * words - page * PAGE_BYTES);
    }
}
