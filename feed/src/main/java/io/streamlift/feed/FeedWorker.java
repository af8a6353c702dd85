package io.streamlift.feed;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.feed.core.Driver;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.Handler;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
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

    private final StreamliftClient client;
    private final Ticker ticker;
    private final Function<FeedItem, ? extends CompletionStage<?>> handler;

    /** Its queue is bounded by the steps that the core has under way. */
    private final ExecutorService handling =
            Executors.newSingleThreadExecutor(Ticker.daemons("streamlift-feed-handler"));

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

    /** The result completes once the group exists. */
    static CompletableFuture<FeedWorker> start(
            StreamliftClient client,
            RegistryReply.Feed feed,
            GroupWorker.Group group,
            Room room,
            Function<FeedItem, ? extends CompletionStage<?>> handler) {
        FeedWorker worker = new FeedWorker(client, handler);
        ClientHooks.onCore(
                client,
                core -> worker.core = new GroupWorker(
                        worker.ticker.driverOf(core),
                        feed.setting(),
                        feed.vouches(),
                        group,
                        room,
                        worker.new Bridge()));
        worker.ticker.every(
                Driver.TICK_MILLIS, () -> requireNonNull(worker.core).tick());
        return worker.groupExists
                .completeOnTimeout(false, START_MILLIS, TimeUnit.MILLISECONDS)
                .thenApply(exists -> {
                    if (!exists) {
                        RuntimeException silence =
                                ClientHooks.exception(ErrorCode.REFUSED, "some of the group's streams do not answer");
                        worker.end(silence);
                        throw silence;
                    }
                    return worker;
                });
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
        stop();
        var unused = ended.handle((done, failure) -> true).join();
    }

    /** Begins what {@link #close} does, and returns at once. */
    public void stop() {
        end(null);
    }

    private void end(@Nullable Throwable failure) {
        if (!ending.compareAndSet(false, true)) {
            return;
        }
        ticker.stop();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        ClientHooks.onCore(client, ignored -> {
            requireNonNull(core).close(() -> released.complete(true));
            handling.shutdown();
        });
        var unused = released.completeOnTimeout(false, CLOSE_MILLIS, TimeUnit.MILLISECONDS)
                .thenRunAsync(() -> {
                    if (failure == null) {
                        ended.complete(null);
                    } else {
                        groupExists.completeExceptionally(failure);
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
            var unused = CompletableFuture.completedFuture(item)
                    .thenComposeAsync(this::handleUnlessEnding, handling)
                    .whenComplete((wasHandled, failure) -> {
                        if (failure != null) {
                            end(failure instanceof CompletionException ? failure.getCause() : failure);
                        } else if (wasHandled) {
                            ClientHooks.onCore(client, ignored -> handled.run());
                        }
                    });
        }

        private CompletionStage<Boolean> handleUnlessEnding(FeedItem item) {
            return ending.get()
                    ? CompletableFuture.completedFuture(false)
                    : handler.apply(item).thenApply(ignored -> true);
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
