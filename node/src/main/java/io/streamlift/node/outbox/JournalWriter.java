package io.streamlift.node.outbox;

import io.streamlift.node.host.Host;
import io.streamlift.node.host.LocalWatermark;
import io.streamlift.node.log.Change;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;

/** Gathers a turn's changes into one batch for the disk, and runs what waits for them once they are durable. */
public final class JournalWriter {
    /** A flush that takes this long means a stalled disk, and the node stops claiming to be alive. */
    private static final long STALL_NANOS = 1_000_000_000;

    /**
     * A disk whose every flush is slow gets the time of this many. Otherwise no stream could be led while most disks are like it. A
     * batch that must wait for a new segment takes several.
     */
    private static final int STALL_FLUSHES = 10;

    private static final int MAX_BATCH_BYTES = 4 << 20;

    private static final class Batch {
        final List<Runnable> waiters = new ArrayList<>();
        long submittedNanos;
        int sizeBytes;
    }

    private final Host host;
    private final ShardStorage storage;
    private final LocalWatermark localWatermark;
    private final Turn turn;
    private final Stats stats;
    private final WireWriter buffer = new WireWriter(1 << 12);
    private final List<Batch> flushing = new ArrayList<>();
    private Batch open = new Batch();
    private boolean endsWithMark;
    private long durableBatches;
    private long durablePosition;
    private long flushingBytes;
    private long worstWaitNanos;
    private long lastWaitNanos;
    private long flushedNanos;
    private long lastFlushNanos;
    private long usualFlushNanos;

    public JournalWriter(
            Host host, ShardStorage storage, LocalWatermark localWatermark, Turn turn, Stats stats, long position) {
        this.localWatermark = localWatermark;
        this.host = host;
        this.storage = storage;
        this.turn = turn;
        this.stats = stats;
        this.durablePosition = position;
        this.flushedNanos = host.nanoTime();
    }

    /** Applies the change to the state and adds it to the open batch. Returns the bytes that it takes there. */
    public int record(ReplicaState state, Change change) {
        state.apply(change);
        return record(state.stream(), state.version(), change);
    }

    /** The same for a change that its caller applies, and that gives the replica that version. */
    public int record(StreamName stream, long version, Change change) {
        // A crash must not part a write from the mark before it, nor from the creation after it.
        if (buffer.size() > MAX_BATCH_BYTES && !endsWithMark && !(change instanceof Change.Create)) {
            submit();
        }
        endsWithMark = change instanceof Change.Date;
        int before = buffer.size();
        change.record(stream, version, buffer);
        turn.open();
        return buffer.size() - before;
    }

    /** The number of the batch that is being gathered. */
    public long openBatch() {
        return durableBatches + flushing.size();
    }

    public boolean isDurable(long batch) {
        return batch < durableBatches;
    }

    /** Runs the task once that batch is durable: now, if it already is. */
    public void afterDurable(long batch, Runnable task) {
        if (isDurable(batch)) {
            task.run();
        } else {
            (batch == openBatch() ? open : flushing.get((int) (batch - durableBatches))).waiters.add(task);
        }
    }

    /** Runs the task once everything recorded so far is durable. */
    public void afterAllDurable(Runnable task) {
        afterDurable(buffer.size() > 0 ? openBatch() : openBatch() - 1, task);
    }

    public void submit() {
        if (buffer.size() == 0) {
            return;
        }
        open.submittedNanos = host.nanoTime();
        open.sizeBytes = buffer.size();
        flushingBytes += buffer.size();
        flushing.add(open);
        open = new Batch();
        stats.count(Stat.JOURNAL_BATCHES);
        stats.add(Stat.JOURNAL_BYTES, buffer.size());
        storage.journal(buffer.toByteArray(), this::flushed);
        buffer.clear();
    }

    private void flushed(long position) {
        localWatermark.advance(position);
        Batch batch = flushing.removeFirst();
        durableBatches++;
        durablePosition = position;
        flushingBytes -= batch.sizeBytes;
        long waitNanos = host.nanoTime() - batch.submittedNanos;
        notePace(batch.submittedNanos + waitNanos, waitNanos);
        worstWaitNanos = Math.max(worstWaitNanos, waitNanos);
        lastWaitNanos = waitNanos;
        stats.flushed(batch.submittedNanos, batch.submittedNanos + waitNanos);
        batch.waiters.forEach(Runnable::run);
    }

    /** Batches that end together have shared one flush. It takes two slow flushes in a row to raise the limit, so one stall does not. */
    private void notePace(long nowNanos, long waitNanos) {
        long flushNanos = Math.min(waitNanos, nowNanos - flushedNanos);
        flushedNanos = nowNanos;
        if (flushNanos >= waitNanos / 8) {
            usualFlushNanos = Math.min(flushNanos, lastFlushNanos);
            lastFlushNanos = flushNanos;
        }
    }

    /** A position of the node's journal that covers all that this shard knows to be durable. */
    public long durablePosition() {
        return durablePosition;
    }

    public long backlogBytes() {
        return flushingBytes + buffer.size();
    }

    /** A batch also waits for the flushes ahead of it, and a disk that goes on completing those is only slow. */
    public boolean isStalled() {
        long stallNanos =
                Math.clamp(STALL_FLUSHES * usualFlushNanos, STALL_NANOS, Limits.MAX_DEADLINE_MILLIS * 1_000_000);
        return waitNanos() > stallNanos && host.nanoTime() - flushedNanos > stallNanos;
    }

    /** The longest that a batch has waited for the disk since this was last asked, or is waiting now. */
    public long takeWorstWaitNanos() {
        long worst = Math.max(worstWaitNanos, waitNanos());
        worstWaitNanos = 0;
        return worst;
    }

    /** The shorter of the last two flushes. */
    public int usualFlushMillis() {
        return (int) Math.min(Limits.MAX_DEADLINE_MILLIS, usualFlushNanos / 1_000_000);
    }

    /** How long the last batch that was flushed had waited for the disk. */
    public long lastWaitMillis() {
        return lastWaitNanos / 1_000_000;
    }

    /** How long the oldest batch that is not yet durable has waited for the disk. */
    public long waitNanos() {
        return flushing.isEmpty() ? 0 : host.nanoTime() - flushing.getFirst().submittedNanos;
    }
}
