package io.streamlift.node.dedup;

import io.streamlift.node.replica.IdBudget;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.SealedIds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says where in the log an id may be, for the large appends whose ids {@link RecentIds} does not hold one by one. It
 * never misses one. It may name a place in vain, so an {@link IdSearch} decides.
 *
 * <p>The appends are grouped into spans of the log. As for a table of an LSM tree, each span has the range of its ids and,
 * while there is memory for one, a Bloom filter.
 */
public final class BulkIds {
    /** One id in three million is a false hit. */
    private static final int FILTER_BYTES_PER_ID = 4;

    /** For a leader that takes a stream over while memory is short. One id in a thousand is a false hit. */
    private static final int LEAN_FILTER_BYTES_PER_ID = 2;

    private static final int PROBES = 16;

    /** A hit has a whole span read, and every id is looked for in every span. */
    private static final int MAX_SPAN_IDS = 1 << 20;

    private static final int MAX_UNFILTERED_SPAN_IDS = 1 << 18;
    private static final int SPAN_BYTES = 112;

    private static final class Span {
        final long @Nullable [] filter;
        final int capacity;
        final long firstExpiryMillis;
        long expiryMillis;
        int count;
        long from = Long.MAX_VALUE;
        long toExclusive;

        // The bounds of each half of the ids.
        long minHigh = Long.MAX_VALUE;
        long maxHigh = Long.MIN_VALUE;
        long minLow = Long.MAX_VALUE;
        long maxLow = Long.MIN_VALUE;

        Span(int capacity, int filterBytesPerId, long expiryMillis) {
            this.capacity = capacity;
            this.filter = filterBytesPerId > 0 ? new long[Math.ceilDiv(capacity * filterBytesPerId, Long.BYTES)] : null;
            this.firstExpiryMillis = expiryMillis;
            this.expiryMillis = expiryMillis;
        }

        void add(long high, long low, long salt) {
            count++;
            minHigh = Math.min(minHigh, high);
            maxHigh = Math.max(maxHigh, high);
            minLow = Math.min(minLow, low);
            maxLow = Math.max(maxLow, low);
            if (filter != null) {
                long hash = RecentIds.hash(high, low, salt);
                for (int i = 0; i < PROBES; i++, hash = rehash(hash)) {
                    int bit = bitOf(hash, filter);
                    filter[bit / Long.SIZE] |= 1L << bit;
                }
            }
        }

        boolean mayHoldAnyOf(EventBlock append, long salt) {
            for (int offset = 0; offset < append.sizeBytes(); offset = append.after(offset)) {
                if (mayHold(append.idHigh(offset), append.idLow(offset), salt)) {
                    return true;
                }
            }
            return false;
        }

        private boolean mayHold(long high, long low, long salt) {
            if (high < minHigh || high > maxHigh || low < minLow || low > maxLow) {
                return false;
            }
            if (filter != null) {
                long hash = RecentIds.hash(high, low, salt);
                for (int i = 0; i < PROBES; i++, hash = rehash(hash)) {
                    int bit = bitOf(hash, filter);
                    if ((filter[bit / Long.SIZE] & (1L << bit)) == 0) {
                        return false;
                    }
                }
            }
            return true;
        }

        long sizeBytes() {
            return SPAN_BYTES + (filter == null ? 0 : (long) Long.BYTES * filter.length);
        }

        private static long rehash(long hash) {
            return (hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L + 1;
        }

        private static int bitOf(long hash, long[] filter) {
            return (int) Math.unsignedMultiplyHigh(hash, (long) Long.SIZE * filter.length);
        }
    }

    private final IdBudget budget;
    private final long salt;
    private final List<Span> spans = new ArrayList<>(1);
    private long sizeBytes;
    private long count;

    BulkIds(IdBudget budget, long salt) {
        this.budget = budget;
        this.salt = salt;
    }

    /** Remembers the append that has those indexes among the ids. One that is {@code stored} can no longer be refused. */
    public void add(SealedIds ids, int start, int end, long expiryMillis, boolean stored) {
        Span span = spanFor(ids.firstPosition() + start, end - start, expiryMillis, stored);
        for (int i = start; i < end; i++) {
            span.add(ids.halves()[2 * i], ids.halves()[2 * i + 1], salt);
        }
        count += end - start;
        span.from = Math.min(span.from, ids.firstPosition() + start);
        span.toExclusive = Math.max(span.toExclusive, ids.firstPosition() + end);
        span.expiryMillis = Math.max(span.expiryMillis, expiryMillis);
    }

    List<Suspect> suspects(EventBlock append) {
        return spans.stream()
                .filter(span -> span.mayHoldAnyOf(append, salt))
                .map(span -> new Suspect(span.from, span.toExclusive, span.filter != null))
                .toList();
    }

    public void forgetExpired(long nowMillis) {
        if (spans.removeIf(span -> span.expiryMillis < nowMillis)) {
            sizeBytes = spans.stream().mapToLong(Span::sizeBytes).sum();
            count = spans.stream().mapToLong(span -> span.count).sum();
        }
    }

    public boolean isEmpty() {
        return spans.isEmpty();
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** Each new span has room for an eighth as many ids as are held, so that there are few and little room is unused. */
    private Span spanFor(long position, int ids, long expiryMillis, boolean stored) {
        Span last = spans.isEmpty() ? null : spans.getLast();
        if (last != null
                && last.count + ids <= last.capacity
                && Math.max(last.toExclusive, position + ids) - Math.min(last.from, position) <= MAX_SPAN_IDS
                && Math.abs(expiryMillis - last.firstExpiryMillis) <= RecentIds.GENERATION_MILLIS) {
            return last;
        }
        long wanted = Math.max(ids, Math.min(count / 8, MAX_SPAN_IDS));
        long affordable = budget.filterBytes() / FILTER_BYTES_PER_ID;
        int bytesPerId = FILTER_BYTES_PER_ID;
        if (affordable < ids && stored) {
            bytesPerId = LEAN_FILTER_BYTES_PER_ID;
            affordable = budget.spareFilterBytes(sizeBytes) / bytesPerId;
        }
        boolean filtered = affordable >= ids;
        long capacity = Math.min(wanted, filtered ? affordable : Math.max(ids, MAX_UNFILTERED_SPAN_IDS));
        Span span = new Span((int) capacity, filtered ? bytesPerId : 0, expiryMillis);
        spans.add(span);
        sizeBytes += span.sizeBytes();
        return span;
    }
}
