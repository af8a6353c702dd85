package io.streamlift.server.net;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Keeps one loop from reading faster than all the loops can work. Now and then it sends a marker through every loop's
 * queue, behind the input it has handed out; when too much input is still ahead of its markers, connections stop
 * reading and TCP pushes back on the senders. Belongs to the reading loop.
 *
 * <p>How much is too much depends on how fast the loops are. An election passes through a loop about a dozen times, each
 * time behind all the input that was let in, so the limit shrinks while markers are late.
 */
public final class Intake {
    private static final int MARKERS_PER_LIMIT = 4;
    private static final int FROM_CLIENTS_BYTES = 1 << 20;

    /** While the loops are late. It is about two hundred small requests. */
    private static final int LEAST_FROM_CLIENTS_BYTES = 64 << 10;

    /** A dozen passes of this length fit twice into the time that an election is given. */
    private static final long LATE_NANOS = 50_000_000;

    private final Executor own;
    private final List<? extends Executor> all;
    private final LongSupplier clock;
    private final int leastBytes;
    private final int mostBytes;
    private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
    private final SequencedSet<Runnable> greetings = new LinkedHashSet<>();
    private int markersSinceGreeting;
    private int limitBytes;
    private long unmarkedBytes;
    private long markedBytes;

    Intake(Executor own, List<? extends Executor> all, LongSupplier clock, int leastBytes, int mostBytes) {
        this.clock = clock;
        this.leastBytes = leastBytes;
        this.mostBytes = mostBytes;
        this.limitBytes = mostBytes;
        this.own = own;
        this.all = all;
    }

    public static Intake fromClients(Executor own, List<? extends Executor> all, LongSupplier clock) {
        return new Intake(own, all, clock, LEAST_FROM_CLIENTS_BYTES, FROM_CLIENTS_BYTES);
    }

    /** Counts input that has just been given to the core. */
    public void handedOut(long bytes) {
        unmarkedBytes += bytes;
        if (unmarkedBytes < limitBytes / MARKERS_PER_LIMIT) {
            return;
        }
        long marked = unmarkedBytes;
        markedBytes += marked;
        unmarkedBytes = 0;
        long sentNanos = clock.getAsLong();
        AtomicInteger ahead = new AtomicInteger(all.size());
        Runnable marker = () -> {
            if (ahead.decrementAndGet() == 0) {
                own.execute(() -> passed(marked, sentNanos));
            }
        };
        all.forEach(loop -> loop.execute(marker));
    }

    boolean isFull() {
        return markedBytes >= limitBytes;
    }

    /** If there is no room, remembers to run {@code resume} once there is. */
    public boolean hasRoom(Runnable resume) {
        if (!isFull()) {
            return true;
        }
        waiting.add(resume);
        return false;
    }

    /**
     * Runs {@code admit} when there is room for a new client. Those that are connected go first: behind a crowd of greetings they would
     * hear nothing for so long that they would join it. The newest greeting goes first, since the oldest is about to be given up.
     */
    void queueGreeting(Runnable admit) {
        greetings.add(admit);
        shareRoom();
    }

    void forgetGreeting(Runnable admit) {
        greetings.remove(admit);
    }

    private void passed(long bytes, long sentNanos) {
        boolean late = clock.getAsLong() - sentNanos > LATE_NANOS;
        limitBytes = Math.clamp(late ? limitBytes / 2 : limitBytes + limitBytes / 8, leastBytes, mostBytes);
        markedBytes -= bytes;
        // A flood must not lock new clients out.
        if (!isFull() && !greetings.isEmpty() && ++markersSinceGreeting >= MARKERS_PER_LIMIT) {
            admitGreeting();
        }
        shareRoom();
    }

    /** One that takes all the room, and wants more, goes to the back. */
    private void shareRoom() {
        while (!isFull() && !waiting.isEmpty()) {
            waiting.removeFirst().run();
        }
        while (!isFull() && !greetings.isEmpty()) {
            admitGreeting();
        }
    }

    private void admitGreeting() {
        markersSinceGreeting = 0;
        greetings.removeLast().run();
    }
}
