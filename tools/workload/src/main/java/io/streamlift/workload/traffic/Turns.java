package io.streamlift.workload.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Hands arrivals to the writers' own threads, a turn's worth at a time and never before they are due. Waking a thread or
 * sending a packet costs as much as dozens of appends, here and at the node, so turns grow with the rate: they last a
 * nanosecond for each arrival a second, which is 0.5 ms at 500,000. That wait is part of every latency, and of the lag.
 */
final class Turns {
    private static final long LONGEST_NANOS = 1_000_000;

    /** A writer that has just had a turn may still be awake, so short turns go to the same one for this long. */
    private static final long LEAST_NANOS_PER_WRITER = 200_000;

    /** With this many turns not yet begun, the schedule waits, and its lag says so. */
    private static final int MOST_WAITING = 1_024;

    private final Stage stage;
    private final Connections connections;
    private final Semaphore room = new Semaphore(MOST_WAITING);

    private List<Runnable> work = new ArrayList<>();
    private long turnNanos;
    private long firstDue;
    private long lastDue;
    private int writer;
    private long writerSince;

    Turns(Stage stage, Connections connections) {
        this.stage = stage;
        this.connections = connections;
    }

    void expect(double arrivalsPerSecond) {
        turnNanos = Math.min(LONGEST_NANOS, (long) arrivalsPerSecond);
    }

    /** Moves on to an arrival that is due then, and returns the writer whose turn it falls in. */
    int advanceTo(long at) {
        if (at - firstDue > turnNanos) {
            flush();
        }
        if (work.isEmpty()) {
            firstDue = at;
            if (at - writerSince >= LEAST_NANOS_PER_WRITER) {
                writer++;
                writerSince = at;
            }
        }
        lastDue = at;
        return writer;
    }

    /** Adds the work of the arrival that was last advanced to. */
    void add(Runnable arrival) {
        work.add(arrival);
    }

    /** Ends the turn, once its last arrival is due. */
    void flush() {
        if (work.isEmpty()) {
            return;
        }
        List<Runnable> due = work;
        work = new ArrayList<>(due.size() + due.size() / 4);
        stage.clock().sleepUntil(lastDue);
        room.acquireUninterruptibly();
        var _ = connections
                .writer(writer)
                .batch(() -> due.forEach(Runnable::run))
                .whenComplete((_, bug) -> {
                    if (bug != null) {
                        stage.remarks().omit("the sending of some requests, which threw " + bug);
                    }
                    room.release();
                });
    }

    boolean isIdle() {
        return room.availablePermits() == MOST_WAITING;
    }
}
