package io.streamlift.client.core;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.client.NeededVersion;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The calls that wait to be sent to one node, in a {@link SendQueue} for each class. They leave as the node's window allows, or are
 * refused or sent elsewhere when it is overloaded.
 */
final class SendQueues {
    /** Calls wait in their queues, where they can still be withdrawn, while the socket has this much to take. */
    static final int MAX_UNWRITTEN_BYTES = 1 << 20;

    private final Link link;
    private final Links links;
    private final Dispatcher dispatcher;
    private final List<SendQueue> queues =
            Stream.of(SendQueue.Kind.values()).map(SendQueue::new).toList();
    private final Crowds newChanges = new Crowds(queueOf(SendQueue.Kind.NEW), queueOf(SendQueue.Kind.CROWD));
    private final Crowds newReads = new Crowds(queueOf(SendQueue.Kind.READ), queueOf(SendQueue.Kind.READ_CROWD));
    private Response.Window window = Response.Window.FIRST;

    /** The streams that the node has sent elsewhere since the last tick, while it was slow or demoted. */
    private final Map<StreamName, Response.Redirect> departed = new HashMap<>();

    /**
     * What is left to do once the requests of a turn have been sent.
     *
     * @param filled whether a queue was stopped only by the size of the turn
     * @param unreadable the calls whose requests the node's release could not read
     */
    record Rest(boolean filled, List<Call> late, List<Call> hopeless, List<Call> putOff, List<Refusal> unreadable) {}

    record Refusal(Call call, Response answer) {}

    SendQueues(Link link, Links links, Dispatcher dispatcher) {
        this.link = link;
        this.links = links;
        this.dispatcher = dispatcher;
    }

    /** Returns false if the call was refused instead. */
    boolean add(Call call, long nowMillis) {
        sheddingOf(call).observe(nowMillis);
        if (call.wasDiverted && window.slow()) {
            dispatcher.markWaited(call);
        }
        if (refuses(call, nowMillis)) {
            refuse(call);
            return false;
        }
        call.queuedMillis = nowMillis;
        SendQueue.Kind kind = SendQueue.Kind.of(call);
        Queue<Call> waiting = (kind.isNew() ? sheddingOf(call).calls : queueOf(kind)).waiting;
        call.queuedBehind = waiting.size();
        waiting.add(call);
        return true;
    }

    /** Whether the call would be refused if it arrived now. */
    boolean refuses(Call call, long nowMillis) {
        return sheddingOf(call).refusesOnArrival(call, nowMillis)
                && !(call instanceof StreamCall about && about.mayBeServedElsewhere() && shouldDivert(about));
    }

    boolean isOverloaded(long nowMillis) {
        return newChanges.usual.isOverloaded(nowMillis) || newChanges.apart.isOverloaded(nowMillis);
    }

    boolean isSlow() {
        return window.slow();
    }

    /** Turns the calls that may go now into attempts, and adds their requests to the list. */
    Rest drainTo(List<Request> requests, Attempts attempts, Connection connection, boolean hasRoom, long nowMillis) {
        List<Call> late = new ArrayList<>(0);
        List<Call> hopeless = new ArrayList<>(0);
        List<Call> putOff = new ArrayList<>(0);
        List<Refusal> unreadable = new ArrayList<>(0);
        boolean filled = false;
        boolean overloaded = isOverloaded(nowMillis);
        long statedDeadlineMillis = Long.MIN_VALUE;
        for (SendQueue queue : queues) {
            long bytes = 0;
            while (hasRoom && bytes < MAX_UNWRITTEN_BYTES && queue.maySend(window, overloaded)) {
                Call call = queue.waiting.remove();
                if (call.isOverdue(nowMillis)) {
                    // Sending it after a pause of this process could outlast the node's memory of ids.
                    late.add(call);
                } else if (call.consent.ask() != Consent.Answer.GIVEN) {
                    putOff.add(call);
                } else if (Shedding.isHopeless(call, nowMillis - call.queuedMillis, nowMillis)) {
                    hopeless.add(call);
                } else if (!call.isDone()) {
                    call.sentMillis = nowMillis;
                    queue.sent(call);
                    if (!attempts.resume(call)) {
                        Request attempt = call.attempt(link, attempts.begin(call));
                        Response refusal = NeededVersion.refusal(attempt, connection.release());
                        if (refusal != null) {
                            attempts.remove(attempt.id());
                            queue.answered(call, false);
                            unreadable.add(new Refusal(call, refusal));
                            continue;
                        }
                        if (Request.Deadline.appliesTo(attempt) && call.deadlineMillis != statedDeadlineMillis) {
                            statedDeadlineMillis = call.deadlineMillis;
                            requests.add(connection.clock.deadlineAt(statedDeadlineMillis));
                        }
                        requests.add(attempt);
                        bytes += call.payloadBytes();
                    }
                    link.callSent();
                }
            }
            filled |= bytes >= MAX_UNWRITTEN_BYTES;
        }
        newChanges.observe(nowMillis);
        newReads.observe(nowMillis);
        return new Rest(filled, late, hopeless, putOff, unreadable);
    }

