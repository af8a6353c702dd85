package io.streamlift.feed.core;

import io.streamlift.protocol.client.Response;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part in one partition: the group's lease of it, and a reader while the worker holds that. A reader stops when the lease is
 * lost or may have expired, or as its {@link Tenure} decides if it is asked for. The share then waits until the application has finished the items that it began, and only
 * afterwards hands the lease over, frees it, or reads on.
 */
final class Share implements Lease.Holder {
    private final WorkerContext worker;
    private final GroupWorker.Group group;
    private final long incarnation;
    private final int index;
    private final BooleanSupplier isWorkerAtWork;
    final Lease lease;

    private @Nullable PartitionReader reader;

    /** Whether the lease has been held ever since the reader began, so that no other worker can have got further. */
    private boolean isReaderCurrent;

    /** What a reader is to begin from. It was checked when the lease was acquired, or is the last reader's own. */
    private byte[] progress = new byte[0];

    /** How much memory a reader needs for that. */
    private long neededBytes;

    /** How much of the two checkpoints is counted here. A reader counts its own. */
    private int countedBytes;

    private boolean ownerHandsOver;
    private @Nullable Runnable afterClosing;

    Share(
            WorkerContext worker,
            GroupWorker.Group group,
            long incarnation,
            long self,
            int index,
            BooleanSupplier isWorkerAtWork) {
        this.worker = worker;
        this.group = group;
        this.incarnation = incarnation;
        this.index = index;
        this.isWorkerAtWork = isWorkerAtWork;
        lease = new Lease(worker.driver(), worker.feed().groupLease(group.name(), index), self, this);
    }

    void tick(boolean mayTake) {
        lease.tick();
        if (reader != null) {
            reader.heed(lease);
        }
        if (reader != null && reader.isOver()) {
            endReader(reader);
        }
        countCheckpoints();
        if (reader != null) {
            reader.tick();
            if (index == 0) {
                reader.noteVouches(worker.vouches().count());
            }
        } else if (lease.isAskedFor()) {
            lease.handOver();
        } else if (lease.isHeld()) {
            beginIfSafe();
        } else if (mayTake && lease.isFree() && lease.mayWrite()) {
            GroupCheckpoint last = GroupCheckpoint.decodeChecked(lease.lastCheckpoint());
            lease.take(last.markedAs(incarnation).encode());
        }
    }

    /** A worker of 0.4.0 would ignore a request. */
    void takeFromOwner() {
        if (ownerHandsOver) {
            lease.ask();
        } else {
            lease.steal();
        }
    }

    boolean isAtWork() {
        return reader != null && !reader.isIdle();
    }

    boolean hasHandled(long end, long storedMillis) {
        return reader != null && isReaderCurrent && reader.hasHandled(end, storedMillis);
    }

    void forgetFinished() {
        if (reader != null) {
            reader.forgetFinished();
        }
    }

    /** The owner calls {@link #tick} no more. */
    void close(Runnable done) {
        afterClosing = done;
        if (reader != null) {
            reader.stop();
        }
        releaseIfOver();
    }

    /** A share that is closing waits for the application no longer. */
    void release() {
        Runnable done = afterClosing;
        afterClosing = null;
        if (done != null) {
            lease.release(done);
        }
    }

    /** Stops at once and saves nothing. The lease is left to expire. */
    void abandon() {
        afterClosing = null;
        lease.abandon();
        if (reader != null) {
            reader.stop();
        }
    }

    private void releaseIfOver() {
        if (reader == null || reader.isOver()) {
            release();
        }
    }

    /** The worker's other partitions make room as they go on. If none has anything to do, it overdraws. */
    private void beginIfSafe() {
        Driver driver = worker.driver();
        if (driver.nowMillis() < lease.safeUntilMillis()
                && (neededBytes == 0 || worker.memory().hasRoomFor(neededBytes) || !isWorkerAtWork.getAsBoolean())) {
            Tenure tenure = new Tenure(driver, worker.handler(), lease.safeUntilMillis(), this::releaseIfOver);
            GroupCheckpoint from = GroupCheckpoint.decodeChecked(progress);
            reader = new PartitionReader(worker, index, incarnation, from, tenure);
            isReaderCurrent = true;
            progress = new byte[0];
        }
    }

    private void endReader(PartitionReader ended) {
        if (isReaderCurrent) {
            goOnFrom(ended.checkpoint());
        }
        ended.close();
        reader = null;
        isReaderCurrent = false;
    }

    private void goOnFrom(GroupCheckpoint checkpoint) {
        progress = checkpoint.markedAs(incarnation).encode();
        neededBytes = checkpoint.heapBytes();
    }

    private void countCheckpoints() {
        int bytes = isReaderCurrent ? 0 : lease.lastCheckpoint().length + progress.length;
        worker.memory().add(bytes - countedBytes);
        countedBytes = bytes;
    }

    @Override
    public boolean accepts(StreamEnd seen) {
        LeaseSummary summary = LeaseSummary.of(seen, worker.feed(), group.name());
        Response.Failure problem = summary.problemFor(group, incarnation);
        if (problem != null) {
            failed(problem);
        }
        ownerHandsOver = summary.incarnation() != GroupCheckpoint.UNMARKED;
        return problem == null;
    }

    @Override
    public void acquired(byte[] checkpoint) {
        goOnFrom(GroupCheckpoint.decodeChecked(checkpoint));
    }

    @Override
    public byte[] checkpoint() {
        return reader != null && isReaderCurrent ? reader.checkpoint().encode() : progress;
    }

    @Override
    public void lost() {
        progress = new byte[0];
        isReaderCurrent = false;
        if (reader != null) {
            reader.stop();
        }
    }

    @Override
    public void failed(Response.Failure failure) {
        worker.handler().failed(failure);
    }
}
