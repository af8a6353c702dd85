package io.streamlift.gateway.access;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Lets one token's large requests run a few at a time, while other tokens use the node too or its bytes are limited. The rest wait here,
 * and not in the queues of the threads and sockets that all tokens share. Small requests never wait. Any thread may use this.
 */
public final class Turns {
    public static final int LARGE_BYTES = 64 << 10;

    /** The room of a token that has the node to itself. */
    static final long ALL_ROOM = Long.MAX_VALUE;

    /** As many reads as one native connection may have open. */
    static final int MAX_WAITING = 1_024;

    /** A request that takes longer is waiting for something else, such as a node that is down, and gives up its room. */
    static final long LONGEST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The latest page counts for this part of the estimates. */
    private static final int PAGES_REMEMBERED = 8;

    private static final long FIRST_EVENT_BYTES = 1 << 10;

    /** However low a limit is, a few reads that wait for a dead node must not hold up the rest. */
    private static final int LEAST_READS_TOGETHER = 6;

    private final Quota quota;
    private final Turn free = new Turn(0, 0);
    private final CompletableFuture<Turn> atOnce = CompletableFuture.completedFuture(free);
    private final Queue<Waiter> waiting = new ArrayDeque<>(0);
    private final SequencedSet<Turn> running = new LinkedHashSet<>(0);

    private volatile long roomBytes = ALL_ROOM;

    // Estimates, so a lost update does no harm. A token's first reads are taken to be large.
    private volatile long pageBytes = 4L * LARGE_BYTES;
    private volatile long eventBytes = FIRST_EVENT_BYTES;

    private long runningBytes;
    private boolean used;
    private boolean closed;

    /** One request's room. Ending it twice does no harm. */
    public final class Turn {
        private final long bytes;

        /** The part of the token's debt that this request does not wait for. */
        private final long chargedBytes;

        private long begunNanos;

        private Turn(long bytes, long chargedBytes) {
            this.bytes = bytes;
            this.chargedBytes = chargedBytes;
        }

        /** Whether it takes no room, and so need not be ended. */
        public boolean isFree() {
            return bytes == 0;
        }

        public void end() {
            if (!isFree()) {
                release(this);
            }
        }
    }

    private record Waiter(Turn turn, long dueNanos, Executor thread, CompletableFuture<Turn> granted) {}

    Turns(Quota quota) {
        this.quota = quota;
    }

    /**
     * For a read of up to so many events. Its size is judged by the token's last pages. It is complete on return if the read need not wait.
     * Otherwise it completes on the thread, or fails with {@link Denial} when it is due.
     */
    public CompletableFuture<Turn> takeForRead(int limit, long dueNanos, Executor thread) {
        return takeForRead(limit, 0, dueNanos, thread);
    }

    /** The same, for a read whose request carried so many bytes. */
    public CompletableFuture<Turn> takeForRead(int limit, long carriedBytes, long dueNanos, Executor thread) {
        long likelyBytes = Math.min(pageBytes, limit * eventBytes);
        return take(Math.max(likelyBytes, roomForTheLimit(limit)), carriedBytes, dueNanos, thread);
    }

    /**
     * Pages are charged afterwards, and earlier ones say little of the next. So under a limit of bytes a read takes so much room that
     * those which run together come to about a second's allowance if all their pages are full, or to a few pages.
     */
    private long roomForTheLimit(int events) {
        long fullBytes = Math.min(Limits.PAGE_BYTES, events * Math.max(eventBytes, FIRST_EVENT_BYTES));
        return quota.limitsBytes() && fullBytes >= LARGE_BYTES
                ? Math.min(roomBytes / LEAST_READS_TOGETHER, (long)
                        (fullBytes * Math.min(1, roomBytes / (double) quota.bytesPerSecond())))
                : 0;
    }

    /** The same, for a body that has been admitted. That is paid for, so it waits only for room, and for no debt. */
    public CompletableFuture<Turn> takeForBody(long bytes, long dueNanos, Executor thread) {
        return take(bytes, Long.MAX_VALUE, dueNanos, thread);
    }

