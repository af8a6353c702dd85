package io.streamlift.node.loop;

import io.streamlift.node.host.Host;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Everything a shard does between two flushes of its output. It ends once the input that was waiting is handled. */
public final class Turn {
    private final Host host;
    private final Runnable end = this::end;
    private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
    private final List<Runnable> flushes = new ArrayList<>();
    private boolean open;

    public Turn(Host host) {
        this.host = host;
    }

    /** Adds a step to the end of every turn, after those added before. */
    public void atEveryEnd(Runnable flush) {
        flushes.add(flush);
    }

    /** Runs a task once before this turn's output is flushed, so that it can take in all that the turn brought. */
    public void defer(Runnable task) {
        deferred.add(task);
        open();
    }

    /** Says that there is output to flush. */
    public void open() {
        if (!open) {
            open = true;
            host.execute(end);
        }
    }

    /** Milliseconds on the monotonic clock. */
    public long nowMillis() {
        return Math.floorDiv(host.nanoTime(), 1_000_000);
    }

    public long nowNanos() {
        return host.nanoTime();
    }

    private void end() {
        for (Runnable task = deferred.poll(); task != null; task = deferred.poll()) {
            task.run();
        }
        open = false;
        for (Runnable flush : flushes) {
            flush.run();
        }
    }
}
