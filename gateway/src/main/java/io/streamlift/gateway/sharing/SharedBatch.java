package io.streamlift.gateway.sharing;

import io.streamlift.client.Checkpoint;
import io.streamlift.client.EventBatch;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;

/** Consecutive events that are given to every tail of a subscription. Any thread may use it. */
public final class SharedBatch {
    /** Roughly what the heap spends on a batch beside its events. */
    private static final int OVERHEAD_BYTES = 384;

    /** Roughly what an encoding adds to each event, beside its stream's name. */
    private static final int ENCODING_BYTES_AN_EVENT = 160;

    private final String stream;
    private final EventBatch batch;
    private final int recoveryEpoch;
    private final IdentityHashMap<Object, byte[]> encodings = new IdentityHashMap<>(1);
    private final TailMemory memory;
    private final long estimatedBytes;
    private long encodedBytes;
    final SharedSubscription.Hold hold;
    final TailMemory.Charge charge;

    SharedBatch(String stream, EventBatch batch, int recoveryEpoch, SharedSubscription.Hold hold, TailMemory memory) {
        this.stream = stream;
        this.batch = batch;
        this.recoveryEpoch = recoveryEpoch;
        this.hold = hold;
        this.memory = memory;
        // The first reader has it encoded, and the slowest then keeps both forms in memory.
        estimatedBytes = OVERHEAD_BYTES
                + sizeBytes() * 7L / 3
                + (long) batch.block().count() * (ENCODING_BYTES_AN_EVENT + stream.length());
        charge = new TailMemory.Charge(estimatedBytes);
    }

    public String stream() {
        return stream;
    }

    public List<StoredEvent> events() {
        return batch.events();
    }

    public long nextPosition() {
        return batch.nextPosition();
    }

    /** That of the last forced recovery before these events, or 0. */
    public int recoveryEpoch() {
        return recoveryEpoch;
    }

    public Checkpoint checkpointAfter(StoredEvent event) {
        return batch.checkpointAfter(event);
    }

    public int sizeBytes() {
        return batch.block().sizeBytes();
    }

    /** The events in a format, which is told by its identity. Only the first caller encodes them, and none may change the bytes. */
    public synchronized byte[] encoded(Object format, Function<SharedBatch, byte[]> encoder) {
        return encodings.computeIfAbsent(format, absent -> {
            byte[] encoding = encoder.apply(this);
            encodedBytes += encoding.length;
            long heapBytes = OVERHEAD_BYTES + encodedBytes + sizeBytes();
            if (heapBytes > estimatedBytes) {
                memory.growTo(charge, heapBytes);
            }
            return encoding;
        });
    }

    /** What it adds to a reader's backlog. Tiny events count for more than their size, since encoding swells them. */
    int backlogBytes() {
        return (int) Math.max(sizeBytes(), estimatedBytes / 3);
    }
}
