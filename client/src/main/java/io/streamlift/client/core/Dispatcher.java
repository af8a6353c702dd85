package io.streamlift.client.core;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.ViewChange;
import io.streamlift.protocol.wire.Hello;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Carries each call from attempt to attempt: where it waits, when it tries again, and when it stops. */
final class Dispatcher {
    static final long TICK_MILLIS = 50;

    /** Enough to ask three members and an outsider. A turn from {@link RetryBudgets} pays for that many attempts. */
    private static final int ATTEMPTS_IN_A_ROUND = 4;

    /** Nodes that were all away come back when the registry does, and so within about this long of each other. */
    private static final long GATHERING_MILLIS = 1_000;

    private final Transport transport;
    private final Links links;
    private final Router router;
    private final NodeChooser chooser;
    private final Seeds seeds;
    private final Counters counters = new Counters();
    private final RetryBudgets rations = new RetryBudgets(this::dispatch);
    private final Searches searches = new Searches(this::dispatch);
    private final Backoff backoff;
    private final ResponseHandler responses;
    /** Calls with no node to go to. They cost nothing until a connection opens or a view arrives. */
    private final List<Call> parked = new ArrayList<>();

    private final Queue<Call> shed = new ArrayDeque<>();

    private long polledMillis;
    private long nextTickMillis = Long.MIN_VALUE;
    private long holdOffUntilMillis = Long.MIN_VALUE;
    private boolean holdingOff;
    private long gatheringUntilMillis;
    private boolean gathering;
    private boolean closed;

    Dispatcher(Transport transport, List<String> seedAddresses, int maxRoutes, SplittableRandom random) {
        this.transport = transport;
        RouteCache routes = new RouteCache(maxRoutes, random.split());
        int firstTurn = random.nextInt();
        this.backoff = new Backoff(random);
        this.links = new Links(transport, this, firstTurn);
        this.chooser = new NodeChooser(links, random);
        this.router = new Router(routes, links);
        this.responses = new ResponseHandler(this, links, router, rations, backoff);
        this.seeds = new Seeds(transport, seedAddresses, firstTurn, this::adoptFromSeed, this::denied);
    }

    static int ticks(long millis) {
        return (int) (millis / TICK_MILLIS);
    }

    /** Takes the matching calls out first, so that their callbacks cannot change the collection under us. */
    static <C extends Call> List<C> removeAll(Collection<C> calls, Predicate<? super C> test) {
        List<C> removed = new ArrayList<>();
        calls.removeIf(call -> test.test(call) && removed.add(call));
        return removed;
    }

    /** Gives the call to the best node's link, or has it wait, or ends it. */
    void dispatch(Call call) {
        dispatch(call, transport.nowMillis());
    }

    /** The same, for a caller that has just read the clock. */
    void dispatch(Call call, long nowMillis) {
        if (call.isDone()) {
            return;
        }
        if (closed) {
            call.fail(ErrorCode.REFUSED, "the client is closed");
            return;
        }
        if (call.isOverdue(nowMillis)) {
            missDeadline(call);
            return;
        }
        if (call.isTooLateToTry(nowMillis)) {
            backoff.addUntil(call, false, call.deadlineMillis);
            return;
        }
        if (call instanceof StreamCall streamCall) {
            router.recall(streamCall);
        }
        boolean held = holdingOff || awaitsItsLeader(call);
        if (!held && call instanceof StreamCall streamCall && needsTurnToSearch(streamCall)) {
            searches.enqueue(streamCall, nowMillis);
            return;
        }
        int node = held ? NodeList.NOBODY : choose(call);
        if (node == NodeList.NOBODY) {
            if (links.view() != null && !holdingOff) {
                markWaited(call);
            }
            parked.add(call);
        } else {
            links.to(node).submit(call, nowMillis);
        }
    }

    void answered(Call call, Response response, Link link) {
        attemptEnded(call);
        responses.answered(call, response, link);
    }

    /** The caller is told at the next poll, so that one which retries from its callback does not recurse. */
    void shed(Call call, int node) {
        counters.count(Counters.Of.SHED_CALLS);
        call.lastProblem = links.nameOf(node) + " is overloaded";
        shed.add(call);
    }

    private void reportShed() {
        for (int left = shed.size(); left > 0 && !shed.isEmpty(); left--) {
            Call call = shed.remove();
            attemptEnded(call);
            call.fail(ErrorCode.REFUSED, call.lastProblem);
        }
    }

    void deferred(Tail tail) {
        tail.deferred();
        attemptEnded(tail);
        rations.succeeded(tail);
    }

