package io.streamlift.feed;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.core.ClientCore;
import io.streamlift.feed.core.Driver;
import java.security.SecureRandom;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Gives a core its ticks, on the I/O thread of its client. It is no part of the API for applications. */
public final class Ticker {
    /** Once it has stopped, it drops what it is given. */
    private final ScheduledExecutorService timer = new ScheduledThreadPoolExecutor(
            1, daemons("streamlift-feed-timer"), new ThreadPoolExecutor.DiscardPolicy());

    private final StreamliftClient client;

    public Ticker(StreamliftClient client) {
        this.client = client;
    }

    static ThreadFactory daemons(String name) {
        return task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        };
    }

    public Driver driverOf(ClientCore core) {
        return new Driver(
                core, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), new SecureRandom(), this::after);
    }

    private void after(long millis, Runnable task) {
        var unused =
                timer.schedule(() -> ClientHooks.onCore(client, core -> task.run()), millis, TimeUnit.MILLISECONDS);
    }

    /** A tick is left out while the last has yet to run. */
    void every(long periodMillis, Runnable tick) {
        AtomicBoolean waiting = new AtomicBoolean();
        Runnable post = () -> {
            if (waiting.compareAndSet(false, true)) {
                ClientHooks.onCore(client, core -> {
                    waiting.set(false);
                    if (!timer.isShutdown()) {
                        tick.run();
                    }
                });
            }
        };
        var unused = timer.scheduleWithFixedDelay(post, 0, periodMillis, TimeUnit.MILLISECONDS);
    }

    public void stop() {
        timer.shutdown();
    }
}