    CompletableFuture<Turn> take(long bytes, long chargedBytes, long dueNanos, Executor thread) {
        return bytes < LARGE_BYTES || roomBytes == ALL_ROOM
                ? atOnce
                : enqueue(new Turn(bytes, chargedBytes), dueNanos, thread);
    }

    /** Charges a page that is being sent to the token. It must come before the end of the read's turn. */
    public void pageSent(int events, long bytes) {
        quota.pageSent(bytes);
        // A page of unusual size moves the estimate only a little, so that a token's small reads stay clear of the
        // queue.
        long lastBytes = pageBytes;
        pageBytes = lastBytes + (bytes - lastBytes) / PAGES_REMEMBERED;
        if (events > 0) {
            long lastEventBytes = eventBytes;
            eventBytes = lastEventBytes + (bytes / events - lastEventBytes) / PAGES_REMEMBERED;
        }
    }

    /** The same, and returns the page's bytes. */
    public long pageSent(List<StoredEvent> events) {
        long bytes = events.stream().mapToLong(stored -> sizeOf(stored.event())).sum();
        pageSent(events.size(), bytes);
        return bytes;
    }

    private static long sizeOf(Event event) {
        return 2L * Long.BYTES + event.type().length() + event.metadata().length + event.data().length;
    }

    /** Must be called about ten times a second. */
    synchronized void tick(long newRoomBytes) {
        roomBytes = newRoomBytes;
        long nowNanos = quota.nowNanos();
        while (!running.isEmpty() && nowNanos - running.getFirst().begunNanos > LONGEST_TURN_NANOS) {
            runningBytes -= running.removeFirst().bytes;
        }
        waiting.removeIf(waiter -> nowNanos - waiter.dueNanos >= 0 && refuse(waiter));
        startWaiting();
    }

    /** Whether any request has taken room, or wanted to, since this was last asked. */
    synchronized boolean takeUsed() {
        boolean was = used;
        used = !running.isEmpty() || !waiting.isEmpty();
        return was;
    }

    /** The token has been revoked, so no tick will come. */
    synchronized void close() {
        closed = true;
        waiting.removeIf(this::refuse);
    }

    private synchronized CompletableFuture<Turn> enqueue(Turn turn, long dueNanos, Executor thread) {
        used = true;
        if (closed || waiting.size() == MAX_WAITING) {
            return CompletableFuture.failedFuture(quota.refuseWaiting());
        }
        if ((waiting.isEmpty() || isInDebt(waiting.element().turn)) && !isInDebt(turn) && start(turn)) {
            return CompletableFuture.completedFuture(turn);
        }
        Waiter waiter = new Waiter(turn, dueNanos, thread, new CompletableFuture<>());
        waiting.add(waiter);
        return waiter.granted;
    }

    private synchronized void release(Turn turn) {
        if (running.remove(turn)) {
            runningBytes -= turn.bytes;
            startWaiting();
        }
    }

    /** In their order, but one that waits for the debt holds up no other. */
    private void startWaiting() {
        for (Iterator<Waiter> each = waiting.iterator(); each.hasNext(); ) {
            Waiter next = each.next();
            if (!isInDebt(next.turn)) {
                if (!start(next.turn)) {
                    return;
                }
                each.remove();
                next.thread.execute(() -> next.granted.complete(next.turn));
            }
        }
    }

    private boolean isInDebt(Turn turn) {
        return quota.waitNanos(turn.chargedBytes) > 0;
    }

    /** A request that is larger than all the room runs alone. */
    private boolean start(Turn turn) {
        if (!running.isEmpty() && runningBytes + turn.bytes > roomBytes) {
            return false;
        }
        turn.begunNanos = quota.nowNanos();
        running.add(turn);
        runningBytes += turn.bytes;
        return true;
    }

    private boolean refuse(Waiter waiter) {
        Denial denial = quota.refuseWaiting();
        waiter.thread.execute(() -> waiter.granted.completeExceptionally(denial));
        return true;
    }
}