    /** Hands back the calls that were taken from the queues and not sent. */
    void handBack(Rest rest) {
        rest.late.forEach(dispatcher::dispatch);
        rest.hopeless.forEach(this::refuse);
        rest.putOff.forEach(call -> dispatcher.retryAfterPause(call, "its caller may have given up"));
        rest.unreadable.forEach(refusal -> dispatcher.answered(refusal.call, refusal.answer, link));
    }

    /** Gives back the room of old attempts. */
    void tick() {
        queues.forEach(SendQueue::tick);
    }

    /** Notes that the node has named another leader for the stream. */
    void redirected(StreamName stream, Response.Redirect redirect) {
        if ((window.slow() || window.demoted())
                && redirect.leader() != NodeList.NOBODY
                && redirect.leader() != link.node) {
            departed.put(stream, new Response.Redirect(0, redirect.record(), redirect.leader(), false));
        }
    }

    /** A hot stream's backlog would take seconds to pass through such a node's window, only to be told the same. */
    private void followDeparted() {
        if (departed.isEmpty()) {
            return;
        }
        Map<StreamName, Response.Redirect> redirects = Map.copyOf(departed);
        departed.clear();
        for (SendQueue queue : queues) {
            for (Call call :
                    queue.sweep(each -> each instanceof AppendCall append && redirects.containsKey(append.stream))) {
                dispatcher.answered(call, requireNonNull(redirects.get(((AppendCall) call).stream)), link);
            }
        }
    }

    void shed(long nowMillis) {
        followDeparted();
        newChanges.sort(nowMillis);
        newReads.sort(nowMillis);
        Incidents.Excuse excuse = links.incidents.excuseOf(link.node, nowMillis);
        newChanges.usual.judge(nowMillis, window, excuse);
        newChanges.apart.judge(nowMillis, window, excuse);
        shed(newChanges.usual, nowMillis);
        shed(newChanges.apart, nowMillis);
        shed(newReads.usual, nowMillis);
        shed(newReads.apart, nowMillis);
        if (isOverloaded(nowMillis)) {
            queueOf(SendQueue.Kind.RETRY)
                    .sweep(call -> refuses(call, nowMillis))
                    .forEach(this::refuse);
        }
    }

    void granted(Response.Window granted) {
        if (granted.slow() && !window.slow()) {
            links.incidents.slowed(link.node, dispatcher.nowMillis());
        }
        window = granted;
    }

    /** The connection has gone, and its window with it. */
    void forgetWindow() {
        window = Response.Window.FIRST;
        queues.forEach(SendQueue::forgetAttempts);
    }

    List<Call> removeOverdue(long nowMillis) {
        if (!hasCalls()) {
            return List.of();
        }
        List<Call> late = new ArrayList<>(0);
        queues.forEach(queue -> late.addAll(queue.sweep(call -> call.isOverdue(nowMillis))));
        return late;
    }

    List<Call> removeAll(Predicate<Call> test) {
        List<Call> calls = new ArrayList<>();
        queues.forEach(queue -> calls.addAll(Dispatcher.removeAll(queue.waiting, test)));
        return calls;
    }

    boolean hasCalls() {
        for (SendQueue queue : queues) {
            if (!queue.waiting.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Keeps a queue of new calls short. A node that says it is slow loses them to the other members. */
    private void shed(Shedding shedding, long nowMillis) {
        Queue<Call> newCalls = shedding.calls.waiting;
        while (link.isOpen()
                && shedding.isBackedUp(nowMillis)
                && newCalls.element() instanceof StreamCall call
                && shouldDivert(call)) {
            newCalls.remove();
            dispatcher.divert(call, link.node);
        }
        if (link.isOpen() && shedding.isOverloaded(nowMillis) && shedding.isBackedUp(nowMillis)) {
            shedding.calls
                    .sweep(call -> shedding.refusesWaiting(call, nowMillis))
                    .forEach(this::refuse);
        }
        link.flushIfWaiting();
    }

    private boolean shouldDivert(StreamCall call) {
        return window.slow() && !links.areMostMembersSlow(call);
    }

    private Shedding sheddingOf(Call call) {
        return (call.isRead() ? newReads : newChanges).sheddingOf(call);
    }

    private SendQueue queueOf(SendQueue.Kind kind) {
        return queues.get(kind.ordinal());
    }

    private void refuse(Call call) {
        dispatcher.shed(call, link.node);
    }
}
