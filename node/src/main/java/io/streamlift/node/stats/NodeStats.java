package io.streamlift.node.stats;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The figures of all of a node's shards together. */
public record NodeStats(List<Stats> shards) {
    /** Every figure by name, in name order. */
    public Map<String, Long> snapshot() {
        Map<String, Long> sums = new TreeMap<>();
        for (Stat stat : Stat.values()) {
            sums.put(
                    stat.label(),
                    shards.stream().mapToLong(shard -> shard.get(stat)).sum());
        }
        return sums;
    }
}
