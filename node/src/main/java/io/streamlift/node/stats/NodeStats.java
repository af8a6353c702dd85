package io.streamlift.node.stats;

import io.streamlift.protocol.registry.Latencies;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The figures of all of a node's shards together. */
public record NodeStats(List<Stats> shards) {
    /** Every figure by name, in name order. */
    public Map<String, Long> snapshot() {
        Map<String, Long> sums = new TreeMap<>();
        for (Stat stat : Stat.values()) {
            sums.put(stat.label(), sum(stat));
        }
        return sums;
    }

    /** A copy of the running totals. */
    public Latencies latencies(Timing timing) {
        Latencies all = new Latencies();
        shards.forEach(shard -> all.add(shard.latencies(timing)));
        return all;
    }

    public long sumNanos(Timing timing) {
        return shards.stream().mapToLong(shard -> shard.sumNanos(timing)).sum();
    }

    long sum(Stat stat) {
        return shards.stream().mapToLong(shard -> shard.get(stat)).sum();
    }
}
