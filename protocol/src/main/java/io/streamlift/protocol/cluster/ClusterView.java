package io.streamlift.protocol.cluster;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and the slot table at one moment. Always possibly stale, and never needed for a right answer.
 *
 * @param version rises with every change to anything here
 * @param nodes every node there has ever been; the one with id {@code n} is at index {@code n - 1}
 * @param slots for each of {@link StreamName#SLOTS} slots, the home of its new streams and then its usual replicas
 * @param unvouched by the id of a node that was retired by force, the peers that still needed it to vouch for them
 */
public record ClusterView(
        UUID cluster, long version, List<NodeInfo> nodes, List<NodeList> slots, Map<Integer, NodeList> unvouched) {
    public ClusterView(UUID cluster, long version, List<NodeInfo> nodes, List<NodeList> slots) {
        this(cluster, version, nodes, slots, Map.of());
    }

    public static ClusterView read(WireReader in) {
        ClusterView view = new ClusterView(
                in.uuid(), in.varlong(), in.list(NodeInfo::read), in.list(NodeList::read), readLists(in));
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
        writeLists(unvouched, out);
    }

    static void writeLists(Map<Integer, NodeList> lists, WireWriter out) {
        out.list(List.copyOf(lists.entrySet()), (entry, to) -> {
            to.varint(entry.getKey());
            entry.getValue().write(to);
        });
    }

    static Map<Integer, NodeList> readLists(WireReader in) {
        Map<Integer, NodeList> lists = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            lists.put(in.varint(), NodeList.read(in));
        }
        return lists;
    }

    /** The node with this id, or null if it joined after this view was taken. */
    public @Nullable NodeInfo node(int id) {
        return id >= 1 && id <= nodes.size() ? nodes.get(id - 1) : null;
    }

    public boolean isRetired(int id) {
        NodeInfo node = node(id);
        return node != null && node.state() == NodeInfo.State.RETIRED;
    }

    public boolean isUp(int id) {
        NodeInfo node = node(id);
        return node != null && node.state() == NodeInfo.State.UP;
    }

    public NodeList slotOf(StreamName stream) {
        return slots.get(stream.slot());
    }

    /** Whether a majority of the stream's quorum is retired. */
    public boolean isLost(StreamRecord record) {
        return record.exists() && Quorums.isLost(record.quorum(), this::isRetired);
    }

    /** Whether the stream is lost or {@link #needsRetiredDisk}. It then holds still until an operator recovers it. */
    public boolean needsRecovery(StreamRecord record) {
        return record.exists()
                && Quorums.needsRecovery(
                        record.quorum(), this::isRetired, id -> unvouched.getOrDefault(id, NodeList.EMPTY));
    }

    /** Whether a majority of the stream's nodes remains, but must be kept from serving it, since it may lack what a retired disk has. */
    public boolean needsRetiredDisk(StreamRecord record) {
        return !unvouched.isEmpty() && needsRecovery(record) && !isLost(record);
    }
}
