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

    /** From when a shard took each append up until it answered, or gave up. Their sum is {@link Stat#APPEND_NANOS}. */
    public Latencies appends() {
        Latencies all = new Latencies();
        shards.forEach(shard -> all.add(shard.appends));
        return all;
    }

    long sum(Stat stat) {
        return shards.stream().mapToLong(shard -> shard.get(stat)).sum();
    }
}
