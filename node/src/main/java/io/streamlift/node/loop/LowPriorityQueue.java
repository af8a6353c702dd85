package io.streamlift.node.loop;

import io.streamlift.node.host.Host;
import java.util.ArrayDeque;

/**
 * Work for clients that must not hold up appends, such as opening subscriptions or reading history for those that are behind.
 * It is run in order, a slice at a time, and the loop takes in whatever has arrived between two slices. Each task
 * stands for a subscription, and those are bounded.
 */
public final class LowPriorityQueue {
    private static final long LEAST_SLICE_BYTES = 512 << 10;
    private static final long MOST_SLICE_BYTES = 2 << 20;

    /** Slices grow with the time between them, so that a busy loop does not starve the tails that are catching up. */
    private static final long BYTES_PER_MILLI = 100 << 10;

    private record Task(int costBytes, long queuedMillis, Runnable work) {}

    private final Host host;
    private final Turn turn;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private long lastSliceMillis;
    private boolean scheduled;

    public LowPriorityQueue(Host host, Turn turn) {
        this.host = host;
        this.turn = turn;
    }

    /** The cost is the bytes of history that would take the loop as long to deliver. */
    public void add(int costBytes, Runnable work) {
        tasks.add(new Task(costBytes, turn.nowMillis(), work));
        if (!scheduled) {
            scheduled = true;
            lastSliceMillis = turn.nowMillis();
            turn.defer(this::runSlice);
        }
    }

    /** How long the oldest task has waited. */
    public long waitMillis() {
        return tasks.isEmpty() ? 0 : turn.nowMillis() - tasks.element().queuedMillis();
    }

    private void runSlice() {
        long now = turn.nowMillis();
        long leftBytes = Math.clamp((now - lastSliceMillis) * BYTES_PER_MILLI, LEAST_SLICE_BYTES, MOST_SLICE_BYTES);
        lastSliceMillis = now;
        while (leftBytes > 0 && !tasks.isEmpty()) {
            Task task = tasks.remove();
            leftBytes -= task.costBytes();
            task.work().run();
        }
        scheduled = !tasks.isEmpty();
        if (scheduled) {
            host.execute(this::runSlice);
        }
    }
}
