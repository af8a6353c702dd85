package io.streamlift.server.memory;

import java.util.function.LongSupplier;

/**
 * Asks for a collection when the load has gone. Evicted replicas die in the old generation, and a node that allocates
 * nothing gives the collector no reason to look there for minutes. A timer would do, but would also cost a busy node
 * a second of its core each time. See journal/collectors.md.
 */
public final class IdleGc {
    public static final long CHECK_MILLIS = 5_000;

    /** Fewer replicas than this hold only a few megabytes. */
    private static final long LEAST_PEAK = 4_000;

    private static final int FALL = 4;

    private final LongSupplier cachedReplicas;
    private final Runnable collect;
    private long peak;

    public IdleGc(LongSupplier cachedReplicas, Runnable collect) {
        this.cachedReplicas = cachedReplicas;
        this.collect = collect;
    }

    /** The collection is concurrent, but whoever asks for it waits, so that is a thread of its own. */
    public static void collectInBackground() {
        Thread.ofPlatform().name("ebb").daemon().start(System::gc);
    }

    public void check() {
        long cached = cachedReplicas.getAsLong();
        peak = Math.max(peak, cached);
        if (peak >= LEAST_PEAK && cached <= peak / FALL) {
            peak = cached;
            collect.run();
        }
    }
}