    /** The node answers pings, so it is probably behind, and may still have this call in its queue. */
    void unanswered(Call call, int node) {
        attemptEnded(call);
        counters.count(Counters.Of.UNANSWERED_ATTEMPTS);
        if (call instanceof AdminCall) {
            chooser.noteRegistryAnswer(node, false);
        }
        ResponseHandler.passOver(call, node);
        String earlier = call instanceof AdminCall admin ? admin.reasonThatStands() : null;
        pause(call, earlier != null ? earlier : links.nameOf(node) + " did not answer", true);
    }

    /** The call has not been sent to this node, which is slow. If no other can serve it, it comes back as a retry. */
    void divert(StreamCall call, int node) {
        counters.count(Counters.Of.DIVERTED_CALLS);
        call.wasDiverted = true;
        Router.passOver(call, node);
        retry(call, links.nameOf(node) + " is slow");
    }

    /** Tries again: at once the first times, since the next node is usually the right one. */
    void retry(Call call, String problem) {
        attemptEnded(call);
        if (call.setbacks < Router.TRUSTED_REDIRECTS || closed || holdingOff) {
            call.setbacks++;
            call.lastProblem = problem;
            dispatch(call);
        } else {
            retryAfterPause(call, problem);
        }
    }

    void retryAfterPause(Call call, String problem) {
        // Until it has asked every node, it is not known to share the fate of the calls that wait for their ration.
        boolean walking = call instanceof StreamCall about && router.isInFirstWalk(about);
        pause(call, problem, !walking && (call.setbacks + 1) % ATTEMPTS_IN_A_ROUND == 0);
    }

    void pause(Call call, String problem, boolean rationed) {
        call.setbacks++;
        call.lastProblem = problem;
        backoff.add(call, rationed, transport.nowMillis());
    }

    /**
     * A node that was down is about to be usable. If no other is, it must not be given all the calls that have waited:
     * it would take over its peers' streams just as they return. So those calls wait a moment longer for their leaders.
     */
    void nodeReturning() {
        if (links.anyUsable(0, node -> true) == NodeList.NOBODY) {
            gathering = true;
            gatheringUntilMillis = transport.nowMillis() + GATHERING_MILLIS;
            links.probeSoon();
        }
    }

    void unpark() {
        removeAll(parked, call -> true).forEach(this::dispatch);
    }

    /** A node is usable again, so calls need not sit out their pauses. Their rations still hold. */
    void nodeReturned() {
        backoff.removeAll().forEach(this::resume);
    }

    /** A node has turned down the client's credentials, and so would the others: waiting for one is pointless. */
    void denied(String reason) {
        removeAll(parked, call -> true).forEach(call -> call.fail(ErrorCode.DENIED, reason));
    }

    void heardOfView(long version, int node) {
        if (version > requireNonNull(links.view()).version()) {
            responses.refreshView(node);
        }
    }

    void adopt(ClusterView view) {
        if (links.adopt(view)) {
            unpark();
        }
    }

    void adopt(ViewChange change) {
        ClusterView view = requireNonNull(links.view());
        if (change.appliesTo(view)) {
            adopt(change.applyTo(view));
        }
    }

    private void adoptFromSeed(ClusterView view) {
        links.noteAnswer();
        adopt(view);
    }

    long poll() {
        if (closed) {
            return Long.MAX_VALUE;
        }
        long now = transport.nowMillis();
        polledMillis = now;
        while (backoff.nextDueMillis() <= now) {
            resume(backoff.removeNext());
        }
        if (now >= nextTickMillis) {
            nextTickMillis = now + TICK_MILLIS;
            tick(now);
        }
        reportShed();
        links.flush(transport.nowMillis());
        if (!shed.isEmpty()) {
            return now;
        }
        return Math.min(nextTickMillis, backoff.nextDueMillis());
    }

    void disconnect(long holdOffMillis) {
        holdingOff = true;
        holdOffUntilMillis = transport.nowMillis() + holdOffMillis;
        seeds.stop();
        links.cutAll("the client cut its connections");
    }

    void close() {
        closed = true;
        seeds.stop();
        links.cutAll("the client is closed");
        unpark();
        reportShed();
        rations.dispatchAll();
        searches.dispatchAll();
        backoff.removeAll().forEach(pause -> dispatch(pause.call()));
    }

    /** See {@link Router#firstChoice}. */
    int firstChoice(StreamCall call) {
        return router.firstChoice(call);
    }

