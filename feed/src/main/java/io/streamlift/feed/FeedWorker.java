package io.streamlift.feed;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.feed.core.Driver;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.Handler;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One running worker of a {@link FeedGroup}. Close it before its client. */
public final class FeedWorker implements AutoCloseable {
    private static final long START_MILLIS = 30_000;
    private static final long CLOSE_MILLIS = 10_000;
    private static final long SETTING_CHECK_MILLIS = 5_000;

    private final StreamliftClient client;
    private final Ticker ticker;
    private final Function<FeedItem, ? extends CompletionStage<?>> handler;

    /** Its queue is bounded by the steps that the core has under way. */
    private final ExecutorService handling = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("streamlift-feed-handler").daemon().factory());

    private final CompletableFuture<Boolean> groupExists = new CompletableFuture<>();
    private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
    private final AtomicBoolean ending = new AtomicBoolean();

    /** Only the client's I/O thread touches it. */
    private @Nullable GroupWorker core;

    private FeedWorker(StreamliftClient client, Function<FeedItem, ? extends CompletionStage<?>> handler) {
        this.client = client;
        this.handler = handler;
        ticker = new Ticker(client);
    }

    static FeedWorker start(
            StreamliftClient client,
            FeedSetting feed,
            GroupWorker.Group group,
            Function<FeedItem, ? extends CompletionStage<?>> handler) {
        FeedWorker worker = new FeedWorker(client, handler);
        ClientHooks.onCore(
                client, core -> worker.core = new GroupWorker(Ticker.driverOf(core), feed, group, worker.new Bridge()));
        worker.ticker.every(
                Driver.TICK_MILLIS, () -> requireNonNull(worker.core).tick());
        worker.ticker.every(SETTING_CHECK_MILLIS, () -> worker.endUnlessCurrent(feed));
        try {
            if (!BlockingClient.await(
                    worker.groupExists.completeOnTimeout(false, START_MILLIS, TimeUnit.MILLISECONDS))) {
                throw ClientHooks.exception(ErrorCode.REFUSED, "some of the group's streams do not answer");
            }
            return worker;
        } catch (RuntimeException e) {
            worker.close();
            throw e;
        }
    }

    /**
     * Completes once the worker has ended: normally after {@link #close}, and otherwise with what the handler threw or with a {@link
     * StreamliftException}. A worker waits out every failure that can pass.
     */
    public CompletableFuture<@Nullable Void> ended() {
        return ended.copy();
    }

    /** Hands over nothing more, saves how far it has got, and frees its partitions for the other workers. Items that are not yet handled come again. */
    @Override
    public void close() {
        end(null);
        var _ = ended.handle((_, _) -> true).join();
    }

    private void endUnlessCurrent(FeedSetting feed) {
        var _ = client.admin()
                .send(new AdminRequest.GetFeed(), RegistryReply.Feed.class)
                .thenAccept(present -> {
                    if (present.setting().id() != feed.id()) {
                        end(ClientHooks.exception(ErrorCode.DELETED, "the feed has been disabled"));
                    }
                });
    }

    private void end(@Nullable Throwable failure) {
        if (!ending.compareAndSet(false, true)) {
            return;
        }
        ticker.stop();
        if (failure != null) {
            groupExists.completeExceptionally(failure);
        }
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        ClientHooks.onCore(client, _ -> {
            requireNonNull(core).close(() -> released.complete(true));
            handling.shutdown();
        });
        var _ = released.completeOnTimeout(false, CLOSE_MILLIS, TimeUnit.MILLISECONDS)
                .thenRunAsync(() -> {
                    if (failure == null) {
                        ended.complete(null);
                    } else {
                        ended.completeExceptionally(failure);
                    }
                });
    }

    /** Takes items from the I/O thread to the handler's, and their completions back. */
    private final class Bridge implements Handler {
        @Override
        public void handle(FeedItem item, Runnable handled) {
            if (ending.get()) {
                return;
            }
            var _ = CompletableFuture.completedFuture(item)
                    .thenComposeAsync(this::handleUnlessEnding, handling)
                    .whenComplete((wasHandled, failure) -> {
                        if (failure != null) {
                            end(failure instanceof CompletionException ? failure.getCause() : failure);
                        } else if (wasHandled) {
                            ClientHooks.onCore(client, _ -> handled.run());
                        }
                    });
        }

        private CompletionStage<Boolean> handleUnlessEnding(FeedItem item) {
            return ending.get()
                    ? CompletableFuture.completedFuture(false)
                    : handler.apply(item).thenApply(_ -> true);
        }

        @Override
        public void groupExists() {
            groupExists.complete(true);
        }

        @Override
        public void failed(Response.Failure failure) {
            end(ClientHooks.exception(failure.code(), failure.message()));
        }
    }
}
