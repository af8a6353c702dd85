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
import org.jspecify.annotations.Nullable;

/** A subscription that one thread pulls events from. What it has not pulled is bounded by the subscription window. */
public final class EventCursor implements AutoCloseable {
    private final BlockingQueue<Supplier<List<StoredEvent>>> arrivals = new LinkedBlockingQueue<>();
    private final Subscription subscription;
    private final Checkpoint start;

    /** The last that {@link #poll} has returned. */
    private @Nullable EventBatch polled;

    private long firstKept;

    EventCursor(Function<SubscriptionListener, Subscription> subscribe) {
        CompletableFuture<Checkpoint> opened = new CompletableFuture<>();
        subscription = subscribe.apply(new SubscriptionListener() {
            @Override
            public boolean wantsStart() {
                return true;
            }

            @Override
            public void onStart(Checkpoint checkpoint) {
                opened.complete(checkpoint);
            }

            @Override
            public void onEvents(EventBatch batch) {
                Runnable release = batch.hold();
                arrivals.add(() -> {
                    release.run();
                    polled = batch;
                    return batch.events();
                });
            }

            @Override
            public void onTruncated(long position) {
                // In its turn, so that no event before it is polled afterwards.
                arrivals.add(() -> {
                    firstKept = position;
                    return List.of();
                });
            }

            @Override
            public void onError(StreamliftException error) {
                opened.completeExceptionally(error);
                failFromNowOn(error);
            }
        });
        start = BlockingClient.await(opened);
    }

    /** The position of the first event that this cursor gives. */
    public long startPosition() {
        return start.nextPosition();
    }

    /** What to store once all the events that have been polled are handled. Before the first, it is where this cursor starts. */
    public Checkpoint checkpoint() {
        return polled == null ? start : polled.checkpoint();
    }

    /** What to store once this one of the events that were polled last has been handled. */
    public Checkpoint checkpointAfter(StoredEvent event) {
        return polled == null ? Checkpoint.after(event) : polled.checkpointAfter(event);
    }

    /** The last {@link SubscriptionListener#onTruncated} that polling has reached, or 0. */
    public long firstKept() {
        return firstKept;
    }

    /**
     * The next events, or none if none came in that time.
     *
     * @throws StreamliftException once the subscription has ended and all that it delivered has been taken
     */
    public List<StoredEvent> poll(Duration timeout) throws InterruptedException {
        BlockingClient.requireThreadThatMayWait();
        long begunNanos = System.nanoTime();
        List<StoredEvent> events = List.of();
        // A truncation arrives as no events.
        while (events.isEmpty()) {
            long leftMillis = timeout.toMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - begunNanos);
            Supplier<List<StoredEvent>> arrival = arrivals.poll(leftMillis, TimeUnit.MILLISECONDS);
            if (arrival == null) {
                break;
            }
            events = arrival.get();
        }
        return events;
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
