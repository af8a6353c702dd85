package io.streamlift.gateway.sharing;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Quota;
import io.streamlift.gateway.access.QuotaUser;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The tails of one reader, with one bound on the events that wait for it, however many tails it has. Beyond the bound a tail
 * pauses: it gives up its subscription and keeps only its position. Tails open, and go on after a pause, in turn and as the reader makes room.
 * A tail also pauses when the process has no {@link TailMemory} for its events, or its token is over its limit of bytes.
 */
public final class TailReader {
    /** What a tail counts as while it opens. A reader with a bound of 4 MiB thus opens 2,048 at a time. */
    private static final int OPENING_BYTES = 512;

    /** Tails that have not opened by then make way for the next, since their nodes may be down. */
    private static final long ROUND_MILLIS = 500;

    /** A tail that has brought this much makes way for those that wait. */
    private static final int TURN_BYTES = 128 << 10;

    /** Each pause for a token's limit costs a new subscription. */
    private static final long LEAST_PAUSE_MILLIS = 100;

    final StreamliftClient client;
    final SharedSubscription.Terms terms;

    private final SharedTails all;
    private final int maxBacklogBytes;
    private final QuotaUser quota;
    private final TailMemory.Holder memory;
    private final AtomicLong backlogBytes = new AtomicLong();
    private final Set<SharedTail> waiting = new LinkedHashSet<>(0);
    private volatile boolean anyWaiting;

    /** What the tails that were started in this round are likely to bring. */
    private long expectedBytes;

    private int round = 1;
    private boolean roundIsTimed;
    private boolean starting;
    private boolean awaitsMemory;
    private boolean awaitsQuota;
    private boolean stopped;

    TailReader(
            SharedTails all,
            StreamliftClient client,
            SharedSubscription.Terms terms,
            int maxBacklogBytes,
            Object caller,
            Quota quota,
            Runnable evict) {
        this.all = all;
        this.client = client;
        this.terms = terms;
        this.quota = new QuotaUser(quota);
        this.maxBacklogBytes = maxBacklogBytes;
        memory = all.memory.new Holder(caller, all.heldBytes, this::memoryGranted, evict);
    }

    /**
     * Follows a stream, until the tail is closed or its listener is told of an error.
     *
     * @param create whether a stream that does not exist is created, or else waited for
     */
    public SharedTail follow(String stream, TailStart start, boolean create, TailListener listener) {
        SharedTail tail = new SharedTail(this, stream, start, create, listener);
        synchronized (all) {
            pause(tail, 0);
        }
        return tail;
    }

    /** Says that some bytes have left for the reader, so that it has not stalled. Any thread may call it. */
    public void progressed() {
        memory.progressed();
    }

    /** Says that it shares its connection, and gives the {@link System#nanoTime} at which events last left on that. */
    public void sharesConnection(Object connection, LongSupplier progressNanos) {
        memory.connection = connection;
        memory.connectionProgress = progressNanos;
    }

    /** Says that a batch has left for the reader. Any thread may call it. */
    public void taken(SharedBatch batch) {
        memory.release(batch.charge);
        batch.hold.release();
        if (backlogBytes.addAndGet(-batch.backlogBytes()) < lowWaterBytes() && anyWaiting) {
            synchronized (all) {
                startWaiting();
            }
        }
    }

    /** Frees the backlog and starts no more tails. Every reader calls this in the end, before it closes its tails. */
    public void stop() {
        synchronized (all) {
            stopped = true;
        }
        memory.close();
    }

    /** Hands the batch over, unless the reader is too far behind, it is another tail's turn, or there is no memory. */
    boolean offer(SharedTail tail, SharedBatch batch) {
        // Otherwise a few busy tails would keep the backlog above the mark at which others start, for ever.
        boolean turnIsOver = tail.turnBytes >= TURN_BYTES && !waiting.isEmpty();
        if (backlogBytes.get() >= (turnIsOver ? lowWaterBytes() : maxBacklogBytes)) {
            return false;
        }
        if (isOverQuota()) {
            return false;
        }
        if (!memory.hold(batch.charge)) {
            awaitsMemory = true;
            return false;
        }
        backlogBytes.addAndGet(batch.backlogBytes());
        tail.turnBytes += batch.backlogBytes();
        quota.sent(batch.sizeBytes());
        tail.listener.onEvents(batch);
        arrived(tail);
        return true;
    }

    /** Queues a tail that is in no subscription. */
    void pause(SharedTail tail, int missedBytes) {
        uncount(tail);
        tail.turnBytes = 0;
        tail.expectedBytes = Math.max(OPENING_BYTES, missedBytes);
        waiting.add(tail);
        // Before the backlog is read, so that either this call or the next of taken() sees that there is room.
        anyWaiting = true;
        startWaiting();
    }

    /** The tail has brought what was expected of it. */
    void arrived(SharedTail tail) {
        if (uncount(tail)) {
            startWaiting();
        }
    }

    void end(SharedTail tail) {
        synchronized (all) {
            if (tail.shared != null) {
                tail.shared.remove(tail);
            } else {
                waiting.remove(tail);
            }
            arrived(tail);
        }
    }

    private boolean uncount(SharedTail tail) {
        boolean counted = tail.round == round;
        if (counted) {
            expectedBytes -= tail.expectedBytes;
        }
        tail.round = 0;
        return counted;
    }

    private void startWaiting() {
        // A tail that fails at once comes back here.
        if (starting || stopped || awaitsMemory || awaitsQuota) {
            return;
        }
        starting = true;
        while (!waiting.isEmpty() && backlogBytes.get() + expectedBytes < lowWaterBytes()) {
            SharedTail next = waiting.iterator().next();
            waiting.remove(next);
            next.round = round;
            expectedBytes += next.expectedBytes;
            SharedSubscription.open(all, next);
        }
        starting = false;
        anyWaiting = !waiting.isEmpty();
        if (anyWaiting && expectedBytes > 0 && !roundIsTimed) {
            roundIsTimed = true;
            CompletableFuture.delayedExecutor(ROUND_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(this::nextRound);
        }
    }

    /** If so, no tail starts for a while. A limit may be raised meanwhile, so that is never long. */
    private boolean isOverQuota() {
        long pauseMillis = Math.ceilDiv(quota.pauseNanos(), 1_000_000);
        if (pauseMillis > 0 && !awaitsQuota) {
            awaitsQuota = true;
            CompletableFuture.delayedExecutor(
                            Math.clamp(pauseMillis, LEAST_PAUSE_MILLIS, ROUND_MILLIS),
                            TimeUnit.MILLISECONDS,
                            Runnable::run)
                    .execute(this::askQuotaAgain);
        }
        return pauseMillis > 0;
    }

    private void askQuotaAgain() {
        synchronized (all) {
            awaitsQuota = false;
            if (!stopped && !isOverQuota()) {
                startWaiting();
            }
        }
    }

    private void memoryGranted() {
        synchronized (all) {
            awaitsMemory = false;
            startWaiting();
        }
    }

    private void nextRound() {
        synchronized (all) {
            roundIsTimed = false;
            round++;
            expectedBytes = 0;
            startWaiting();
        }
    }

    private long lowWaterBytes() {
        return maxBacklogBytes / 4;
    }
}
