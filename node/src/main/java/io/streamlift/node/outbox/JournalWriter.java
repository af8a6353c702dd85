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
import java.util.ArrayDeque;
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

    /** Enough for the batches that a full loop has in flight. */
    private static final int MAX_SPARE_BYTES = 2 << 20;

    private static final int MAX_SPARE_BATCHES = 32;

    private static final class Batch {
        final WireWriter bytes = new WireWriter();
        final List<Runnable> waiters = new ArrayList<>();
        long submittedNanos;
    }

    private final Host host;
    private final ShardStorage storage;
    private final LocalWatermark localWatermark;
    private final Turn turn;
    private final Stats stats;
    private final List<Batch> flushing = new ArrayList<>();

    /** Storage reads a batch where it lies until it is durable. It is then used again, the latest first. */
    private final ArrayDeque<Batch> spare = new ArrayDeque<>();

    private int spareBytes;
    private Batch open = new Batch();
    private boolean endsWithMark;
    private long durableBatches;
    private long durablePosition;
    private long flushingBytes;
    private long worstWaitNanos;
    private long lastWaitNanos;
    private long flushedNanos;
    private long lastFlushNanos;
    private long earlierFlushNanos;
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
        if (open.bytes.size() > MAX_BATCH_BYTES && !endsWithMark && !(change instanceof Change.Create)) {
            submit();
        }
        endsWithMark = change instanceof Change.Date;
        int before = open.bytes.size();
        change.record(stream, version, open.bytes);
        turn.open();
        return open.bytes.size() - before;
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
        afterDurable(open.bytes.size() > 0 ? openBatch() : openBatch() - 1, task);
    }

    public void submit() {
        if (open.bytes.size() == 0) {
            return;
        }
        Batch batch = open;
        batch.submittedNanos = host.nanoTime();
        flushingBytes += batch.bytes.size();
        flushing.add(batch);
        open = takeSpare();
        stats.count(Stat.JOURNAL_BATCHES);
        stats.add(Stat.JOURNAL_BYTES, batch.bytes.size());
        storage.journal(batch.bytes.view(), this::flushed);
    }

    private Batch takeSpare() {
        Batch batch = spare.poll();
        spareBytes -= batch == null ? 0 : batch.bytes.array().length;
        return batch == null ? new Batch() : batch;
    }

    private void keepIfItFits(Batch batch) {
        if (spareBytes + batch.bytes.array().length <= MAX_SPARE_BYTES && spare.size() < MAX_SPARE_BATCHES) {
            spareBytes += batch.bytes.array().length;
            batch.bytes.clear();
            batch.waiters.clear();
            spare.push(batch);
        }
    }

    private void flushed(long position) {
        localWatermark.advance(position);
        Batch batch = flushing.removeFirst();
        durableBatches++;
        durablePosition = position;
        flushingBytes -= batch.bytes.size();
        long waitNanos = host.nanoTime() - batch.submittedNanos;
        notePace(batch.submittedNanos + waitNanos, waitNanos);
        worstWaitNanos = Math.max(worstWaitNanos, waitNanos);
        lastWaitNanos = waitNanos;
        stats.flushed(batch.submittedNanos, batch.submittedNanos + waitNanos);
        batch.waiters.forEach(Runnable::run);
        keepIfItFits(batch);
    }

    /**
     * Batches that end together have shared one flush. One stall does not raise the usual time, and one batch that joined a flush
     * half way does not lower it.
     */
    private void notePace(long nowNanos, long waitNanos) {
        long flushNanos = Math.min(waitNanos, nowNanos - flushedNanos);
        flushedNanos = nowNanos;
        if (flushNanos >= waitNanos / 8) {
            usualFlushNanos = Math.clamp(
                    earlierFlushNanos, Math.min(flushNanos, lastFlushNanos), Math.max(flushNanos, lastFlushNanos));
            earlierFlushNanos = lastFlushNanos;
            lastFlushNanos = flushNanos;
        }
    }

    /** A position of the node's journal that covers all that this shard knows to be durable. */
    public long durablePosition() {
        return durablePosition;
    }

    public long backlogBytes() {
        return flushingBytes + open.bytes.size();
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

    /** The median of the last three flushes. */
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
