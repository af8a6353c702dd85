package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.wire.Hello;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one node, the calls and tails on it, and the one judgement of whether that node is alive.
 *
 * <p>Transitions: closed to connecting, when there is something to send or a probe is due; connecting to open, on an
 * accepting greeting; either back to closed, on a break or on silence. Apart from those the node is <em>down</em>
 * from a break or a silence until the next greeting, and is given no calls meanwhile.
 *
 * <p>Silence is counted in ticks, not read from the clock: a client that was itself paused sees one tick, and does
 * not blame every node at once.
 */
final class Link {
    private static final int TICKS_TO_GIVE_UP = Dispatcher.ticks(700);
    private static final int TICKS_TO_CONNECT = Dispatcher.ticks(5_000);
    private static final int TICKS_TO_PING_FOR_CALLS = Dispatcher.ticks(100);
    private static final int TICKS_TO_PING_FOR_TAILS = Dispatcher.ticks(500);

    /** A busy link is never silent, but its pongs are how a new view is noticed. */
    private static final int TICKS_BETWEEN_PINGS = Dispatcher.ticks(1_000);

    private static final int MAX_TICKS_BETWEEN_PROBES = Dispatcher.ticks(500);

    final int node;

    private final Links links;
    private final Dispatcher dispatcher;
    private final Map<Long, Call> sent = new LinkedHashMap<>();
    private final Map<Long, Tail> tails = new LinkedHashMap<>();
    private final Queue<Call> unsent = new ArrayDeque<>();
    private final SendWindow window = new SendWindow();
    private List<Request> outbox = new ArrayList<>();

    private @Nullable Connection connection;
    private boolean open;
    private boolean down;
    private boolean flushDue;

    /** Whether the last flush left calls behind for want of room. */
    private boolean heldBack;

    private long lastId;

    private int silentTicks;
    private int ticksSincePing;
    private boolean pinged;
    private boolean usedSincePing;
    private int probeGapTicks;
    private int ticksSinceSweep;

    Link(int node, boolean down, Links links, Dispatcher dispatcher) {
        this.node = node;
        this.down = down;
        this.links = links;
        this.dispatcher = dispatcher;
    }

    boolean isOpen() {
        return open;
    }

    boolean isDown() {
        return down;
    }

    /** The call becomes an attempt only when it is flushed. Until then it is certain not to have been stored. */
    void submit(Call call, long nowMillis) {
        call.queuedMillis = nowMillis;
        unsent.add(call);
        requestFlush();
    }

    /** Sends a request that has no answer, if the connection lasts. */
    void tell(Request request) {
        if (open) {
            outbox.add(request);
            requestFlush();
        }
    }

    void probeSoon() {
        probeGapTicks = 0;
    }

    void keep(long id, Tail tail) {
        tails.put(id, tail);
    }

    void forget(long id) {
        sent.remove(id);
        tails.remove(id);
    }

    void flush(long nowMillis) {
        flushDue = false;
        if (connection == null && !unsent.isEmpty()) {
            connect();
        }
        if (!open || connection == null) {
            return;
        }
        List<Request> requests = outbox;
        List<Call> late = new ArrayList<>(0);
        outbox = new ArrayList<>();
        while (!unsent.isEmpty() && window.hasRoom()) {
            Call call = unsent.remove();
            if (nowMillis >= call.deadlineMillis) {
                // Sending it after a pause of this process could outlast the node's memory of ids.
                late.add(call);
            } else if (!call.isDone()) {
                call.sentMillis = nowMillis;
                sent.put(++lastId, call);
                window.sent(call);
                requests.add(call.attempt(this, lastId));
                usedSincePing = true;
            }
        }
        heldBack = !unsent.isEmpty();
        if (!requests.isEmpty()) {
            connection.channel.send(requests);
        }
        late.forEach(dispatcher::dispatch);
    }

    void tick(long nowMillis) {
        silentTicks++;
        ticksSincePing++;
        if (open) {
            watch();
            shed(nowMillis);
        } else if (connection == null) {
            if (down && silentTicks > probeGapTicks && links.mayConnect(node)) {
                probeGapTicks = Math.min(2 * probeGapTicks + 1, MAX_TICKS_BETWEEN_PROBES);
                connect();
            }
        } else if (silentTicks >= TICKS_TO_CONNECT) {
            giveUp("no answer to the greeting");
        } else if (silentTicks >= TICKS_TO_GIVE_UP && !down) {
            // The calls look elsewhere, but the attempt goes on: a node that is merely slow must be reachable.
            down = true;
            dispatcher.counters().count(Counters.Of.SILENT_NODES);
            evict(links.nameOf(node) + " has not answered the greeting");
        }
        expire(nowMillis);
    }

    /** Closes the connection, thinks the node down, and sends everything elsewhere. */
    void giveUp(String reason) {
        down = true;
        cut(links.nameOf(node) + ": " + reason);
    }

    /** Closes the connection with no judgement of the node, and hands back every call and tail. */
    void cut(String reason) {
        if (connection != null) {
            connection.channel.close();
        }
        connection = null;
        open = false;
        pinged = false;
        silentTicks = 0;
        outbox.clear();
        evict(reason);
    }

