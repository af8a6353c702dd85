package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.call.Subscription;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Bounds the elections that clients cause on one shard. After a failover thousands of streams want one at once. Begun
 * together, they would all finish with the last, and would hold up the streams that have a leader. So a few begin in each turn.
 *
 * <p>The others wait, those with an append ahead of those with only reads and tails. The queue decides when an election
 * begins, and never its outcome. See journal/bugs/eager-callers-stall-a-failover.md and journal/where-a-failover-goes.md.
 */
public final class ElectionQueue {
    /** On a busy loop an election takes 0.1 s, so 512 held a failover up. See journal/failover-at-the-peak.md. */
    private static final int MAX_ELECTIONS = 4_096;

    /** Reads and tails leave the rest of the room to appends. */
    private static final int MAX_ELECTIONS_FOR_READERS = 256;

    /** A takeover passes through the loop six times, so each must be short. These take about two milliseconds in all. */
    private static final int LEAST_STARTS_PER_TURN = 32;

    /** More begin where turns are long for other reasons, so that elections get about half of a busy loop. */
    private static final int STARTS_PER_MILLI = 8;

    private static final int MOST_STARTS_PER_TURN = 512;

    /** An election takes up room for no longer than this, so that streams which cannot elect do not block those that can. */
    private static final long ROOM_MILLIS = 500;

    /** A call that has waited longer would run out of time during its election. */
    private static final long MAX_WAIT_MILLIS = 1_000;

    private static final int MAX_WAITING_CALLS = 4 * Response.Window.MOST;

    private record Running(Leader candidate, long beganMillis) {}

    private final LeaderContext shard;
    private final Leaders leaders;
    private final Consumer<Call> route;
    private final ArrayDeque<Running> running = new ArrayDeque<>();
    private final WaitingStreams writers = new WaitingStreams();
    private final WaitingStreams readers = new WaitingStreams();
    private int waitingCalls;
    private int startsLeft = LEAST_STARTS_PER_TURN;
    private long admittedMillis;

    /** Set while a stream has its turn. Its first call may be a read, though an append behind that has earned the turn. */
    private boolean admitting;

    /** {@code route} takes a call afresh when its turn has come, since its stream may have found a leader meanwhile. */
    public ElectionQueue(Leaders leaders, Consumer<Call> route) {
        this.shard = leaders.shard;
        this.leaders = leaders;
        this.route = route;
        shard.turn.atEveryEnd(this::admit);
    }

    /** Stands for election on behalf of the call, now or in its turn. */
    public void volunteer(Replica replica, Call call) {
        if (!admitting && !takeRoom(isWriter(call) ? MAX_ELECTIONS : MAX_ELECTIONS_FOR_READERS)) {
            enqueue(call);
            return;
        }
        leaders.volunteer(replica, call);
        Leader candidate = Leaders.of(replica);
        if (candidate != null) {
            running.add(new Running(candidate, shard.nowMillis()));
        }
    }

    /** Has the call wait behind the others for its stream if there are any, and says whether it did. */
    public boolean joinsEarlierCalls(Call call) {
        boolean joins = hasCallsFor(call.request().stream());
        if (joins) {
            enqueue(call);
        }
        return joins;
    }

    public boolean hasCallsFor(StreamName stream) {
        return waitingCalls > 0 && (writers.contains(stream) || readers.contains(stream));
    }

    public int waitingCalls() {
        return waitingCalls;
    }

    public void tick() {
        forgetEnded();
        long now = shard.nowMillis();
        writers.removeIf(call -> refuseIfOverdue(call, now));
        readers.removeIf(call -> refuseIfOverdue(call, now));
        admit();
    }

    /** Forgets the waiting calls, so that a shard that has stopped begins no election. Their connections are closing. */
    public void close() {
        writers.clear();
        readers.clear();
        waitingCalls = 0;
    }

    private boolean takeRoom(int most) {
        if (waitingCalls == 0 && running.size() >= most) {
            forgetEnded();
        }
        boolean hasRoom = running.size() < most && startsLeft > 0 && writers.isEmpty();
        startsLeft -= hasRoom ? 1 : 0;
        shard.turn.open();
        return hasRoom;
    }

    private void enqueue(Call call) {
        if (waitingCalls == MAX_WAITING_CALLS) {
            refuse(call);
            return;
        }
        StreamName stream = call.request().stream();
        if (isWriter(call)) {
            readers.remove(stream).forEach(writers::add);
        }
        (isWriter(call) || writers.contains(stream) ? writers : readers).add(call);
        admittedMillis = waitingCalls == 0 ? shard.nowMillis() : admittedMillis;
        waitingCalls++;
        shard.stats.count(Stat.ELECTION_WAITS);
        if (isWriter(call)) {
            // Frees its room in the client's window, for appends to streams that have a leader.
            call.defer(false);
        }
    }

    /** Follows each turn of the loop. */
    private void admit() {
        if (waitingCalls == 0) {
            startsLeft = LEAST_STARTS_PER_TURN;
            return;
        }
        long now = shard.nowMillis();
        startsLeft = Math.clamp((now - admittedMillis) * STARTS_PER_MILLI, LEAST_STARTS_PER_TURN, MOST_STARTS_PER_TURN);
        admittedMillis = now;
        if (running.size() >= (readers.isEmpty() ? MAX_ELECTIONS : MAX_ELECTIONS_FOR_READERS)) {
            forgetEnded();
        }
        admitting = true;
        admit(writers, MAX_ELECTIONS);
        admit(readers, MAX_ELECTIONS_FOR_READERS);
        admitting = false;
        if (startsLeft == 0) {
            shard.turn.open();
        }
    }

    private void admit(WaitingStreams queue, int most) {
        for (; !queue.isEmpty() && running.size() < most && startsLeft > 0; startsLeft--) {
            List<Call> calls = queue.removeNext();
            waitingCalls -= calls.size();
            for (Call call : calls) {
                if (call instanceof Subscription tail && tail.isEnded()) {
                    tail.discard();
                } else {
                    route.accept(call);
                }
            }
        }
    }

    private boolean refuseIfOverdue(Call call, long nowMillis) {
        boolean overdue = call.ageMillis(nowMillis) > MAX_WAIT_MILLIS;
        if (overdue) {
            waitingCalls--;
            refuse(call);
        }
        return overdue;
    }

    private void forgetEnded() {
        long now = shard.nowMillis();
        running.removeIf(election -> election.candidate().isElected()
                || election.candidate().isOver()
                || now - election.beganMillis() >= ROOM_MILLIS);
    }

    private void refuse(Call call) {
        shard.stats.count(Stat.REQUESTS_OVERLOADED);
        call.fail(ErrorCode.REFUSED, "too many streams are waiting for this node to take them over");
    }

    private static boolean isWriter(Call call) {
        return call.request() instanceof Request.Append
                || (call.request() instanceof Request.Retain retain && !retain.isRead());
    }
}
