package io.streamlift.client.core;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;

/** Decides what a node's response means for a call: that it is done, goes elsewhere, or tries again after a pause. */
final class ResponseHandler {
    static final String NO_LEADER = "no leader was reached";
    private static final long VIEW_TIMEOUT_MILLIS = 2_000;
    private static final long MILLIS_BETWEEN_VIEWS = 200;

    /**
     * A refusal is usually overload. Insisting elsewhere would spread it, and scatter new streams away from their
     * home, so the other nodes are asked only after about a second of refusals.
     */
    private static final int SETBACKS_BEFORE_DETOUR = 12;

    /** How long a tail waits for the connection to a home that has just returned. */
    private static final long HOMECOMING_MILLIS = 500;

    private final Dispatcher dispatcher;
    private final Links links;
    private final Router router;
    private final RetryBudgets rations;
    private final Backoff backoff;
    private long nextViewMillis = Long.MIN_VALUE;

    ResponseHandler(Dispatcher dispatcher, Links links, Router router, RetryBudgets rations, Backoff backoff) {
        this.dispatcher = dispatcher;
        this.links = links;
        this.router = router;
        this.rations = rations;
        this.backoff = backoff;
    }

    void answered(Call call, Response response, Link link) {
        if (response instanceof Response.Redirect redirect && call instanceof StreamCall streamCall) {
            detach(call);
            redirected(streamCall, redirect, link.node);
        } else if (response instanceof Response.Failure failure) {
            detach(call);
            failed(call, failure, link.node);
        } else {
            if (call instanceof StreamCall streamCall) {
                router.served(streamCall, link.node, response);
                rations.succeeded(streamCall);
            }
            if (call instanceof AppendCall append) {
                links.stranded.stored(append.stream, link.node);
            }
            call.answered(response, link, dispatcher);
        }
    }

    private void redirected(StreamCall call, Response.Redirect redirect, int from) {
        dispatcher.counters().count(Counters.Of.REDIRECTS);
        call.inDoubt |= redirect.maybeStored();
        if (call instanceof RetainCall retain && redirect.made() != null) {
            retain.made = redirect.made();
        }
        if (Router.isStale(call, redirect)) {
            dispatcher.counters().count(Counters.Of.STALE_REDIRECTS);
            call.unlocated = true;
            Router.passOver(call, from);
            noteAvailability(call);
            dispatcher.retry(call, links.nameOf(from) + " knows only an old epoch");
            return;
        }
        int known = requireNonNull(links.view()).nodes().size();
        if (redirect.leader() > known || !redirect.record().quorum().all(node -> node <= known)) {
            refreshView(from);
        }
        if (redirect.leader() != from && redirect.record().quorum().contains(from)) {
            links.heardOfByPeer(redirect.leader(), from);
        }
        boolean onward = router.follow(call, from, redirect);
        call.unlocated = !redirect.record().exists() && redirect.leader() == NodeList.NOBODY && !call.awaitsCreation;
        noteAvailability(call);
        if (onward) {
            dispatcher.dispatch(call);
        } else if (call.ifDown != null
                && call.foundUnavailable
                && redirect.record().exists()
                && !redirect.record().isMoving()
                && !call.isDone()) {
            call.finishSilently();
            router.forget(call.stream);
            call.ifDown.accept(redirect.record().quorum());
        } else if (isSentBackHome(call, redirect, from)) {
            // Its peers can hear of a node's return before this client does. Asking elsewhere would leave the tail away
            // from home.
            call.setbacks++;
            links.reconnect(redirect.leader());
            backoff.addUntil(call, false, dispatcher.nowMillis() + HOMECOMING_MILLIS);
        } else if (redirect.record().exists() && call.foundUnavailable && call.setbacks >= Router.TRUSTED_REDIRECTS) {
            // Asking yet more nodes would only have each of them ask the registry.
            dispatcher.pause(call, NO_LEADER, true);
        } else {
            dispatcher.retry(call, NO_LEADER);
        }
    }

    /** Whether a tail that has waited elsewhere for its stream to be created is being told that the stream's home is up. */
    private static boolean isSentBackHome(StreamCall call, Response.Redirect redirect, int from) {
        return call instanceof Tail
                && call.setbacks == 0
                && !redirect.record().exists()
                && redirect.leader() != NodeList.NOBODY
                && redirect.leader() != from;
    }

    private void noteAvailability(StreamCall call) {
        boolean down = router.seemsDown(call);
        if (down && !call.foundUnavailable) {
            // If it drew on a ration, that was one of calls that wait for an answer, and it has had one.
            rations.succeeded(call);
        }
        call.foundUnavailable = down || call.route.quorum().isEmpty();
    }

    private void failed(Call call, Response.Failure failure, int node) {
        boolean unknown = failure.code() == ErrorCode.UNKNOWN;
        if (unknown ? failure.isUnknownForGood() : failure.code() != ErrorCode.REFUSED) {
            call.rejected(failure, dispatcher);
            return;
        }
        dispatcher.counters().count(unknown ? Counters.Of.UNKNOWN_ANSWERS : Counters.Of.REFUSALS);
        call.inDoubt |= unknown;
        call.lastAttemptFailed = true;
        if (!unknown && !call.wasRefused) {
            call.wasRefused = true;
            call.refusedMillis = dispatcher.nowMillis();
        }
        if (unknown || call.setbacks >= SETBACKS_BEFORE_DETOUR) {
            passOver(call, node);
        }
        call.nodesReason = failure.message();
        dispatcher.pause(call, failure.message(), true);
    }

    private void detach(Call call) {
        if (call instanceof Tail tail) {
            tail.interrupted(dispatcher.earliestSendMillis());
        }
        call.detached(false);
    }

    static void passOver(Call call, int node) {
        if (call instanceof StreamCall streamCall) {
            Router.passOver(streamCall, node);
        }
    }

    /** Asks the node that showed it knows more. The answer may be large, so one is fetched at a time. */
    void refreshView(int node) {
        long now = dispatcher.nowMillis();
        if (now >= nextViewMillis) {
            nextViewMillis = Long.MAX_VALUE;
            dispatcher.dispatch(new NodeCall(
                    node,
                    id -> new Request.FetchView(id, requireNonNull(links.view()).version()),
                    now + VIEW_TIMEOUT_MILLIS,
                    answer -> nextViewMillis = dispatcher.nowMillis() + MILLIS_BETWEEN_VIEWS));
        }
    }
}
