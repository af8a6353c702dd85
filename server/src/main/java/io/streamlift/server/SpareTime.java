package io.streamlift.server;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** Holds a background thread back while the node has clients or is behind, and the machine has no core to spare. For one thread. */
final class SpareTime {
    private static final long CHECK_NANOS = 100_000_000;
    private static final long PAUSE_NANOS = 1_000_000_000;

    private final LongSupplier requestsServed;
    private final BooleanSupplier fit;
    private final DoubleSupplier idleCores;
    private long checkedNanos = System.nanoTime() - CHECK_NANOS;
    private long served;

    SpareTime(LongSupplier requestsServed, BooleanSupplier fit, DoubleSupplier idleCores) {
        this.requestsServed = requestsServed;
        this.fit = fit;
        this.idleCores = idleCores;
    }

    void await() {
        if (System.nanoTime() - checkedNanos >= CHECK_NANOS) {
            while ((hasServedMore() || !fit.getAsBoolean()) && idleCores.getAsDouble() < 1) {
                LockSupport.parkNanos(PAUSE_NANOS);
            }
            checkedNanos = System.nanoTime();
        }
    }

    private boolean hasServedMore() {
        long before = served;
        served = requestsServed.getAsLong();
        return served != before;
    }
}
