package io.streamlift.client.core;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The cluster as this client sees it: the newest view, and a link to each node that it has had a use for. */
final class Links {
    private static final int USUAL_REPLICAS = 3;

    /** So many nodes lost in a row, with no answer from any other, suggest that the view's addresses are out of date. */
    private static final int LOSSES_TO_DOUBT_VIEW = 3;

    final Incidents incidents = new Incidents();
    final StandIns standIns = new StandIns(this);
    final StrandedAppends stranded = new StrandedAppends();

    private final Transport transport;
    private final Dispatcher dispatcher;
    private final int firstRelayTurn;
    private final List<Link> all = new ArrayList<>();
    private final Queue<Link> toFlush = new ArrayDeque<>();

    /** The first node of each slot. The view's own table is 16,384 objects, and cost every call two cache misses. */
    private final int[] homes = new int[StreamName.SLOTS];

    private @Nullable Link[] byNode = new Link[0];
    private @Nullable ClusterView view;
    private int lossesSinceAnswer;
    private int withTails;

    Links(Transport transport, Dispatcher dispatcher, int firstRelayTurn) {
        this.firstRelayTurn = firstRelayTurn;
        this.transport = transport;
        this.dispatcher = dispatcher;
    }

    /** Null until a seed has answered. */
    @Nullable
    ClusterView view() {
        return view;
    }

    /** Takes the view if it is newer and, after the first, of the same cluster. Returns whether it did. */
    boolean adopt(ClusterView offered) {
        if (view != null && (!view.cluster().equals(offered.cluster()) || offered.version() <= view.version())) {
            return false;
        }
        ClusterView before = view;
        view = offered;
        for (int slot = 0; slot < homes.length; slot++) {
            NodeList nodes = slot < offered.slots().size() ? offered.slots().get(slot) : NodeList.EMPTY;
            homes[slot] = nodes.isEmpty() ? NodeList.NOBODY : nodes.get(0);
        }
        byNode = Arrays.copyOf(byNode, Math.max(byNode.length, offered.nodes().size() + 1));
        for (Link link : List.copyOf(all)) {
            if (offered.isRetired(link.node)) {
                link.giveUp("it is retired");
            } else if (before != null && hasMoved(before.node(link.node), offered.node(link.node))) {
                link.moved();
            }
        }
        return true;
    }

    private static boolean hasMoved(@Nullable NodeInfo before, @Nullable NodeInfo after) {
        return before != null && after != null && !before.address().equals(after.address());
    }

    void noteLoss() {
        lossesSinceAnswer++;
    }

    /** A node or a seed has answered. */
    void noteAnswer() {
        lossesSinceAnswer = 0;
    }

    /** Whether the nodes that are still to be tried may well be out of reach too. Trying each could outlast any deadline. */
    boolean doubtsView() {
        return lossesSinceAnswer >= LOSSES_TO_DOUBT_VIEW && anyUsable(0, node -> true) != NodeList.NOBODY;
    }

    int homeOf(StreamName stream) {
        return homes[stream.slot()];
    }

    /** Whether to send calls to the node. What a link has seen counts for more than what the registry said. */
    boolean isUsable(int node) {
        Link link = existing(node);
        if (link != null) {
            return !link.isDown();
        }
        NodeInfo info = view == null ? null : view.node(node);
        if (info != null && info.state() == NodeInfo.State.DOWN) {
            add(node, true);
        }
        return info != null && info.state() == NodeInfo.State.UP;
    }

    /** Some usable node that passes the test, with an open connection if possible. {@code turn} varies the pick. */
    int anyUsable(int turn, IntPredicate test) {
        int count = nodeCount();
        int unconnected = NodeList.NOBODY;
        for (int i = 0; i < count; i++) {
            int node = 1 + Math.floorMod(turn + i, count);
            if (test.test(node) && isUsable(node)) {
                Link link = existing(node);
                if (link != null && link.isOpen()) {
                    return node;
                }
                unconnected = unconnected == NodeList.NOBODY ? node : unconnected;
            }
        }
        return unconnected;
    }

    int nodeCount() {
        return view == null ? 0 : view.nodes().size();
    }

    /** For messages: people know nodes by name, and node 1 need not be the one named "node-1". */
    String nameOf(int node) {
        NodeInfo info = view == null ? null : view.node(node);
        return info == null ? "#" + node : info.name();
    }

    /** The link to a usable node. */
    Link to(int node) {
        Link link = existing(node);
        return link != null ? link : add(node, false);
    }

    /** Whether the node is one that this client has lost, and goes on looking for. */
    boolean mayReturn(int node) {
        return existing(node) != null && mayConnect(node);
    }

    /** Has every node that is down looked for at the next tick, however long it has been away. */
    void probeSoon() {
        all.forEach(Link::probeSoon);
    }

