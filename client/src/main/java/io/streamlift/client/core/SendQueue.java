package io.streamlift.client.core;

import io.streamlift.protocol.client.Response;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * One class of the calls for one node, in order, and the part of the node's window that they may fill. Each class has room
 * of its own, so a backlog of one never holds up another.
 */
final class SendQueue {
    enum Kind {
        /** Calls that have not had to wait before, other than reads. */
        NEW(1_000),
        /** New reads. They get an eighth of the window, which shrinks while the node is busy, so they yield to appends. */
        READ(1_000),
        /** The new calls and reads that {@link Crowds} has set apart. */
        CROWD(1_000),
        READ_CROWD(1_000),
        /** {@link Searches} bounds these, and once sent they only wait for the registry. */
        SEARCH(50),
        /** Calls that have waited out an outage or a refusal. A quarter of the window is their retry budget. */
        RETRY(1_000),
        /** See {@link Tail#isUrgent}. The busiest go first, since a node that stops or drains sends all its tails away. */
        URGENT_TAIL(1_000),
        /** Other tails that have been open. They may be owed events, which no new one is. */
        RESUMED_TAIL(1_000),
        NEW_TAIL(1_000),
        TAIL_SEARCH(50);

        /** An attempt takes up room for no longer than this, so that stuck streams do not hold up the node's others. */
        private final int ticksOfRoom;

        Kind(long millisOfRoom) {
            this.ticksOfRoom = Dispatcher.ticks(millisOfRoom);
        }

        static Kind of(Call call) {
            boolean searching = call instanceof StreamCall about && about.searchingUnder != null;
            if (call instanceof Tail tail) {
                if (searching) {
                    return TAIL_SEARCH;
                }
                return tail.isUrgent() ? URGENT_TAIL : tail.hasBeenOpen() ? RESUMED_TAIL : NEW_TAIL;
            }
            if (searching || call.hasWaited) {
                return searching ? SEARCH : RETRY;
            }
            return call.isRead() ? READ : NEW;
        }

        boolean isNew() {
            return this == NEW || this == READ;
        }

        private int roomIn(Response.Window window, boolean overloaded) {
            return switch (this) {
                case NEW, CROWD, SEARCH -> window.requests();
                case READ, READ_CROWD -> window.requests() / 8;
                // Under overload only those that cannot be refused are left, and new calls must not starve them.
                case RETRY -> overloaded ? window.requests() : window.requests() / 4;
                case URGENT_TAIL, RESUMED_TAIL, NEW_TAIL, TAIL_SEARCH -> window.subscriptions();
            };
        }
    }

    /** How many calls a tick may look through. */
    private static final int CALLS_PER_SWEEP = 8_192;

    final Queue<Call> waiting;
    final Kind kind;
    private final int[] takenByTick;
    private int taken;
    private int refusedThisTick;
    private long tick;

    SendQueue(Kind kind) {
        this.kind = kind;
        this.waiting = switch (kind) {
            case RETRY -> new Backlog<>();
            case URGENT_TAIL ->
                new PriorityQueue<>(Comparator.comparing((Call call) -> (Tail) call, Tail.BUSIEST_FIRST)
                        .thenComparingLong(call -> call.queuedMillis));
            default -> new ArrayDeque<>();
        };
        this.takenByTick = new int[kind.ticksOfRoom];
    }

    boolean maySend(Response.Window window, boolean overloaded) {
        return !waiting.isEmpty() && taken + refusedThisTick < Math.max(1, kind.roomIn(window, overloaded));
    }

    /**
     * Whether so few calls wait that they say nothing of the rate at which they come. A few large appends can hold up that many on a
     * slow disk, so their sizes do not count.
     */
    boolean holdsOnlyAFew(Response.Window window) {
        return waiting.size() <= 2 * Math.min(window.requests(), Response.Window.LEAST);
    }

    void sent(Call call) {
        call.sentFrom = this;
        call.sentTick = tick;
        take(call, call.weight());
    }

    /** A refusal keeps its room until the next tick. It is so quick that nothing else would slow the asking. */
    void answered(Call call, boolean refused) {
        call.sentFrom = null;
        if (tick - call.sentTick < takenByTick.length) {
            take(call, -call.weight());
        }
        refusedThisTick += refused ? call.weight() : 0;
    }

    void tick() {
        int oldest = (int) (++tick % takenByTick.length);
        taken -= takenByTick[oldest];
        takenByTick[oldest] = 0;
        refusedThisTick = 0;
    }

    /** Takes out the waiting calls that match. A queue of a million is not walked at every tick. */
    List<Call> sweep(Predicate<Call> test) {
        boolean due = !waiting.isEmpty() && tick % (1 + waiting.size() / CALLS_PER_SWEEP) == 0;
        return due ? Dispatcher.removeAll(waiting, test) : List.of();
    }

    /** The connection has gone, and its attempts with it. */
    void forgetAttempts() {
        Arrays.fill(takenByTick, 0);
        taken = 0;
    }

    private void take(Call call, int room) {
        takenByTick[(int) (call.sentTick % takenByTick.length)] += room;
        taken += room;
    }
}
