package io.streamlift.node.stats;

import io.streamlift.protocol.registry.Latencies;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One shard's figures. Only its loop writes them; a reader on another thread may see them slightly late. */
public final class Stats {
    private final long[] values = new long[Stat.values().length];

    private final Latencies[] latencies =
            Stream.generate(Latencies::new).limit(Timing.values().length).toArray(Latencies[]::new);
    private final long[] sumsNanos = new long[Timing.values().length];
    private final @Nullable LongConsumer[] watchers = new LongConsumer[Timing.values().length];
    private final RecentFlushes flushes = new RecentFlushes();

    public void record(Timing timing, long nanos) {
        latencies[timing.ordinal()].record(nanos);
        sumsNanos[timing.ordinal()] += nanos;
        LongConsumer watcher = watchers[timing.ordinal()];
        if (watcher != null) {
            watcher.accept(nanos);
        }
    }

    /** Names who is told of each wait of that kind, to the nanosecond. */
    public void watch(Timing timing, LongConsumer watcher) {
        watchers[timing.ordinal()] = watcher;
    }

    /** Times an append that ends now, and each of its stages. */
    public void appendTook(long takenNanos, long writtenNanos, long nowNanos) {
        long flushedNanos = flushes.firstSince(writtenNanos, nowNanos);
        record(Timing.APPEND_DURATION, nowNanos - takenNanos);
        record(Timing.APPEND_PREPARE, writtenNanos - takenNanos);
        record(Timing.APPEND_FLUSH, flushedNanos - writtenNanos);
        record(Timing.APPEND_PEERS, nowNanos - flushedNanos);
    }

    /** Times a batch of the journal. It must be told before any append in that batch is answered. */
    public void flushed(long submittedNanos, long nowNanos) {
        flushes.add(submittedNanos, nowNanos);
        record(Timing.JOURNAL_FLUSH, nowNanos - submittedNanos);
    }

    /** The running totals, which the caller must not change. */
    public Latencies latencies(Timing timing) {
        return latencies[timing.ordinal()];
    }

    long sumNanos(Timing timing) {
        return sumsNanos[timing.ordinal()];
    }

    public void count(Stat stat) {
        values[stat.ordinal()]++;
    }

    public void add(Stat stat, long amount) {
        values[stat.ordinal()] += amount;
    }

    public void set(Stat stat, long value) {
        values[stat.ordinal()] = value;
    }

    public long get(Stat stat) {
        return values[stat.ordinal()];
    }
}
