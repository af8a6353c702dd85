package io.streamlift.feed;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.feed.core.Collector;
import io.streamlift.feed.core.Driver;
import io.streamlift.protocol.feed.FeedSetting;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a node's collector while the cluster has a feed. It has no thread and no client otherwise. It is no part of the API for applications. */
public final class CollectorHost {
    private static final long RELEASE_MILLIS = 1_000;

    private record Running(StreamliftClient client, Ticker ticker, CompletableFuture<Collector> collector) {}

    private final Supplier<StreamliftClient> newClient;
    private FeedSetting setting = FeedSetting.NEVER;
    private @Nullable Running running;
    private boolean stopped;

    /** It closes each client that it is given. */
    public CollectorHost(Supplier<StreamliftClient> newClient) {
        this.newClient = newClient;
    }

    /** Takes the node's present setting. It does not block. */
    public synchronized void follow(FeedSetting present) {
        if (stopped || present.equals(setting)) {
            return;
        }
        setting = present;
        var unused = end();
        if (present.isOn()) {
            StreamliftClient client = newClient.get();
            Running started = new Running(client, new Ticker(client), new CompletableFuture<>());
            ClientHooks.onCore(
                    client,
                    core -> started.collector()
                            .complete(new Collector(started.ticker().driverOf(core), present)));
            started.ticker()
                    .every(Driver.TICK_MILLIS, () -> started.collector().join().tick());
            running = started;
        }
    }

    /** Frees the lease, so that the next collector need not wait for it. */
    public void stop() {
        CompletableFuture<?> ended;
        synchronized (this) {
            stopped = true;
            ended = end();
        }
        ended.join();
    }

    private CompletableFuture<?> end() {
        Running ending = running;
        running = null;
        if (ending == null) {
            return CompletableFuture.completedFuture(true);
        }
        ending.ticker().stop();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        ClientHooks.onCore(ending.client(), core -> ending.collector().join().close(() -> released.complete(true)));
        return released.completeOnTimeout(false, RELEASE_MILLIS, TimeUnit.MILLISECONDS)
                .thenRunAsync(ending.client()::close);
    }
}
