package io.streamlift.client.sharing;

import io.streamlift.client.EventBatch;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;

/** Consecutive events that are given to every tail of a feed. Any thread may use it. */
public final class SharedBatch {
    private final String stream;
    private final EventBatch batch;
    private final int recoveryEpoch;
    private final IdentityHashMap<Object, byte[]> encodings = new IdentityHashMap<>(1);
    final Feed.Hold hold;

    SharedBatch(String stream, EventBatch batch, int recoveryEpoch, Feed.Hold hold) {
        this.stream = stream;
        this.batch = batch;
        this.recoveryEpoch = recoveryEpoch;
        this.hold = hold;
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

    public int sizeBytes() {
        return batch.block().sizeBytes();
    }

    /** The events in a format, which is told by its identity. Only the first caller encodes them, and none may change the bytes. */
    public synchronized byte[] encoded(Object format, Function<SharedBatch, byte[]> encoder) {
        return encodings.computeIfAbsent(format, absent -> encoder.apply(this));
    }
}
