package io.streamlift.server.http;

import io.netty.channel.Channel;
import io.netty.util.concurrent.ScheduledFuture;
import io.streamlift.client.StreamliftException;
import io.streamlift.feed.FeedWorker;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.QuotaUser;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.budget.Budget;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker of a group of the feed, which this node runs for as long as one answer lasts. It numbers the items as it sends them, and
 * an item is handled once the caller has acknowledged its number. Its state belongs to the connection's thread.
 */
final class SseWorker {
    /** So that the texts of one worker's items take about a third of the port's memory at most. */
    private static final long MEMORY_BYTES_PER_ITEM = 256 << 10;

    /** A caller that has stopped would otherwise keep its partitions from the group's other workers. */
    private static final int ACKNOWLEDGE_WITHIN_SECONDS = 60;

    /** A caller that sends heartbeats does so every two seconds. While it is silent, its worker is paused too, and renews no lease. */
    private static final int HEARTBEAT_WITHIN_SECONDS = 4;

    private record Unsent(FeedItemText text, CompletableFuture<Boolean> acknowledged) {}

    private final String id;
    private final Channel channel;
    private final Traffic traffic;
    private final Reply.Worker asked;
    private final QuotaUser quota;
    private final SseResponse response;
    private final Budget.Share place;
    private final CompletableFuture<Boolean> opened = new CompletableFuture<>();

    private final SentItems sent = new SentItems();

    /** Those that wait for the token's limit of bytes, oldest first. The worker's window bounds it. */
    private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();

    private @Nullable FeedWorker worker;
    private @Nullable ScheduledFuture<?> stallCheck;
    private long heardNanos;
    private boolean ended;

    SseWorker(SseResponse.Connection connection, Reply.Worker asked) {
        this.asked = asked;
        quota = new QuotaUser(asked.caller().quota());
        channel = connection.channel();
        traffic = connection.traffic();
        id = traffic.forwarding.newId();
        response = new SseResponse(connection, asked.client(), asked.caller(), 0);
        // It is only ever pinned, so it is never evicted.
        place = traffic.tailsInSets.open(() -> {}).identifyAs(connection.slot());
    }

    /** On the connection's thread. {@code refuse} answers in its place, if the worker cannot start. */
    void start(Consumer<Throwable> refuse) {
        response.watch(asked.caller(), this::end);
        var _ = CompletableFuture.completedFuture(asked.group())
                .thenCompose(group -> {
                    if (ended
                            || !place.pin(
                                    charge(GroupWorker.leastBytes(asked.feed().setting())))) {
                        throw ApiException.refused("this node runs as many workers as it has room for; try another");
                    }
                    return group.window((int) (traffic.memory.capacity() / MEMORY_BYTES_PER_ITEM))
                            .join(asked.feed(), new PinnedRoom(), this::hand);
                })
                .whenCompleteAsync(
                        (started, failure) -> {
                            if (failure == null) {
                                open(started);
                            } else {
                                end();
                                place.close();
                                response.abandon();
                                refuse.accept(failure);
                            }
                        },
                        response.thread());
    }

    boolean belongsTo(Caller other) {
        return asked.caller().equals(other);
    }

    /** Gives the number of items that have been sent and are still unacknowledged. */
    CompletableFuture<Integer> acknowledge(long through, List<Long> also) {
        return CompletableFuture.supplyAsync(
                () -> {
                    if (ended) {
                        throw notFound();
                    }
                    heardNanos = System.nanoTime();
                    sent.acknowledge(through, also);
                    return sent.unacknowledged();
                },
                response.thread());
    }

    static ApiException notFound() {
        return ApiException.notFound("there is no such worker; start a new one, and its items come again");
    }

