package io.streamlift.node.outbox;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One shard's {@link Peer}s, each made when it is first asked for. */
final class PeerTable {
    private final Membership membership;
    private final Map<Integer, Peer> byId = new HashMap<>();

    /** A peer can be met while the others are gone through. */
    private final List<Peer> inOrderMet = new CopyOnWriteArrayList<>();

    /** A cache of that map, by the low bits of the id. An append asks about its peers a dozen times. */
    private final @Nullable Peer[] lately = new Peer[256];

    /** Advances by ticks, not by the clock, so that a node which was itself paused does not blame its peers. */
    long awakeMillis;

    PeerTable(Membership membership) {
        this.membership = membership;
    }

    Iterable<Peer> all() {
        return inOrderMet;
    }

    Peer get(int node) {
        int slot = node & (lately.length - 1);
        Peer peer = lately[slot];
        if (peer == null || peer.id != node) {
            peer = byId.computeIfAbsent(node, this::meet);
            lately[slot] = peer;
        }
        return peer;
    }

    Peer watched(int node) {
        Peer peer = get(node);
        peer.watchedUntil = awakeMillis + Peer.WATCH_MILLIS;
        peer.askedAbout = true;
        return peer;
    }

    NodeList select(Predicate<Peer> test) {
        return NodeList.of(inOrderMet.stream()
                .filter(peer -> test.test(peer) && !membership.view().isRetired(peer.id))
                .mapToInt(peer -> peer.id)
                .toArray());
    }

    Stream<Peer> others() {
        return otherIds().mapToObj(this::get);
    }

    /** The other nodes that are not retired, the nearest ids first. In a ring, each node that joins would turn to the very first. */
    IntStream otherIds() {
        int nodes = membership.view().nodes().size();
        return IntStream.range(2, 2 * nodes)
                .map(step -> membership.self() + (step % 2 == 0 ? step / 2 : -(step / 2)))
                .filter(id -> id >= 1 && id <= nodes && !membership.view().isRetired(id));
    }

    boolean isListedUp(Peer peer) {
        return requireNonNull(membership.view().node(peer.id)).state() == NodeInfo.State.UP;
    }

    private Peer meet(int node) {
        Peer peer = new Peer(node);
        peer.down = membership.view().isRetired(node);
        inOrderMet.add(peer);
        return peer;
    }
}
