package io.streamlift.client.core;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;

/**
 * Decides which node a stream's call goes to next. In order: the leader last heard of, or else the slot's home; the
 * other members of the quorum, or else of the slot; one node from outside, which will ask the registry unless the stream
 * has moved there; and round again. While nobody can say where the stream is, the first round takes in every node. Any choice but the first insists. A leader that was passed over is asked again
 * whenever another member names it. One that is late or demoted comes after its {@linkplain StandIns stand-in}.
 */
final class Router {
    /** One redirect is usual, and a second follows a move. More look like a circle. */
    static final int TRUSTED_REDIRECTS = 2;

    private final RouteCache cache;
    private final Links links;

    Router(RouteCache cache, Links links) {
        this.cache = cache;
        this.links = links;
    }

    /** Returns {@link NodeList#NOBODY} only if no node at all is thought to be alive. */
    int choose(StreamCall call, ClusterView view) {
        int node = firstUntried(call, view);
        if (node == NodeList.NOBODY && !call.tried.isEmpty()) {
            call.tried = NodeList.EMPTY;
            node = firstUntried(call, view);
        }
        if (node == NodeList.NOBODY) {
            // It starts afresh when the nodes return. Insisting would set each member against the leader it knows.
            call.insist = false;
        }
        return node;
    }

    /** Whether, as far as the client knows, the nodes that it can reach are too few to serve the stream. */
    boolean seemsDown(StreamCall call) {
        return !links.isUsable(firstChoice(call)) && !call.route.quorum().majority(links::isUsable);
    }

    /** Takes the cached route if it is newer than the call's own. */
    void recall(StreamCall call) {
        Route cached = cache.get(call.stream);
        if (cached != null && (cached.epoch() > call.route.epoch() || call.route.equals(Route.NONE))) {
            call.route = cached;
        }
    }

    /** The leader last heard of, or else the slot's home. Nobody, if the quorum is known and its leader is not. */
    int firstChoice(StreamCall call) {
        Route route = call.route;
        boolean bySlot = route.leader() == NodeList.NOBODY && route.quorum().isEmpty();
        return bySlot ? links.homeOf(call.stream) : route.leader();
    }

    private int firstUntried(StreamCall call, ClusterView view) {
        Route route = call.route;
        boolean bySlot = route.quorum().isEmpty();
        int first = firstChoice(call);
        boolean usable = links.need(first);
        call.awaitsCreation &= usable;
        if (usable && !call.avoidedFarNode && links.isFartherThanMostMembers(first, call)) {
            call.avoidedFarNode = true;
            passOver(call, first);
        }
        boolean hasTurn = call.vouchedFor || !call.tried.contains(first);
        call.vouchedFor = false;
        int standIn = hasTurn && usable ? links.standIns.choose(first, call) : NodeList.NOBODY;
        if (standIn != NodeList.NOBODY) {
            return standIn;
        }
        if (hasTurn && usable) {
            // The nodes that were only asked in passing keep their turn to create it.
            call.tried = call.awaitsCreation ? NodeList.EMPTY : call.tried;
            call.awaitsCreation = false;
            return first;
        }
        call.insist = !call.awaitsCreation;
        NodeList members = bySlot ? view.slotOf(call.stream) : route.quorum();
        int member = members.first(node -> !call.tried.contains(node) && links.isUsable(node));
        if (member != NodeList.NOBODY || (!call.tried.all(members::contains) && !isInFirstWalk(call))) {
            return member;
        }
        // A stream that has moved is most likely where it was going, or else on its slot. Those nodes need no registry.
        NodeList likely = route.next()
                .union(view.slotOf(call.stream))
                .filter(node -> !members.contains(node) && links.isUsable(node));
        int outsider;
        if (call.detours < likely.size()) {
            outsider = likely.get(call.detours);
        } else if (call.unlocated) {
            outsider = walk(call, members);
        } else {
            outsider = links.anyUsable(call.stream.slot() + call.detours, node -> !members.contains(node));
        }
        call.detours++;
        if (outsider != NodeList.NOBODY) {
            // It gets one attempt, whatever it answers: an outsider can do nothing without the registry.
            call.tried = call.tried.filter(members::contains);
            passOver(call, outsider);
        }
        return outsider;
    }

