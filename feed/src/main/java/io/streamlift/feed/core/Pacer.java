package io.streamlift.feed.core;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * Spreads a worker's reads over the time between two collections. The news of a quarter second comes at once, and a node that is sent all
 * its reads at once makes appends wait behind them. See journal/feed.md.
 */
final class Pacer {
    /** The reads that fall due in this time leave together, and so share packets. */
    private static final long STEP_MILLIS = 5;

    /** Of notices. Where there are few, this is about one for each step, so a quiet feed is not slowed. */
    private static final int LEAST_BYTES_PER_MILLI = 8;

    /** One partition's reads. */
    interface Queue {
        void makeReady(Backlog backlog);

        void startSteps();
    }

    private record Waiting(long dueMillis, Queue queue, Backlog backlog) {}

    private final Driver driver;

    /** Each is unfinished in its partition, which bounds them. */
    private final PriorityQueue<Waiting> waiting = new PriorityQueue<>(Comparator.comparingLong(Waiting::dueMillis));

    Pacer(Driver driver) {
        this.driver = driver;
    }

    /** How long the read for the notice that begins there waits. */
    static long delayMillis(int offset, int eventBytes) {
        return Math.min(offset / LEAST_BYTES_PER_MILLI, Collector.PERIOD_MILLIS * offset / eventBytes);
    }

    void add(Queue queue, Backlog backlog, long delayMillis) {
        if (delayMillis < STEP_MILLIS) {
            queue.makeReady(backlog);
            return;
        }
        if (waiting.isEmpty()) {
            driver.timer().after(STEP_MILLIS, this::step);
        }
        waiting.add(new Waiting(driver.nowMillis() + delayMillis, queue, backlog));
    }

    private void step() {
        Set<Queue> woken = new LinkedHashSet<>();
        long now = driver.nowMillis();
        while (!waiting.isEmpty() && waiting.element().dueMillis() <= now) {
            Waiting due = waiting.remove();
            due.queue().makeReady(due.backlog());
            woken.add(due.queue());
        }
        if (!waiting.isEmpty()) {
            driver.timer().after(STEP_MILLIS, this::step);
        }
        woken.forEach(Queue::startSteps);
    }
}
