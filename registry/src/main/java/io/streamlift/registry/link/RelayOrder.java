package io.streamlift.registry.link;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.streamlift.protocol.cluster.NodeInfo;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.LongStream;

/**
 * An endless order in which to try peers as relays. Zones take turns, and each zone's nodes are scattered, since those of one zone or
 * with adjacent ids are often cut off together.
 *
 * @param salt spreads different nodes over different relays
 */
record RelayOrder(int salt) {
    /** The multiplier of Fibonacci hashing. */
    private static final int GOLDEN_RATIO = 0x9E3779B9;

    /** The addresses at so many places from that one on, without repeats. */
    List<String> take(List<NodeInfo> peers, long first, int count) {
        var byZone = peers.stream()
                .sorted(Comparator.comparingInt(peer -> (peer.id() + salt) * GOLDEN_RATIO))
                .collect(groupingBy(NodeInfo::zone, LinkedHashMap::new, mapping(NodeInfo::address, toList())));
        return inTurn(List.copyOf(byZone.values()), first, count);
    }

    static List<String> inTurn(List<List<String>> groups, long first, int count) {
        return LongStream.range(first, groups.isEmpty() ? first : first + count)
                .mapToObj(place -> {
                    List<String> group = groups.get((int) (place % groups.size()));
                    return group.get((int) (place / groups.size() % group.size()));
                })
                .distinct()
                .toList();
    }
}
