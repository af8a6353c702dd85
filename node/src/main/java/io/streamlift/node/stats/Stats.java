package io.streamlift.node.stats;

import io.streamlift.protocol.registry.Latencies;

/** One shard's figures. Only its loop writes them; a reader on another thread may see them slightly late. */
public final class Stats {
    private final long[] values = new long[Stat.values().length];

    final Latencies appends = new Latencies();

    public void appendTook(long nanos) {
        appends.record(nanos);
        add(Stat.APPEND_NANOS, nanos);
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

    long get(Stat stat) {
        return values[stat.ordinal()];
    }
}