    private void evict(String reason) {
        List<Call> evicted = new ArrayList<>(sent.values());
        evicted.forEach(call -> call.inDoubt = true);
        evicted.addAll(unsent);
        for (Tail tail : tails.values()) {
            tail.interrupted(dispatcher.earliestSendMillis());
            evicted.add(tail);
        }
        sent.clear();
        window.clear();
        unsent.clear();
        tails.clear();
        evicted.forEach(call -> call.detached(false));
        evicted.forEach(call -> dispatcher.retry(call, reason));
    }

    private void connect() {
        silentTicks = 0;
        connection = new Connection();
    }

    private void watch() {
        if (pinged) {
            if (Math.min(silentTicks, ticksSincePing) >= TICKS_TO_GIVE_UP) {
                dispatcher.counters().count(Counters.Of.SILENT_NODES);
                giveUp("no answer to a ping");
            }
        } else if ((!sent.isEmpty() && Math.min(silentTicks, ticksSincePing) >= TICKS_TO_PING_FOR_CALLS)
                || (!tails.isEmpty() && silentTicks >= TICKS_TO_PING_FOR_TAILS)
                || (usedSincePing && ticksSincePing >= TICKS_BETWEEN_PINGS)) {
            pinged = true;
            usedSincePing = false;
            ticksSincePing = 0;
            tell(new Request.Ping(++lastId));
        }
    }

    /**
     * Refuses the calls that have waited for longer than they have left. If the queue could grow until the deadline,
     * each call would be sent just too late, and the node's work on all of them would be wasted.
     */
    private void shed(long nowMillis) {
        if (window.tick()) {
            dispatcher.counters().count(Counters.Of.OVERLOADED_NODES);
        }
        while (open && !unsent.isEmpty() && hasWaitedHalfItsTime(unsent.element(), nowMillis)) {
            dispatcher.counters().count(Counters.Of.SHED_CALLS);
            unsent.remove().fail(ErrorCode.REFUSED, links.nameOf(node) + " is overloaded");
        }
        flushIfWaiting();
    }

    private boolean hasWaitedHalfItsTime(Call call, long nowMillis) {
        return heldBack && nowMillis - call.queuedMillis > call.deadlineMillis - nowMillis;
    }

    private void flushIfWaiting() {
        if (open && !unsent.isEmpty()) {
            requestFlush();
        }
    }

    /** One pass over what is in flight stands in for a timer for each request. */
    private void expire(long nowMillis) {
        if (sent.isEmpty() && unsent.isEmpty()) {
            return;
        }
        List<Call> unanswered = Dispatcher.removeAll(
                sent.values(),
                call -> nowMillis >= Math.min(call.deadlineMillis, call.sentMillis + call.patienceMillis()));
        List<Call> late = List.of();
        // A queue of a million is not walked at every tick. Its head is looked at by shed().
        if (++ticksSinceSweep > unsent.size() / SendWindow.MOST) {
            ticksSinceSweep = 0;
            late = Dispatcher.removeAll(unsent, call -> nowMillis >= call.deadlineMillis);
        }
        for (Call call : unanswered) {
            call.inDoubt = true;
            call.detached(true);
        }
        unanswered.forEach(call -> dispatcher.unanswered(call, node));
        late.forEach(dispatcher::dispatch);
    }

    private void requestFlush() {
        if (!flushDue) {
            flushDue = true;
            links.flushSoon(this);
        }
    }

    private void take(Response response, long nowMillis) {
        if (response instanceof Response.Pong pong) {
            pinged = false;
            dispatcher.heardOfView(pong.viewVersion(), node);
            return;
        }
        if (response.id() == 0 && response instanceof Response.Failure farewell) {
            // No request has this id: the node is saying why it closes the connection.
            giveUp(farewell.message());
            return;
        }
        Long id = response.id();
        Call call = sent.remove(id);
        if (call == null) {
            call = tails.get(id);
        } else {
            window.answered(call, response, nowMillis);
        }
        // With neither, it answers an attempt that was given up, and the one that replaced it will be answered too.
        if (call != null) {
            dispatcher.answered(call, response, this);
        }
    }

    /** One socket's life. What it reports after the link has moved on is ignored. */
    private final class Connection implements Transport.Inbound {
        final Transport.Channel channel = links.open(node, this);

        @Override
        public void greeted(Hello.Reply reply) {
            if (!isCurrent()) {
                return;
            }
            if (reply.denied()) {
                Dispatcher.removeAll(unsent, call -> true)
                        .forEach(call -> call.fail(ErrorCode.DENIED, reply.refusal()));
                dispatcher.denied(reply.refusal());
            }
            if (!reply.accepted()) {
                giveUp(reply.refusal());
                return;
            }
            if (down) {
                dispatcher.nodeReturning();
            }
            open = true;
            down = false;
            silentTicks = 0;
            probeGapTicks = 0;
            requestFlush();
            dispatcher.unpark();
        }

        @Override
        public void received(List<Response> responses) {
            progressed();
            long now = dispatcher.nowMillis();
            for (int i = 0; i < responses.size() && isCurrent(); i++) {
                take(responses.get(i), now);
            }
            flushIfWaiting();
        }

        @Override
        public void progressed() {
            if (isCurrent() && open) {
                silentTicks = 0;
            }
        }

        @Override
        public void broke(String reason) {
            if (isCurrent()) {
                if (open) {
                    dispatcher.counters().count(Counters.Of.BROKEN_CONNECTIONS);
                }
                giveUp(reason);
            }
        }

        private boolean isCurrent() {
            return equals(connection);
        }
    }
}
