package io.streamlift.feed;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.core.ClientCore;
import io.streamlift.feed.core.Driver;
import java.security.SecureRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Gives a core its ticks, on the I/O thread of its client. */
final class Ticker {
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("streamlift-feed-timer").daemon().factory());

    private final StreamliftClient client;

    Ticker(StreamliftClient client) {
        this.client = client;
    }

    static Driver driverOf(ClientCore core) {
        return new Driver(core, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), new SecureRandom());
    }

    /** A tick is left out while the last has yet to run. */
    void every(long periodMillis, Runnable tick) {
        AtomicBoolean waiting = new AtomicBoolean();
        Runnable post = () -> {
            if (waiting.compareAndSet(false, true)) {
                ClientHooks.onCore(client, _ -> {
                    waiting.set(false);
                    if (!timer.isShutdown()) {
                        tick.run();
                    }
                });
            }
        };
        var _ = timer.scheduleWithFixedDelay(post, 0, periodMillis, TimeUnit.MILLISECONDS);
    }

    void stop() {
        timer.shutdown();
    }
}
