package io.streamlift.protocol.cluster;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two versions of a {@link ClusterView}. It has every node and slot that was different in any view between
 * them, so it brings each of those up to date. Immutable, and encoded only once however many are sent it.
 */
public final class ViewChange {
    private final long since;
    private final long version;
    private final NavigableMap<Integer, NodeInfo> nodes;
    private final NavigableMap<Integer, NodeList> slots;

    /** All of it, since it is nearly always empty. */
    private final Map<Integer, NodeList> unvouched;

    private volatile byte @Nullable [] encoded;

    private ViewChange(
            long since,
            long version,
            NavigableMap<Integer, NodeInfo> nodes,
            NavigableMap<Integer, NodeList> slots,
            Map<Integer, NodeList> unvouched) {
        this.since = since;
        this.version = version;
        this.nodes = nodes;
        this.slots = slots;
        this.unvouched = unvouched;
    }

    /** The change that turns any earlier view into this one. */
    public static ViewChange whole(ClusterView view) {
        return between(new ClusterView(view.cluster(), 0, List.of(), List.of()), view);
    }

    /** For two views with none between them that anyone has seen. */
    static ViewChange between(ClusterView before, ClusterView after) {
        return new ViewChange(
                before.version(),
                after.version(),
                differing(before.nodes(), after.nodes(), 1),
                differing(before.slots(), after.slots(), 0),
                after.unvouched());
    }

    /** One change for several that follow each other. They may overlap, so a later one may reach furthest back. */
    static ViewChange merged(List<ViewChange> oldestFirst) {
        if (oldestFirst.size() == 1) {
            return oldestFirst.get(0);
        }
        ViewChange last = oldestFirst.get(oldestFirst.size() - 1);
        long since = oldestFirst.stream().mapToLong(ViewChange::since).min().orElseThrow();
        ViewChange all = new ViewChange(since, last.version, new TreeMap<>(), new TreeMap<>(), last.unvouched);
        for (ViewChange change : oldestFirst) {
            all.nodes.putAll(change.nodes);
            all.slots.putAll(change.slots);
        }
        return all;
    }

    public static ViewChange read(WireReader in) {
        long since = in.varlong();
        long version = in.varlong();
        NavigableMap<Integer, NodeInfo> nodes = new TreeMap<>();
        in.list(NodeInfo::read).forEach(node -> nodes.put(node.id(), node));
        NavigableMap<Integer, NodeList> slots = new TreeMap<>(ClusterView.readLists(in));
        if (nodes.containsKey(NodeList.NOBODY) || slots.ceilingKey(StreamName.SLOTS) != null) {
            throw new MalformedException("a change of the view names a node or a slot that cannot exist");
        }
        return new ViewChange(since, version, nodes, slots, ClusterView.readLists(in));
    }

    public void write(WireWriter out) {
        byte[] bytes = encoded;
        if (bytes == null) {
            WireWriter own = new WireWriter();
            own.varint(since);
            own.varint(version);
            own.list(nodes(), NodeInfo::write);
            ClusterView.writeLists(slots, own);
            ClusterView.writeLists(unvouched, own);
            bytes = own.toByteArray();
            encoded = bytes;
        }
        out.raw(bytes, 0, bytes.length);
    }

    /** The earliest version that it applies to. */
    public long since() {
        return since;
    }

    public long version() {
        return version;
    }

    /** The nodes that it has, by rising id. */
    public List<NodeInfo> nodes() {
        return List.copyOf(nodes.values());
    }

    /** The highest id of a node that it has, or nobody's. */
    public int highestNode() {
        return nodes.isEmpty() ? NodeList.NOBODY : nodes.lastKey();
    }

    /** How many nodes and slots it has. */
    public int size() {
        return nodes.size() + slots.size();
    }

    /** Whether it is news to a holder of that view, and has all that the holder lacks. */
    public boolean appliesTo(ClusterView view) {
        int known = view.nodes().size();
        return since <= view.version()
                && view.version() < version
                && highestNode() <= known + nodes.tailMap(known + 1).size();
    }

    public ClusterView applyTo(ClusterView view) {
        check(appliesTo(view), "a change is applied only to a view that it covers", this, view.version());
        return new ClusterView(
                view.cluster(), version, patched(view.nodes(), nodes, 1), patched(view.slots(), slots, 0), unvouched);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ViewChange change
                && since == change.since
                && version == change.version
                && nodes.equals(change.nodes)
                && slots.equals(change.slots)
                && unvouched.equals(change.unvouched);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(31 * since + version);
    }

    @Override
    public String toString() {
        return "view " + since + " to " + version + ": " + nodes.size() + " nodes and " + slots.size() + " slots";
    }

    private static <T> NavigableMap<Integer, T> differing(List<T> before, List<T> after, int firstKey) {
        NavigableMap<Integer, T> changed = new TreeMap<>();
        for (int i = 0; i < after.size(); i++) {
            if (i >= before.size() || !after.get(i).equals(before.get(i))) {
                changed.put(firstKey + i, after.get(i));
            }
        }
        return changed;
    }

    private static <T> List<T> patched(List<T> before, NavigableMap<Integer, T> changed, int firstKey) {
        if (changed.isEmpty()) {
            return before;
        }
        List<T> after = new ArrayList<>(before);
        changed.forEach((key, value) -> {
            if (key - firstKey < after.size()) {
                after.set(key - firstKey, value);
            } else {
                after.add(value);
            }
        });
        return List.copyOf(after);
    }
}
