package io.streamlift.feed;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.feed.core.Driver;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.Handler;
import io.streamlift.feed.core.Receipt;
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
    private static final System.Logger LOG = System.getLogger(FeedWorker.class.getName());
    private static final long START_MILLIS = 30_000;
    private static final long CLOSE_MILLIS = 10_000;

    /** How long a worker that ends waits for the items that its handler has begun. Its leases last longer. */
    private static final long FINISH_MILLIS = 5_000;

    private final StreamliftClient client;
    private final Ticker ticker;
    private final Function<FeedItem, ? extends CompletionStage<?>> handler;

    /** Its queue is bounded by the steps that the core has under way. */
    private final ExecutorService handling =
            Executors.newSingleThreadExecutor(Ticker.daemons("streamlift-feed-handler"));

    private final CompletableFuture<Boolean> groupExists = new CompletableFuture<>();
    private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
    private final AtomicBoolean ending = new AtomicBoolean();

    private volatile boolean paused;
    private volatile long incarnation;
    private volatile @Nullable Thread handlerThread;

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
        worker.ticker.every(Driver.TICK_MILLIS, worker::tick);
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

    /** Tells this group from every earlier or later one of its name. See {@link FeedGroup#incarnation}. */
    public long incarnation() {
        return incarnation;
    }

    /**
     * Hands over nothing more, saves how far it has got, and frees its partitions for the other workers. It waits up to five seconds for the
     * items that the handler has begun. Those that are not yet handled come again.
     */
    @Override
    public void close() {
        stop();
        if (Thread.currentThread().equals(handlerThread)) {
            releaseNow();
        }
        var unused = ended.handle((done, failure) -> true).join();
    }

    /** Begins what {@link #close} does, and returns at once. */
    public void stop() {
        end(null);
    }

    /** For a node whose caller has gone silent. The worker behaves as if its process were paused. It is no part of the API for applications. */
    public void setPaused(boolean paused) {
        this.paused = paused;
    }

    private void tick() {
        if (!paused) {
            requireNonNull(core).tick();
        }
    }

    private void end(@Nullable Throwable failure) {
        if (!ending.compareAndSet(false, true)) {
            return;
        }
        ticker.stop();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        ClientHooks.onCore(client, clientCore -> {
            requireNonNull(core).close(() -> released.complete(true));
            handling.shutdown();
        });
        var ignored = released.copy()
                .completeOnTimeout(false, FINISH_MILLIS, TimeUnit.MILLISECONDS)
                .thenRun(this::releaseNow);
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

    private void releaseNow() {
        ClientHooks.onCore(client, ignored -> requireNonNull(core).releaseNow());
    }

    /** Takes items from the I/O thread to the handler's, and their completions back. */
    private final class Bridge implements Handler {
        @Override
        public void handle(FeedItem item, Receipt receipt) {
            if (ending.get()) {
                return;
            }
            var unused = CompletableFuture.completedFuture(item)
                    .thenComposeAsync(waited -> handleIfStillOwned(waited, receipt), handling)
                    .whenComplete((wasHandled, failure) -> {
                        if (failure != null) {
                            end(failure instanceof CompletionException ? failure.getCause() : failure);
                            ClientHooks.onCore(client, ignored -> receipt.abandoned());
                        } else if (wasHandled) {
                            ClientHooks.onCore(client, ignored -> receipt.handled());
                        }
                    });
        }

        private CompletionStage<Boolean> handleIfStillOwned(FeedItem item, Receipt receipt) {
            handlerThread = Thread.currentThread();
            return ending.get() || !receipt.begin()
                    ? CompletableFuture.completedFuture(false)
                    : handler.apply(item).thenApply(ignored -> true);
        }

        @Override
        public void groupExists() {
            incarnation = requireNonNull(core).incarnation();
            groupExists.complete(true);
        }

        @Override
        public void failed(Response.Failure failure) {
            end(ClientHooks.exception(failure.code(), failure.message()));
        }

        @Override
        public void broke(RuntimeException cause) {
            LOG.log(System.Logger.Level.ERROR, "a worker of the feed has failed, and is ended", cause);
            end(cause);
        }
    }
}
