package io.streamlift.protocol.cluster;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and the slot table at one moment. Always possibly stale, and never needed for a right answer.
 *
 * @param version rises with every change to anything here
 * @param nodes every node there has ever been; the one with id {@code n} is at index {@code n - 1}
 * @param slots for each of {@link StreamName#SLOTS} slots, the home of its new streams and then its usual replicas
 */
public record ClusterView(UUID cluster, long version, List<NodeInfo> nodes, List<NodeList> slots) {
    public static ClusterView read(WireReader in) {
        ClusterView view = new ClusterView(in.uuid(), in.varlong(), in.list(NodeInfo::read), in.list(NodeList::read));
        if (view.slots.size() != StreamName.SLOTS) {
            throw new MalformedException("a slot table of " + view.slots.size() + " slots");
        }
        return view;
    }

    public void write(WireWriter out) {
        out.uuid(cluster);
        out.varint(version);
        out.list(nodes, NodeInfo::write);
        out.list(slots, NodeList::write);
    }

    /** The node with this id, or null if it joined after this view was taken. */
    public @Nullable NodeInfo node(int id) {
        return id >= 1 && id <= nodes.size() ? nodes.get(id - 1) : null;
    }

    public boolean isRetired(int id) {
        NodeInfo node = node(id);
        return node != null && node.state() == NodeInfo.State.RETIRED;
    }

    public NodeList slotOf(StreamName stream) {
        return slots.get(stream.slot());
    }

    /** Whether so many of the stream's quorum are retired that no majority can ever form again. */
    public boolean isLost(StreamRecord record) {
        return record.exists() && !record.quorum().majority(id -> !isRetired(id));
    }
}
