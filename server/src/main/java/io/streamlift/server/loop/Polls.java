package io.streamlift.server.loop;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** When one thread has lately looked at its sockets. It is told by a timer, which stands still whenever the thread does. */
final class Polls {
    static final long TICK_MILLIS = 50;

    private static final FastThreadLocal<@Nullable Polls> OF_THREAD = new FastThreadLocal<>();

    private long lastTickNanos;
    private long tickBeforeNanos;
    private volatile long polledSinceNanos;

    Polls(long nowNanos) {
        lastTickNanos = nowNanos;
        tickBeforeNanos = nowNanos;
        polledSinceNanos = nowNanos;
    }

    /** Only on that thread. */
    static Polls of(EventLoop thread) {
        Polls known = OF_THREAD.get();
        if (known != null) {
            return known;
        }
        Polls polls = new Polls(System.nanoTime());
        OF_THREAD.set(polls);
        var _ = thread.scheduleWithFixedDelay(
                () -> polls.tick(System.nanoTime()), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        return polls;
    }

    void tick(long nowNanos) {
        // Two ticks back, since one that a pause made overdue can run before the sockets are looked at again.
        polledSinceNanos = tickBeforeNanos;
        tickBeforeNanos = lastTickNanos;
        lastTickNanos = nowNanos;
    }

    /** A time before whatever the thread is doing now. Unlike the clock, it cannot have moved on by a pause since. */
    long lastTickNanos() {
        return lastTickNanos;
    }

    /** Every socket that wanted input, and had some at this time, has been read since. Any thread. */
    long polledSinceNanos() {
        return polledSinceNanos;
    }
}
