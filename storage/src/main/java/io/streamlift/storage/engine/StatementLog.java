package io.streamlift.storage.engine;

import io.streamlift.protocol.wire.ByteView;
import io.streamlift.storage.journal.Journal;
import io.streamlift.storage.task.Scheduler;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Puts witness statements into the journal. Only seals move the point from which the journal is replayed, and a node that does nothing
 * but witness makes none. So an empty one follows the statements.
 */
final class StatementLog implements WitnessStore.Log {
    private static final long RELEASE_MILLIS = 1_000;

    private final Journal journal;
    private final Sealer sealer;
    private final DiskSpaceGuard room;
    private final Scheduler scheduler;
    private final Holds noHolds = new Holds();
    private final AtomicBoolean releaseIsDue = new AtomicBoolean();

    StatementLog(Journal journal, Sealer sealer, DiskSpaceGuard room, Scheduler scheduler) {
        this.journal = journal;
        this.sealer = sealer;
        this.room = room;
        this.scheduler = scheduler;
    }

    @Override
    public boolean hasRoom() {
        return room.isEnoughForAppends(0);
    }

    /** The batch waits for the journal's next write, which {@link Journal#wake} begins if nothing else does. */
    @Override
    public void append(Supplier<byte[]> batch, Runnable durable) {
        journal.enqueue(() -> ByteView.of(batch.get()), _ -> {
            durable.run();
            if (releaseIsDue.compareAndSet(false, true)) {
                scheduler.schedule(RELEASE_MILLIS, this::release);
            }
        });
    }

    private void release() {
        releaseIsDue.set(false);
        sealer.submit(noHolds, List.of(), 0, () -> {});
    }
}
