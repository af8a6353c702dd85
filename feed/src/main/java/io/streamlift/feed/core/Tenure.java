package io.streamlift.feed.core;

import java.util.function.LongSupplier;

/**
 * One spell in which a worker may begin to handle a partition's items. It ends when the worker stops reading the partition, and also when
 * an item is to begin after the lease may have expired, as after a pause. Items wait on other threads, so any thread may use it.
 */
final class Tenure {
    private final LongSupplier clockMillis;
    private final Runnable itemEnded;
    private long untilMillis;
    private int running;
    private boolean ended;

    /** {@code itemEnded} runs on the core's thread. */
    Tenure(LongSupplier clockMillis, long untilMillis, Runnable itemEnded) {
        this.clockMillis = clockMillis;
        this.untilMillis = untilMillis;
        this.itemEnded = itemEnded;
    }

    synchronized void extendTo(long millis) {
        untilMillis = millis;
    }

    synchronized void end() {
        ended = true;
    }

    synchronized boolean hasEnded() {
        return ended;
    }

    /** Whether it has ended, and the application has finished every item that it began. */
    synchronized boolean isOver() {
        return ended && running == 0;
    }

    Receipt receiptFor(Runnable noteHandled) {
        return new Receipt() {
            private boolean begun;

            @Override
            public boolean begin() {
                synchronized (Tenure.this) {
                    ended |= clockMillis.getAsLong() >= untilMillis;
                    begun = !ended;
                    running += begun ? 1 : 0;
                    return begun;
                }
            }

            @Override
            public void handled() {
                noteHandled.run();
                abandoned();
            }

            @Override
            public void abandoned() {
                synchronized (Tenure.this) {
                    running -= begun ? 1 : 0;
                    begun = false;
                }
                itemEnded.run();
            }
        };
    }
}