    private void open(FeedWorker started) {
        worker = started;
        // Not with the connection, or a caller that hangs up at once could start any number.
        var _ = started.ended().whenComplete((_, _) -> place.close());
        if (ended) {
            started.stop();
            opened.complete(true);
            return;
        }
        traffic.feedWorkers.put(id, this);
        heardNanos = System.nanoTime();
        response.send(SseText.message("event: worker", Json.object(out -> {
            out.writeStringProperty("id", id);
            out.writeStringProperty("incarnation", Long.toString(started.incarnation()));
        })));
        stallCheck = channel.eventLoop().scheduleWithFixedDelay(this::endIfStalled, 1, 1, TimeUnit.SECONDS);
        var _ = started.ended().whenCompleteAsync((_, failure) -> fail(errorOf(failure)), response.thread());
        opened.complete(true);
    }

    /** On the worker's own thread, which so takes the making of JSON off the connection's. */
    private CompletableFuture<Boolean> hand(FeedItem item) {
        // The node has read it with every right, and by a checkpoint that the caller can write.
        if (item instanceof FeedItem.OfStream about && !asked.caller().may(Right.READ, about.stream())) {
            throw ApiException.forbidden("the group names a stream that this token may not read");
        }
        FeedItemText text = FeedItemText.of(item);
        CompletableFuture<Boolean> acknowledged = new CompletableFuture<>();
        var _ = opened.thenRunAsync(() -> send(text, acknowledged), response.thread());
        return acknowledged;
    }

    private void send(FeedItemText text, CompletableFuture<Boolean> acknowledged) {
        if (ended) {
            acknowledged.cancel(false);
            return;
        }
        unsent.add(new Unsent(text, acknowledged));
        if (unsent.size() == 1) {
            sendWhatTheLimitAllows();
        }
    }

    private void sendWhatTheLimitAllows() {
        while (!unsent.isEmpty()) {
            long pauseNanos = quota.pauseNanos();
            if (pauseNanos > 0) {
                var _ = channel.eventLoop().schedule(this::sendWhatTheLimitAllows, pauseNanos, TimeUnit.NANOSECONDS);
                return;
            }
            Unsent next = unsent.remove();
            byte[] message = next.text().message(sent.add(next.acknowledged()));
            quota.sent(message.length);
            response.send(message);
        }
    }

    private void endIfStalled() {
        if (traffic.cutOff.holds()) {
            fail(ApiException.cutOff());
        } else if (sent.waitingNanos() > TimeUnit.SECONDS.toNanos(ACKNOWLEDGE_WITHIN_SECONDS)) {
            fail(ApiException.refused("an item has not been acknowledged for " + ACKNOWLEDGE_WITHIN_SECONDS + " s"));
        } else if (asked.heartbeats() && worker != null) {
            worker.setPaused(System.nanoTime() - heardNanos > TimeUnit.SECONDS.toNanos(HEARTBEAT_WITHIN_SECONDS));
        }
    }

    private static ApiException errorOf(@Nullable Throwable failure) {
        return switch (failure instanceof CompletionException ? failure.getCause() : failure) {
            case ApiException own -> own;
            case StreamliftException known -> ApiException.of(known, false);
            case null, default ->
                ApiException.refused("the worker has ended" + (failure == null ? "" : ": " + failure));
        };
    }

    private void fail(ApiException why) {
        if (!ended) {
            end();
            response.endWith(SseText.error(why));
        }
    }

    private void end() {
        ended = true;
        traffic.feedWorkers.remove(id);
        if (stallCheck != null) {
            stallCheck.cancel(false);
        }
        if (worker != null) {
            worker.stop();
        }
        sent.abandon();
        unsent.forEach(item -> item.acknowledged().cancel(false));
        unsent.clear();
    }

    /** The budget counts half as much again as the heap that is taken. */
    private static long charge(long heapBytes) {
        return heapBytes + heapBytes / 2;
    }

    private final class PinnedRoom implements Room {
        @Override
        public boolean take(long bytes) {
            return place.pin(charge(bytes));
        }

        @Override
        public void giveBack(long bytes) {
            place.release(charge(bytes));
        }
    }
}
