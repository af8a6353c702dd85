package io.streamlift.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.streamlift.client.EventBatch;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Subscription;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.server.access.Denial;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * A tail as server-sent events, each with its {@link EventId}. A batch counts against the subscription's window
 * until the socket has taken it, so a slow reader slows its own subscription. A tail that is evicted from the port's
 * memory is closed, and resumes from its last id.
 *
 * <p>The listener's methods move by way of the connection's worker to its thread, in order.
 */
final class EventStream implements SubscriptionListener {
    static final String CONTENT_TYPE = "text/event-stream";

    /** Keeps proxies from closing a quiet tail, and shows when the reader has gone. */
    private static final int KEEP_ALIVE_SECONDS = 15;

    /** A refused reader comes back after a random time in this range, so that a crowd of them does not return at once. */
    private static final int MIN_RETRY_MILLIS = 1_000;

    private static final int MAX_RETRY_MILLIS = 3_000;

    private static final Pattern EVENTS_URI = Pattern.compile("/v1/streams/[^/?]+/events(\\?.*)?");

    private final Channel channel;
    private final HttpVersion version;
    private final Executor worker;
    private final Traffic traffic;
    private final Budget.Share slot;
    private final Budget.Share backlog;
    private final Consumer<StreamliftException> failedToOpen;
    private Runnable unwatch = () -> {};
    private boolean fromEnd;
    private boolean open;

    /** Touched only where the listener is called. */
    private int recoveryEpoch;

    /** Until the tail is open nothing has been sent, so {@code failedToOpen} can still answer with a status. */
    EventStream(
            Channel channel,
            HttpVersion version,
            Budget.Share slot,
            Executor worker,
            Traffic traffic,
            Consumer<StreamliftException> failedToOpen) {
        this.channel = channel;
        this.version = version;
        this.worker = worker;
        this.traffic = traffic;
        this.failedToOpen = failedToOpen;
        this.slot = slot;
        // Closed behind the opening, whose id a tail from the end needs in order to resume.
        backlog = traffic.memory
                .open(() -> worker.execute(() -> HttpPort.disconnect(channel)))
                .identifyAs(slot);
    }

    static boolean isAskedFor(HttpRequest request) {
        return request.method().equals(HttpMethod.GET)
                && request.headers().get(HttpHeaderNames.ACCEPT, "").contains(CONTENT_TYPE)
                && EVENTS_URI.matcher(request.uri()).matches();
    }

    /**
     * A temporary refusal, as a tail that ends at once with that error. A standard EventSource reconnects when a tail ends,
     * but gives up for good at any status other than 200.
     */
    static Reply.Whole endingAtOnce(Reply.Whole refusal) {
        int retryMillis = ThreadLocalRandom.current().nextInt(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
        return Reply.ok(CONTENT_TYPE, message("retry: " + retryMillis + "\nevent: error", refusal.body()));
    }

    void start(Reply.Tail tail) {
        fromEnd = tail.from() == StreamliftClient.END;
        try {
            StreamliftClient client = tail.client().onBehalfOf(tail.caller().identity(channel.remoteAddress()));
            Subscription subscription = tail.resumes()
                    ? client.resume(tail.stream(), tail.from(), tail.recoveryEpoch(), tail.create(), this)
                    : client.subscribe(tail.stream(), tail.from(), tail.create(), this);
            Runnable forget =
                    tail.caller().onLostAccess(denial -> channel.eventLoop().execute(() -> denied(denial)));
            ChannelFutureListener unsubscribe = _ -> {
                subscription.close();
                backlog.close();
                forget.run();
            };
            var _ = channel.closeFuture().addListener(unsubscribe);
            unwatch = () -> {
                forget.run();
                var _ = channel.closeFuture().removeListener(unsubscribe);
            };
        } catch (StreamliftException invalid) {
            failedToOpen.accept(invalid);
        }
    }

    @Override
    public void onRecoveryEpoch(int epoch) {
        recoveryEpoch = epoch;
    }

    @Override
    public void onOpen(long from) {
        EventId before = new EventId(from - 1, recoveryEpoch);
        inTurn(() -> begin(before));
    }

    @Override
    public void onEvents(EventBatch batch) {
        Runnable release = batch.hold();
        int epoch = recoveryEpoch;
        int bytes = batch.block().sizeBytes();
        // Counted here and not on the worker, whose queue is where the batches would pile up.
        if (!backlog.hold(bytes)) {
            return;
        }
        worker.execute(() -> {
            if (backlog.isClosed()) {
                return;
            }
            byte[] text = messages(batch, epoch);
            int moreBytes = Math.max(0, text.length - bytes);
            if (backlog.hold(moreBytes)) {
                channel.eventLoop().execute(() -> {
                    var _ = send(text).addListener(_ -> {
                        backlog.release(bytes + moreBytes);
                        slot.touch();
                        release.run();
                    });
                });
            }
        });
    }

    @Override
    public void onError(StreamliftException error) {
        inTurn(() -> {
            if (open) {
                var _ = send(message(
                        "event: error", ApiException.of(error, false).toReply().body()));
                var _ = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
                        .addListener(ChannelFutureListener.CLOSE);
            } else {
                unwatch.run();
                failedToOpen.accept(error);
            }
        });
    }

    /** Runs a step on the connection's thread, after the batches that the worker has been given. */
    private void inTurn(Runnable step) {
        worker.execute(() -> channel.eventLoop().execute(step));
    }

    private void begin(EventId before) {
        open = true;
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                // Otherwise nginx holds events back until they fill a buffer.
                .set("x-accel-buffering", "no");
        if (version.equals(HttpVersion.HTTP_1_0)) {
            // It has no chunks: the body ends when the connection does.
            head.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        } else {
            head.headers().set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        var _ = channel.write(head);
        // Without an id, a reader cut off before its first event would come back at a later end, and miss some.
        var _ = send(ascii(fromEnd ? "id: " + before + "\n\n" : ": open\n\n"));
        var keepAlive = channel.eventLoop()
                .scheduleWithFixedDelay(this::keepAlive, KEEP_ALIVE_SECONDS, KEEP_ALIVE_SECONDS, TimeUnit.SECONDS);
        traffic.answered(HttpResponseStatus.OK.code());
        traffic.tails.incrementAndGet();
        var _ = channel.closeFuture().addListener(_ -> {
            keepAlive.cancel(false);
            traffic.tails.decrementAndGet();
        });
    }

    /**
     * Closes without waiting for the reason to be written, which a reader that has stopped could put off for ever. A reader whose
     * token may still be good is sent no error, so that it reconnects.
     */
    private void denied(Denial denial) {
        if (open && denial.kind() != Denial.Kind.UNSURE) {
            var _ = send(
                    message("event: error", ApiException.of(denial).toReply().body()));
            var _ = channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
        }
        var _ = channel.close();
    }

    private void keepAlive() {
        var _ = send(ascii(":\n\n")).addListener(_ -> slot.touch());
    }

    private ChannelFuture send(byte[] text) {
        return channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(text)));
    }

    private static byte[] messages(EventBatch batch, int recoveryEpoch) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        for (StoredEvent event : batch.events()) {
            text.writeBytes(message(
                    "id: " + new EventId(event.position(), recoveryEpoch),
                    Json.object(out -> EventJson.write(event, out))));
        }
        return text.toByteArray();
    }

    private static byte[] message(String fields, byte[] json) {
        byte[] head = ascii(fields + "\ndata: ");
        return ByteBuffer.allocate(head.length + json.length + 2)
                .put(head)
                .put(json)
                .put(ascii("\n\n"))
                .array();
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
