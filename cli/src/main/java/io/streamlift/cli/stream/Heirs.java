package io.streamlift.cli.stream;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.inspect.ReplicaReport;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Chooses the node that is given a lost stream when no survivor's copy can go on as it is. */
final class Heirs {
    private Heirs() {}

    /**
     * The machine that led the stream if possible, under its new id, and then those that followed. So the streams end up spread as
     * they were. Never a survivor, since the heir drops what it holds.
     */
    static @Nullable NodeInfo of(ClusterStatus status, StreamEntry stream, NodeList survivors) {
        List<ClusterStatus.NodeStatus> free = status.nodes().stream()
                .filter(node -> !node.draining() && node.takesAppends())
                .filter(node -> node.info().state() == NodeInfo.State.UP
                        && !survivors.contains(node.info().id()))
                .toList();
        // On a node that lacks its witnesses, as one that awaits their testimony does, the stream would wait.
        boolean anyServes = free.stream().anyMatch(node -> !node.lacksWitnesses());
        List<NodeInfo> able = free.stream()
                .filter(node -> !anyServes || !node.lacksWitnesses())
                .map(ClusterStatus.NodeStatus::info)
                .toList();
        if (able.isEmpty()) {
            return null;
        }
        return ReplicaReport.names(status, stream.record().quorum()).stream()
                .flatMap(name -> able.stream().filter(node -> node.name().equals(name)))
                .findFirst()
                .orElse(able.get(spread(stream.stream(), able.size())));
    }

    /** Not by the slot: those of one node's streams may all leave the same remainder. */
    private static int spread(StreamName stream, int nodes) {
        return Math.floorMod(UUID.nameUUIDFromBytes(stream.utf8()).getLeastSignificantBits(), nodes);
    }

    static @Nullable NodeInfo named(ClusterStatus status, @Nullable String name) {
        return status.nodes().stream()
                .map(ClusterStatus.NodeStatus::info)
                .filter(node -> node.state() == NodeInfo.State.UP && node.name().equals(name))
                .findFirst()
                .orElse(null);
    }
}