    boolean reachesMajorityOf(NodeList quorum) {
        return quorum.majority(links::need);
    }

    boolean isConnecting() {
        return !closed && !holdingOff;
    }

    long nowMillis() {
        return transport.nowMillis();
    }

    /** The time as of the last turn, for what is too frequent to read the clock. */
    long polledMillis() {
        return polledMillis;
    }

    long earliestSendMillis() {
        return Math.max(transport.nowMillis(), holdOffUntilMillis);
    }

    @Nullable
    ClusterView view() {
        return links.view();
    }

    Counters counters() {
        return counters;
    }

    private void resume(Backoff.Pause pause) {
        if (pause.rationed() && pause.call() instanceof StreamCall call) {
            markWaited(call);
            rations.enqueue(call, router.groupOf(call), transport.nowMillis());
        } else {
            dispatch(pause.call());
        }
    }

    void markWaited(Call call) {
        call.hasWaited = true;
        call.waitingSinceMillis = transport.nowMillis();
    }

    /** The node that the call would be given to next, if that would refuse it as overloaded. */
    private int refuserOf(StreamCall call, long nowMillis) {
        if (call.foundUnavailable) {
            return NodeList.NOBODY;
        }
        int leader = firstChoice(call);
        NodeList next = leader == NodeList.NOBODY ? call.route.quorum() : NodeList.of(leader);
        return next.first(node -> links.wouldRefuse(node, call, nowMillis));
    }

    private boolean needsTurnToSearch(StreamCall call) {
        return call.searchingUnder == null
                && router.seemsDown(call)
                && links.anyUsable(0, node -> true) != NodeList.NOBODY;
    }

    private void attemptEnded(Call call) {
        if (call instanceof StreamCall streamCall) {
            searches.ended(streamCall);
        }
    }

    private boolean awaitsItsLeader(Call call) {
        if (!gathering || !(call instanceof StreamCall streamCall)) {
            return false;
        }
        int first = router.firstChoice(streamCall);
        return !links.isUsable(first) && links.mayReturn(first);
    }

    private int choose(Call call) {
        ClusterView view = links.view();
        if (view == null) {
            return NodeList.NOBODY;
        }
        if (call instanceof StreamCall streamCall) {
            return router.choose(streamCall, view);
        }
        return chooser.choose((NodeCall) call);
    }

    /** See {@link NodeChooser#noteRegistryAnswer}. */
    void noteRegistryAnswer(int node, boolean answered) {
        chooser.noteRegistryAnswer(node, answered);
    }

    private void tick(long now) {
        if (holdingOff && now >= holdOffUntilMillis) {
            holdingOff = false;
            unpark();
        }
        if (gathering && now >= gatheringUntilMillis) {
            gathering = false;
            unpark();
        }
        links.tick(now);
        if (links.isAnyOverloaded(now)) {
            // They would only be refused when their turns came, and those come slowly while nothing succeeds.
            rations.withdraw(call -> refuserOf(call, now) != NodeList.NOBODY)
                    .forEach(call -> shed(call, refuserOf(call, now)));
        }
        rations.tick(now);
        searches.tick(now);
        removeAll(parked, call -> call.isDone() || call.isOverdue(now)).forEach(this::dispatch);
        ClusterView view = links.view();
        boolean cutOff = !parked.isEmpty() && links.anyUsable(0, node -> true) == NodeList.NOBODY;
        if (isConnecting() && (view == null || cutOff || links.doubtsView())) {
            seeds.seek(now, view == null ? Hello.ANY_CLUSTER : view.cluster());
        } else {
            seeds.stop();
        }
    }

    boolean isClusterReplaced() {
        return seeds.areAllForeign() && links.anyUsable(0, node -> true) == NodeList.NOBODY;
    }

    private void missDeadline(Call call) {
        counters.count(Counters.Of.MISSED_DEADLINES);
        String problem = links.view() == null || isClusterReplaced() ? seeds.lastProblem() : call.lastProblem;
        if (call instanceof StreamCall streamCall) {
            router.forget(streamCall.stream);
            if (problem.equals(ResponseHandler.NO_LEADER)) {
                NodeList quorum = streamCall.route.quorum();
                problem += quorum.isEmpty()
                        ? ", since no node could learn from the registry where the stream is"
                        : " among " + quorum.stream().mapToObj(links::nameOf).toList();
                if (!call.nodesReason.isEmpty()) {
                    problem = call.nodesReason + "; after that answer, " + problem;
                }
            }
        }
        call.fail(ErrorCode.REFUSED, "time ran out: " + problem);
    }
}