    /** Whether the stream's every majority has a slow node, so that another leader would serve it no better. */
    boolean areMostMembersSlow(StreamCall call) {
        return likelyMembersOf(call).majority(this::isSlow);
    }

    /** Whether the node's round trip is long, and the stream may have a majority that is not known to be even half as far. */
    boolean isFartherThanMostMembers(int node, StreamCall call) {
        long farMillis = roundTripMillis(node);
        return farMillis >= FailureDetector.SUSPECT_MILLIS
                && call.mayBeServedElsewhere()
                && likelyMembersOf(call)
                        .majority(member -> isUsable(member) && 2 * roundTripMillis(member) < farMillis);
    }

    private long roundTripMillis(int node) {
        Link link = existing(node);
        return link == null ? 0 : link.roundTripMillis();
    }

    NodeList likelyMembersOf(StreamCall call) {
        NodeList quorum = call.route.quorum();
        // A stream that had one copy may have been given more, most likely on its slot.
        return quorum.size() > 1 ? quorum : usualMembersOf(call.stream);
    }

    /** A slot lacks the nodes that were down when it was dealt. If that left it too few for three replicas, they have the others. */
    private NodeList usualMembersOf(StreamName stream) {
        ClusterView known = requireNonNull(view);
        NodeList members = known.slotOf(stream);
        for (int node = 1; members.size() < USUAL_REPLICAS && node <= nodeCount(); node++) {
            members = known.isUp(node) ? members.union(NodeList.of(node)) : members;
        }
        return members;
    }

    private boolean isSlow(int node) {
        Link link = existing(node);
        return link != null && link.unsent.isSlow();
    }

    boolean isAnyOverloaded(long nowMillis) {
        return all.stream().anyMatch(link -> link.unsent.isOverloaded(nowMillis));
    }

    /** Whether the node is so overloaded that the call would be refused if it were given to it now. */
    boolean wouldRefuse(int node, Call call, long nowMillis) {
        Link link = existing(node);
        return link != null && !link.isDown() && link.unsent.refuses(call, nowMillis);
    }

    /** As {@link #isUsable}, for the node that a call needs. If it is not, a way to it through a relay is looked for. */
    boolean need(int node) {
        boolean usable = isUsable(node);
        Link link = usable ? null : existing(node);
        if (link != null) {
            link.paths.want();
        }
        return usable;
    }

    /** Has that node looked for at the next tick, if it is down. */
    void reconnect(int node) {
        Link link = existing(node);
        if (link != null && !need(node)) {
            link.probeSoon();
        }
    }

    /** The node was only cut off. A member that is cut off from it too would hold its calls for a second or more, awaiting an election. */
    void recallCallsOf(int node) {
        List.copyOf(all).forEach(link -> link.releaseCallsOf(node));
    }

    /** See {@link PathFinder#recommend}. */
    void heardOfByPeer(int node, int peer) {
        Link link = existing(node);
        if (link != null) {
            link.paths.recommend(peer);
        }
    }

    /** Whether this client reaches the node directly, as far as it knows. */
    boolean mayRelay(int node) {
        Link link = existing(node);
        return link == null ? isListedUp(node) : !link.isDown() && !link.isRelayed();
    }

    /** 0 for a node that has just been heard, 1 for one with an idle connection, and 2 for any other. */
    int doubtOfReaching(int node) {
        Link link = existing(node);
        return link == null || !link.isOpen() ? 2 : link.wasJustHeard() ? 0 : 1;
    }

    /** Whether the registry heard the node when it made the view. */
    boolean isListedUp(int node) {
        NodeInfo info = view == null ? null : view.node(node);
        return info != null && info.state() == NodeInfo.State.UP;
    }

    boolean mayConnect(int node) {
        return view != null && !view.isRetired(node) && dispatcher.isConnecting();
    }

    Connection open(int node, int relay, Transport.Inbound listener) {
        return new Connection(transport, requireNonNull(view), node, relay, listener);
    }

    void flushSoon(Link link) {
        toFlush.add(link);
    }

    void flush(long nowMillis) {
        for (Link link = toFlush.poll(); link != null; link = toFlush.poll()) {
            link.flush(nowMillis);
        }
    }

    /** How many links had tails at the last tick. */
    int withTails() {
        return withTails;
    }

    void tick(long nowMillis) {
        withTails = (int) all.stream().filter(Link::hasTails).count();
        List.copyOf(all).forEach(link -> link.tick(nowMillis));
        stranded.tick();
    }

    void cutAll(String reason) {
        all.forEach(link -> link.paths.stop());
        List.copyOf(all).forEach(link -> link.cut(reason));
    }

    @Nullable
    Link existing(int node) {
        return node < byNode.length ? byNode[node] : null;
    }

    private Link add(int node, boolean down) {
        Link link = new Link(node, down, this, dispatcher, firstRelayTurn + node);
        byNode[node] = link;
        all.add(link);
        return link;
    }
}
