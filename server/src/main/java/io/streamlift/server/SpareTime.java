package io.streamlift.server;

import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Holds a background thread back while the machine has no core to spare, and the node is behind or its clients leave it no slack. For
 * one thread.
 */
final class SpareTime {
    private static final long CHECK_NANOS = 100_000_000;
    private static final long PAUSE_NANOS = 250_000_000;

    /** See {@link ForegroundLoad}. Beyond this, the background thread and the compilers could make a loop fall behind. */
    private static final double MOST_LOAD = 0.6;

    private final LongSupplier requestsServed;
    private final BooleanSupplier fit;
    private final DoubleSupplier idleCores;
    private final DoubleSupplier foregroundLoad;
    private long checkedNanos = System.nanoTime() - CHECK_NANOS;
    private long served;

    SpareTime(
            LongSupplier requestsServed, BooleanSupplier fit, DoubleSupplier idleCores, DoubleSupplier foregroundLoad) {
        this.requestsServed = requestsServed;
        this.fit = fit;
        this.idleCores = idleCores;
        this.foregroundLoad = foregroundLoad;
    }

    void await() {
        if (System.nanoTime() - checkedNanos >= CHECK_NANOS) {
            while (!isSpare()) {
                LockSupport.parkNanos(PAUSE_NANOS);
            }
            checkedNanos = System.nanoTime();
        }
    }

    boolean isSpare() {
        boolean hasClients = hasServedMore();
        return idleCores.getAsDouble() >= 1
                || (fit.getAsBoolean() && (!hasClients || foregroundLoad.getAsDouble() < MOST_LOAD));
    }

    private boolean hasServedMore() {
        long before = served;
        served = requestsServed.getAsLong();
        return served != before;
    }
}
