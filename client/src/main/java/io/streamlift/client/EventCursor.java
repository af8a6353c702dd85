package io.streamlift.client;

import io.streamlift.protocol.stream.StoredEvent;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** A subscription that one thread pulls events from. What it has not pulled is bounded by the subscription window. */
public final class EventCursor implements AutoCloseable {
    private final BlockingQueue<Supplier<List<StoredEvent>>> arrivals = new LinkedBlockingQueue<>();
    private final Subscription subscription;
    private final long startPosition;

    EventCursor(Function<SubscriptionListener, Subscription> subscribe) {
        CompletableFuture<Long> opened = new CompletableFuture<>();
        subscription = subscribe.apply(new SubscriptionListener() {
            @Override
            public void onOpen(long position) {
                opened.complete(position);
            }

            @Override
            public void onEvents(EventBatch batch) {
                Runnable release = batch.hold();
                arrivals.add(() -> {
                    release.run();
                    return batch.events();
                });
            }

            @Override
            public void onError(StreamliftException error) {
                opened.completeExceptionally(error);
                failFromNowOn(error);
            }
        });
        startPosition = BlockingClient.await(opened);
    }

    /** The position of the first event that this cursor gives. */
    public long startPosition() {
        return startPosition;
    }

    /**
     * The next events, or none if none came in that time.
     *
     * @throws StreamliftException once the subscription has ended and all that it delivered has been taken
     */
    public List<StoredEvent> poll(Duration timeout) throws InterruptedException {
        BlockingClient.requireThreadThatMayWait();
        Supplier<List<StoredEvent>> arrival = arrivals.poll(timeout.toMillis(), TimeUnit.MILLISECONDS);
        return arrival == null ? List.of() : arrival.get();
    }

    @Override
    public void close() {
        subscription.close();
    }

    private void failFromNowOn(StreamliftException error) {
        arrivals.add(() -> {
            failFromNowOn(error);
            throw error;
        });
    }
}
