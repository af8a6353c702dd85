package io.streamlift.node.loop;

import io.streamlift.node.host.Host;
import java.util.ArrayDeque;

/**
 * Spreads a burst of background work over time, in order, so that an append never waits behind more than a slice of it.
 * Each task sets off more work here and on peers, which then comes as evenly. Those who add tasks bound their number.
 */
public final class Spreader {
    private static final long LEAST_SLICE_NANOS = 150_000;
    private static final long MOST_SLICE_NANOS = 1_000_000;
    /** Slices take this share of the time between them, which is longer on a loop that spaces its turns. */
    private static final double SHARE = 0.15;
    /** They grow by as much again for each such time that the oldest task has waited, so that any load is carried. */
    private static final double PATIENCE_NANOS = 25_000_000;
    /** Most of a task's cost falls in later turns and on peers, where no slice can time it. This number grows with the wait too. */
    private static final int USUAL_TASKS = 4;

    private record Task(long addedNanos, Runnable work) {}

    private final Host host;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private long lastSliceNanos;
    private boolean scheduled;

    public Spreader(Host host) {
        this.host = host;
    }

    public void add(Runnable work) {
        long now = host.nanoTime();
        tasks.add(new Task(now, work));
        if (!scheduled) {
            scheduled = true;
            lastSliceNanos = now;
            host.execute(this::runSlice);
        }
    }

    private void runSlice() {
        long now = host.nanoTime();
        double usualNanos = Math.max(LEAST_SLICE_NANOS, SHARE * (double) (now - lastSliceNanos));
        double haste = 1 + (double) (now - tasks.element().addedNanos()) / PATIENCE_NANOS;
        long endNanos = now + Math.min(MOST_SLICE_NANOS, (long) (haste * usualNanos));
        lastSliceNanos = now;
        int left = (int) (haste * USUAL_TASKS);
        do {
            tasks.remove().work().run();
        } while (!tasks.isEmpty() && --left > 0 && host.nanoTime() < endNanos);
        scheduled = !tasks.isEmpty();
        if (scheduled) {
            host.schedule(1, this::runSlice);
        }
    }
}
