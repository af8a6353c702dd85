package io.streamlift.storage.engine;

import io.streamlift.storage.Seal;
import io.streamlift.storage.kv.KeyValueStore;
import io.streamlift.storage.sealed.Progress;
import io.streamlift.storage.sealed.SealBatch;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Writes seals, one caller at a time, and keeps the store's {@link Progress} in step with them. */
final class SealWriter {
    private final KeyValueStore store;
    private final InstantSource clock;
    private final AtomicLong droppedBytes;
    private final AtomicLong rewrittenStates;
    private volatile Progress progress;

    SealWriter(KeyValueStore store, Progress progress, InstantSource clock) {
        this.store = store;
        this.progress = progress;
        this.clock = clock;
        droppedBytes = new AtomicLong(progress.droppedBytes());
        rewrittenStates = new AtomicLong(progress.rewrittenStates());
    }

    Progress write(List<Seal> seals, long replayFrom, long journalEnd) {
        SealBatch batch = new SealBatch(store, clock.millis());
        seals.forEach(batch::add);
        Progress next = new Progress(
                progress.salt(),
                Math.max(progress.replayFrom(), replayFrom),
                journalEnd,
                droppedBytes.get() + batch.droppedBytes(),
                rewrittenStates.get() + seals.size());
        batch.write(next);
        // Only now, or a compaction that missed these seals could be credited with them.
        droppedBytes.addAndGet(batch.droppedBytes());
        rewrittenStates.addAndGet(seals.size());
        progress = next;
        return next;
    }

    /** The last progress written. The next flush of the store makes it durable. */
    Progress progress() {
        return progress;
    }

    /** The live form of {@link Progress#droppedBytes}, which a compaction counts down. */
    AtomicLong droppedBytes() {
        return droppedBytes;
    }

    /** The live form of {@link Progress#rewrittenStates}, which a compaction counts down. */
    AtomicLong rewrittenStates() {
        return rewrittenStates;
    }
}
