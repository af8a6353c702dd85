package io.streamlift.node.call;

import io.streamlift.node.host.ClientLink;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.memory.Claim;
import io.streamlift.node.memory.ShardMemory;
import io.streamlift.node.outbox.Replies;
import io.streamlift.node.pacing.LoadMonitor;
import io.streamlift.node.pacing.NodeLoad;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds a shard's unanswered requests: by their memory, and by how long they would take. A request that waits until
 * it times out has cost its full share of work for nothing, and under overload all of them would.
 */
public final class AdmissionControl {
    private static final int CALL_OVERHEAD_BYTES = 256;

    /** What a read is charged for the page it has yet to fetch. */
    private static final int READ_BYTES = 8 << 10;

    /** What a subscription is charged, for itself and for the replica that it may be keeping in memory. */
    private static final int SUBSCRIPTION_BYTES = 1 << 10;

    private static final int MIN_SUBSCRIPTIONS = 1024;

    /** Reads beyond these are refused before other requests are, when the node is short of memory. */
    private static final int MIN_OPEN_READS = 64;

    /** As many calls may be open as were lately admitted in this long, which by Little's law is the longest wait. */
    private static final double WAIT_MILLIS = 300;

    private static final double MEMORY_MILLIS = 500;

    /** However quiet it has been, a burst of this many is admitted. A hot stream brings one when it fails over. */
    private static final int MIN_OPEN_CALLS = Response.Window.MOST;

    /** A caller with no more than this part of the open calls that are allowed is modest. */
    private static final double MODEST_SHARE = 1.0 / 16;

    /** Modest callers may go so far beyond the bounds on calls, so that one caller's flood is refused and theirs are not. */
    private static final double ROOM_FOR_THE_MODEST = 1.25;

    /** A failover adds about a second to a request, and a node must have room for that within the two that P4 allows. */
    private static final long SLOW_MILLIS = 250;

    private static final double TOLERATED_SLOW_SHARE = 0.01;

    final Stats stats;
    final Turn turn;
    final NodeLoad load;
    final Subscribers subscribers = new Subscribers();

    /** See {@link Call#keepDeadline}. */
    final List<Call> unattended = new ArrayList<>();

    /** See {@link Call#setAside}. */
    int callsSetAside;

    /** By identity, for as long as it has a connection. */
    private final Map<Object, Account> accounts = new HashMap<>();

    private final Replies replies;
    private final ShardMemory.Meter requestMeter;
    private final ShardMemory.Meter subscriptionMeter;
    private final long limitBytes;
    private final SlowCalls slowCalls;
    private final KeepingUp keepingUp;
    private long heldBytes;
    private int subscriptions;
    private int openCalls;
    private int openReads;
    private int openAppends;
    private int mostOpenAppends;
    private int unopenedSubscriptions;
    private long readBytes;
    private double latelyAdmitted;
    private int mostActiveCalls;
    private int busiestConnection;
    private boolean busiestIsTaken;
    private boolean refused;
    private int promptRequests;
    private int lateRequests;
    private long mostUnreadNanos;
    private int connections;
    private int writers;

    /** What all the connections of one token, or of one address, have open. */
    static final class Account {
        private int connections;
        private int openCalls;
    }

    public AdmissionControl(
            Replies replies, NodeLoad load, Turn turn, Stats stats, ShardMemory memory, long limitBytes) {
        this.requestMeter = memory.meterTransient(() -> heldBytes);
        this.subscriptionMeter = memory.meterResident(() -> (long) subscriptions * CALL_OVERHEAD_BYTES);
        this.load = load;
        this.replies = replies;
        this.turn = turn;
        this.stats = stats;
        this.limitBytes = limitBytes;

        this.slowCalls = new SlowCalls(SLOW_MILLIS, TOLERATED_SLOW_SHARE, turn.nowNanos());
        this.keepingUp = new KeepingUp(turn.nowNanos());
    }

    public Caller caller(ClientLink link) {
        Account account = accounts.computeIfAbsent(link.identity(), _ -> new Account());
        account.connections++;
        return new Caller(replies.to(link), link.identity(), account, this);
    }

    void closed(Caller caller) {
        if (--caller.account.connections == 0) {
            accounts.remove(caller.identity, caller.account);
        }
    }

    public Call accept(Caller caller, Request.Routed request) {
        int bytes = CALL_OVERHEAD_BYTES
                + switch (request) {
                    case Request.Append append -> append.events().sizeBytes();
                    case Request.Read _ -> READ_BYTES;
                    case Request.Retain retain -> retain.metadataBytes();
                    case Request.Subscribe _ -> 0;
                };
        heldBytes += bytes;
        openCalls++;
        caller.account.openCalls++;
        weigh(caller, request, 1);
        if (request.isRead()) {
            openReads++;
            readBytes += bytes;
        }
        slowCalls.arrived();
        keepingUp.overdueCalls.arrived();
        return request instanceof Request.Subscribe subscribe
                ? new Subscription(caller, subscribe, turn.nowNanos(), bytes)
                : new Call(caller, request, turn.nowNanos(), bytes);
    }

    /**
     * Says whether there is room for the call that was just accepted. The largest append always fits alone.
     *
     * @param idleCalls how many of the open calls are in nobody's way, and so count only by their memory
     */
    public boolean admit(Call call, int idleCalls) {
        int activeCalls = openCalls - idleCalls - callsSetAside;
        boolean room = heldBytes <= mostBytes()
                && activeCalls <= mostCallsFor(call)
                && requestMeter.hasRoomFor(Claim.REQUESTS);
        latelyAdmitted += room ? 1 : 0;
        // Subscriptions have a window of their own, so they are no reason to cut that of requests.
        mostActiveCalls = Math.max(mostActiveCalls, Math.min(activeCalls, openCalls - unopenedSubscriptions));
        return room;
    }

