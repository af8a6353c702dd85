package io.streamlift.client;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.List;

/**
 * Where a stream lives, according to the registry.
 *
 * @param nodes the names of its quorum, the preferred leader first, and then of any sync nodes
 * @param next the names of the quorum it is moving to, or empty while it is settled
 * @param record the same, by node id
 */
public record StreamInfo(int epoch, int factor, List<String> nodes, List<String> next, StreamRecord record) {
    static StreamInfo of(StreamRecord record, ClusterView view) {
        return new StreamInfo(
                record.epoch(), record.factor(), names(record.nodes(), view), names(record.next(), view), record);
    }

    private static List<String> names(NodeList nodes, ClusterView view) {
        return nodes.stream()
                .mapToObj(id -> requireNonNull(view.node(id)).name())
                .toList();
    }
}
