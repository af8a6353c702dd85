package io.streamlift.client;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.client.nio.IoLoop;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Consecutive events, at least one, that a subscription delivers together. */
public final class EventBatch {
    private final long firstPosition;
    private final EventBlock block;
    private final int recoveryEpoch;
    private final Subscription subscription;
    private boolean held;

    EventBatch(long firstPosition, EventBlock block, int recoveryEpoch, Subscription subscription) {
        this.firstPosition = firstPosition;
        this.block = block;
        this.recoveryEpoch = recoveryEpoch;
        this.subscription = subscription;
    }

    public long firstPosition() {
        return firstPosition;
    }

    /** The position at which the next batch will start. */
    public long nextPosition() {
        return firstPosition + block.count();
    }

    /** What to store once all of these events have been handled. */
    public Checkpoint checkpoint() {
        return new Checkpoint(nextPosition(), recoveryEpoch, LastEvent.of(block));
    }

    /** What to store once this one of the batch's events has been handled. */
    public Checkpoint checkpointAfter(StoredEvent event) {
        return Checkpoint.after(event, recoveryEpoch);
    }

    /** Decodes the events, anew each time. */
    public List<StoredEvent> events() {
        return block.toEvents(firstPosition);
    }

    /** The events as they came, for a listener that wants to copy nothing. */
    public EventBlock block() {
        return block;
    }

    /**
     * Keeps this batch counted against the subscription's window until the returned action is run, on any thread.
     * Deliveries stop while the window is full. Call it from {@link SubscriptionListener#onEvents}, at most once.
     */
    public Runnable hold() {
        check(!held && IoLoop.isLoopThread(), "a batch is held once, while it is being delivered");
        held = true;
        AtomicBoolean released = new AtomicBoolean();
        int bytes = block.sizeBytes();
        return () -> {
            if (released.compareAndSet(false, true)) {
                subscription.release(bytes);
            }
        };
    }

    boolean isHeld() {
        return held;
    }
}
