package io.streamlift.server.net;

import io.streamlift.server.loop.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps one loop from reading faster than all the loops can work. Now and then it sends a marker through every loop's
 * queue, behind the input it has handed out; when too much input is still ahead of its markers, connections stop
 * reading and TCP pushes back on the senders. Belongs to the reading loop.
 */
final class Intake {
    private static final int MARKERS_PER_LIMIT = 4;

    private final Loop own;
    private final List<Loop> all;
    private final int limitBytes;
    private final Set<Runnable> waiting = new LinkedHashSet<>();
    private long unmarkedBytes;
    private long markedBytes;

    Intake(Loop own, List<Loop> all, int limitBytes) {
        this.limitBytes = limitBytes;
        this.own = own;
        this.all = all;
    }

    /** Counts input that has just been given to the core. */
    void handedOut(int bytes) {
        unmarkedBytes += bytes;
        if (unmarkedBytes < limitBytes / MARKERS_PER_LIMIT) {
            return;
        }
        long marked = unmarkedBytes;
        markedBytes += marked;
        unmarkedBytes = 0;
        AtomicInteger ahead = new AtomicInteger(all.size());
        Runnable marker = () -> {
            if (ahead.decrementAndGet() == 0) {
                own.execute(() -> passed(marked));
            }
        };
        all.forEach(loop -> loop.execute(marker));
    }

    boolean isFull() {
        return markedBytes >= limitBytes;
    }

    /** If there is no room, remembers to run {@code resume} once there is. */
    boolean hasRoom(Runnable resume) {
        if (!isFull()) {
            return true;
        }
        waiting.add(resume);
        return false;
    }

    private void passed(long bytes) {
        markedBytes -= bytes;
        if (!isFull() && !waiting.isEmpty()) {
            List<Runnable> resumed = List.copyOf(waiting);
            waiting.clear();
            resumed.forEach(Runnable::run);
        }
    }
}