    /** Whether nobody has said where the stream is, and some nodes have yet to be asked. Any of them may be serving it. */
    boolean isInFirstWalk(StreamCall call) {
        return call.unlocated && call.walked < links.nodeCount();
    }

    /** The next usable outsider, connected or not: streams move to new nodes, which have no slots and so few clients. */
    private int walk(StreamCall call, NodeList members) {
        int count = links.nodeCount();
        for (int left = count; left > 0; left--) {
            int node = 1 + Math.floorMod(call.stream.slot() + call.walked++, count);
            if (!members.contains(node) && links.isUsable(node)) {
                return node;
            }
        }
        return NodeList.NOBODY;
    }

    /** Takes in a redirect that is not {@link #isStale}. Returns whether it names a leader in a newer epoch. */
    boolean follow(StreamCall call, int from, Response.Redirect redirect) {
        StreamRecord record = redirect.record();
        boolean newer = record.epoch() > call.route.epoch();
        boolean onward = redirect.leader() != from && links.isUsable(redirect.leader());
        // Only a fresh voice can send the call back, so two nodes that name each other cannot hold it for ever.
        boolean secondOpinion = from != call.route.leader() && !call.tried.contains(from);
        call.route = Route.of(record, redirect.leader());
        call.toldOfLeader |= !record.exists() || record.quorum().contains(from);
        call.awaitsCreation = !record.exists() && (redirect.leader() == from || call.awaitsCreation);
        if (newer) {
            call.tried = NodeList.EMPTY;
        }
        call.vouchedFor = onward && secondOpinion && call.tried.contains(redirect.leader());
        if (!onward || call.vouchedFor || (!newer && call.setbacks >= TRUSTED_REDIRECTS)) {
            passOver(call, from);
        }
        if (redirect.leader() != NodeList.NOBODY) {
            remember(call.stream, call.route);
        }
        return newer && onward;
    }

    RetryBudgets.Group groupOf(StreamCall call) {
        NodeList quorum = call.route.quorum();
        NodeList nodes = quorum.isEmpty() ? NodeList.of(links.homeOf(call.stream)) : quorum;
        return new RetryBudgets.Group(nodes, call.route.next(), call.foundUnavailable);
    }

    static boolean isStale(StreamCall call, Response.Redirect redirect) {
        return redirect.record().epoch() < call.route.epoch();
    }

    /** Gives the other nodes a turn before this one is asked again. */
    static void passOver(StreamCall call, int node) {
        call.tried = call.tried.union(NodeList.of(node));
        call.insist = !call.awaitsCreation;
    }

    /** Notes where a tail's stream is, and who served a call that had to insist, so that the next goes straight there. */
    void served(StreamCall call, int node, Response response) {
        links.standIns.served(call, node);
        call.foundUnavailable = false;
        call.unlocated = false;
        if (response instanceof Response.Subscribed subscribed) {
            call.route = Route.of(subscribed.record(), node);
            call.detours = 0;
            call.walked = 0;
        }
        if (call.insist) {
            call.insist = false;
            call.tried = NodeList.EMPTY;
            call.route = call.route.ledBy(node);
            remember(call.stream, call.route);
        }
    }

    /** What was remembered led nowhere for a whole deadline, so the next call starts afresh. */
    void forget(StreamName stream) {
        cache.remove(stream);
    }

    private void remember(StreamName stream, Route route) {
        Route cached = cache.get(stream);
        if (cached != null && cached.epoch() > route.epoch()) {
            return;
        }
        // A stream that only a demoted home can serve is remembered, or each call would look for a stand-in.
        if (route.leader() == links.homeOf(stream)
                && !(links.standIns.isDemoted(route.leader()) && route.hadFewCopies())) {
            cache.remove(stream);
        } else {
            cache.put(stream, route);
        }
    }
}
