package io.streamlift.storage.engine;

import io.streamlift.storage.kv.Family;
import io.streamlift.storage.kv.KeyValueStore;
import io.streamlift.storage.sealed.Families;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Takes back the space of dropped copies. The store compacts only when writes push it to, and deleting writes next to
 * nothing, so a node that has handed its streams away would keep their bytes for good.
 */
final class Reclaimer {
    private static final long MIN_GARBAGE_BYTES = 1 << 20;

    /** A family is compacted once this share of it may be garbage, which bounds the work for each byte won. */
    private static final int GARBAGE_SHARE = 8;

    /** After a compaction the next waits this many times as long as it took. */
    private static final int REST_FACTOR = 20;

    /** What a replaced state is assumed to have held: a short stream keeps its events there. */
    private static final int STATE_BYTES = 2048;

    /** Ordinary traffic replaces states all the time, and most of those are compacted away without help. */
    private static final int STATE_PATIENCE = 10;

    private final KeyValueStore store;
    private final Workers workers;
    private final InstantSource clock;
    private final List<Watch> watches;

    Reclaimer(KeyValueStore store, SealWriter writer, EngineSettings settings, Workers workers, InstantSource clock) {
        this.store = store;
        this.workers = workers;
        this.clock = clock;
        watches = List.of(
                new Watch(Families.CHUNKS, writer.droppedBytes(), 1, settings.reclaimMillis()),
                new Watch(
                        Families.STATES,
                        writer.rewrittenStates(),
                        STATE_BYTES,
                        STATE_PATIENCE * settings.reclaimMillis()));
    }

    void consider() {
        watches.forEach(Watch::consider);
    }

    private final class Watch {
        private final Family family;
        private final AtomicLong garbage;
        private final int unitBytes;
        private final long delayMillis;
        private final AtomicBoolean pending = new AtomicBoolean();
        private volatile long lastCompactionMillis;
        private volatile long garbageLeft;

        Watch(Family family, AtomicLong garbage, int unitBytes, long delayMillis) {
            this.family = family;
            this.garbage = garbage;
            this.unitBytes = unitBytes;
            this.delayMillis = delayMillis;
        }

        void consider() {
            long units = garbage.get();
            if (units != garbageLeft && units * unitBytes >= MIN_GARBAGE_BYTES && pending.compareAndSet(false, true)) {
                workers.scheduler()
                        .schedule(
                                delayMillis + REST_FACTOR * lastCompactionMillis,
                                () -> workers.compactor().execute(this::compactIfWorthIt));
            }
        }

        private void compactIfWorthIt() {
            long units = garbage.get();
            garbageLeft = units;
            if (units * unitBytes >= store.approximateBytes(family) / GARBAGE_SHARE) {
                long began = clock.millis();
                store.compact(family);
                // Clamped, since this clock can jump.
                lastCompactionMillis = Math.clamp(clock.millis() - began, 0, REST_FACTOR * delayMillis);
                garbage.addAndGet(-units);
                garbageLeft = 0;
            }
            pending.set(false);
            consider();
        }
    }
}