    /** Says whether the read that was just accepted leaves half of the room to other calls. It must be {@linkplain #admit admitted} too. */
    public boolean admitRead(Call call) {
        return openReads <= mostCallsFor(call) / 2
                && readBytes <= mostBytes() / 2
                && (openReads <= MIN_OPEN_READS || requestMeter.hasRoomFor(Claim.READS));
    }

    private long mostBytes() {
        return limitBytes + Limits.MAX_APPEND_BYTES + CALL_OVERHEAD_BYTES;
    }

    private double mostCallsFor(Call call) {
        double most = Math.max(MIN_OPEN_CALLS, latelyAdmitted * WAIT_MILLIS / MEMORY_MILLIS);
        return call.caller.account.openCalls <= most * MODEST_SHARE ? most * ROOM_FOR_THE_MODEST : most;
    }

    /** Notes that a request was turned away for want of room, which a smaller window would have prevented. */
    public void refused() {
        refused = true;
    }

    /** Returns what the calls since the last tick say of the load, together with the given delays. */
    public LoadMonitor.Sample tick(long elapsedMillis, long loopMillis, long diskMillis) {
        latelyAdmitted *= StrictMath.exp(-elapsedMillis / MEMORY_MILLIS);
        boolean slow = slowCalls.tick(turn.nowNanos(), openCalls);
        var input = new LoadMonitor.Input(promptRequests, lateRequests, mostUnreadNanos / 1_000_000, connections);
        var sample =
                new LoadMonitor.Sample(elapsedMillis, loopMillis, diskMillis, mostActiveCalls, refused, slow, input);
        keepingUp.tick(turn.nowNanos(), openCalls, busiestConnection(), sample, load);
        promptRequests = 0;
        lateRequests = 0;
        mostUnreadNanos = 0;
        mostActiveCalls = 0;
        refused = false;
        return sample;
    }

    public void timeOutUnattended(long nowMillis) {
        unattended.removeIf(call -> call.isAnswered()
                || (call.ageMillis(nowMillis) >= call.patienceMillis
                        && call.timeOutIfOverdue(nowMillis, StreamRecord.NONE)));
    }

    /** The most room in the window that one connection's appends have taken since this was last asked, or else when one last came or went. */
    public int takeBusiestConnection() {
        busiestIsTaken = true;
        return busiestConnection();
    }

    /** How many connections have an append open. */
    public int writers() {
        return writers;
    }

    private int busiestConnection() {
        return openCalls == 0 ? 0 : busiestConnection;
    }

    /** The most appends that were open at once since this was last asked. */
    public int takeMostOpenAppends() {
        int most = mostOpenAppends;
        mostOpenAppends = openAppends;
        return most;
    }

    /** Whether some connection's appends may have used up its window. */
    public boolean isWindowFull() {
        return load.mayFillWindow(busiestConnection());
    }

    private void weigh(Caller caller, Request.Routed request, int sign) {
        if (request instanceof Request.Subscribe) {
            unopenedSubscriptions += sign;
        } else if (request instanceof Request.Append append) {
            openAppends += sign;
            mostOpenAppends = Math.max(mostOpenAppends, openAppends);
            writers -= Integer.signum(caller.appendWeight);
            caller.appendWeight += sign * Response.Window.weightOf(append.events());
            writers += Integer.signum(caller.appendWeight);
            busiestConnection = Math.max(busiestIsTaken ? 0 : busiestConnection, caller.appendWeight);
            busiestIsTaken = false;
        }
    }

    /** See {@link KeepingUp}. */
    public boolean keepsUp() {
        return keepingUp.isProven();
    }

    public long heldBytes() {
        return heldBytes;
    }

    /** Says whether there is room for the subscription that was just accepted, if need be at another caller's cost. */
    public boolean admitSubscription(Subscription newcomer) {
        long most = Math.max(MIN_SUBSCRIPTIONS, 2 * limitBytes / SUBSCRIPTION_BYTES);
        boolean hasMemory = subscriptions <= MIN_SUBSCRIPTIONS || subscriptionMeter.hasRoomFor(Claim.SUBSCRIPTIONS);
        // One that is ended to make room still counts until it has left every queue.
        return (subscriptions <= most && hasMemory)
                || (subscriptions <= most + most / 8 && subscribers.makeRoomFor(newcomer));
    }

    void countConnections(int change) {
        connections += change;
    }

    void noteUnread(long nanos) {
        mostUnreadNanos = Math.max(mostUnreadNanos, nanos);
        if (nanos > LoadMonitor.Input.LATE_NANOS) {
            lateRequests++;
        } else {
            promptRequests++;
        }
    }

    void countSubscriptions(int change) {
        subscriptions += change;
        stats.set(Stat.SUBSCRIPTIONS, subscriptions);
    }

    void release(Caller caller, Request.Routed request, int bytes, long arrivedNanos) {
        weigh(caller, request, -1);
        if (request.isRead()) {
            openReads--;
            readBytes -= bytes;
        }
        slowCalls.ended(arrivedNanos);
        keepingUp.overdueCalls.ended(arrivedNanos);
        heldBytes -= bytes;
        openCalls--;
        caller.account.openCalls--;
    }
}
