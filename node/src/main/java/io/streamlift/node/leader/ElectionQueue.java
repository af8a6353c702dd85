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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds the elections that clients cause on one shard. After a failover thousands of streams want one at once. Begun
 * together, they would all finish late or time out, and would hold up the streams that have a leader.
 *
 * <p>Streams beyond the bound wait in order, those with an append ahead of those with only reads and tails. The bound
 * decides when an election begins, and never its outcome. See journal/bugs/eager-callers-stall-a-failover.md.
 */
public final class ElectionQueue {
    /** On a busy loop an election takes 0.1 s, so 512 held a failover up. See journal/failover-at-the-peak.md. */
    private static final int MAX_ELECTIONS = 4_096;

    /** Reads and tails leave the rest of the room to appends. */
    private static final int MAX_ELECTIONS_FOR_READERS = 256;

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
    private final SequencedMap<StreamName, List<Call>> writers = new LinkedHashMap<>();
    private final SequencedMap<StreamName, List<Call>> readers = new LinkedHashMap<>();
    private int waitingCalls;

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
        int most = admitting || isWriter(call) ? MAX_ELECTIONS : MAX_ELECTIONS_FOR_READERS;
        if (waitingCalls == 0 && running.size() >= most) {
            forgetEnded();
        }
        if (running.size() >= most) {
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
        return waitingCalls > 0 && (writers.containsKey(stream) || readers.containsKey(stream));
    }

    public int waitingCalls() {
        return waitingCalls;
    }

    public void tick() {
        forgetEnded();
        refuseOverdue(writers);
        refuseOverdue(readers);
        admit();
    }

    /** Forgets the waiting calls, so that a shard that has stopped begins no election. Their connections are closing. */
    public void close() {
        writers.clear();
        readers.clear();
        waitingCalls = 0;
    }

    private void enqueue(Call call) {
        if (waitingCalls == MAX_WAITING_CALLS) {
            refuse(call);
            return;
        }
        StreamName stream = call.request().stream();
        if (isWriter(call) && readers.containsKey(stream)) {
            writers.put(stream, readers.remove(stream));
        }
        (isWriter(call) || writers.containsKey(stream) ? writers : readers)
                .computeIfAbsent(stream, _ -> new ArrayList<>(1))
                .add(call);
        waitingCalls++;
        shard.stats.count(Stat.ELECTION_WAITS);
        if (isWriter(call)) {
            // Frees its room in the client's window, for appends to streams that have a leader.
            call.defer(false);
        }
    }

    private void admit() {
        if (waitingCalls > 0) {
            forgetEnded();
            admitting = true;
            admit(writers, MAX_ELECTIONS);
            admit(readers, MAX_ELECTIONS_FOR_READERS);
            admitting = false;
        }
    }

    private void admit(SequencedMap<StreamName, List<Call>> queue, int most) {
        while (!queue.isEmpty() && running.size() < most) {
            List<Call> calls = queue.pollFirstEntry().getValue();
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

    private void refuseOverdue(SequencedMap<StreamName, List<Call>> queue) {
        long now = shard.nowMillis();
        queue.values().removeIf(calls -> {
            calls.removeIf(call -> refuseIfOverdue(call, now));
            return calls.isEmpty();
        });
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
