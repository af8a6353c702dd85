package io.streamlift.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.streamlift.client.StreamliftException;
import io.streamlift.gateway.sharing.SharedBatch;
import io.streamlift.gateway.sharing.SharedTail;
import io.streamlift.gateway.sharing.TailListener;
import io.streamlift.gateway.sharing.TailStart;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** One stream's tail as server-sent events. A reader that is cut off resumes from its last id. */
final class EventStream implements TailListener {
    /** Twice a subscription's window, so only a reader that is slower than others of its stream has to pause. */
    private static final int MAX_BACKLOG_BYTES = 256 << 10;

    /** A refused reader comes back after a random time in this range, so that a crowd of them does not return at once. */
    private static final int MIN_RETRY_MILLIS = 1_000;

    private static final int MAX_RETRY_MILLIS = 3_000;

    /** A reader that is told "lost" should close its tail. One that does not comes back with the same id, so that must be rare. */
    private static final int LOST_RETRY_MILLIS = 600_000;

    private static final Pattern EVENTS_URI = Pattern.compile("/v1/streams/[^/?]+/events(\\?.*)?");

    private final SseResponse response;
    private final Traffic traffic;
    private final Reply.Tail asked;
    private final SseText.Format format;
    private final Consumer<StreamliftException> failedToOpen;
    private volatile boolean open;

    /** Until the tail is open nothing has been sent, so {@code failedToOpen} can still answer with a status. */
    EventStream(SseResponse.Connection connection, Reply.Tail asked, Consumer<StreamliftException> failedToOpen) {
        this.response = new SseResponse(connection, asked.client(), asked.caller(), MAX_BACKLOG_BYTES);
        this.traffic = connection.traffic();
        this.asked = asked;
        this.format = SseText.Format.ofOneStream(asked.ids());
        this.failedToOpen = failedToOpen;
    }

    static boolean isAskedFor(HttpRequest request) {
        return request.method().equals(HttpMethod.GET)
                && request.headers().get(HttpHeaderNames.ACCEPT, "").contains(SseText.CONTENT_TYPE)
                && EVENTS_URI.matcher(request.uri()).matches();
    }

    /**
     * A temporary refusal, as a tail that ends at once with that error. A standard EventSource reconnects when a tail ends,
     * but gives up for good at any status other than 200.
     */
    static Reply.Whole endingAtOnce(Reply.Whole refusal) {
        return endingAtOnce(refusal, ThreadLocalRandom.current().nextInt(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS));
    }

    /** An EventSource can read nothing of an answer with another status, so it would stop without knowing why. */
    static Reply.Whole endingAsLost(Reply.Whole loss) {
        return endingAtOnce(loss, LOST_RETRY_MILLIS);
    }

    private static Reply.Whole endingAtOnce(Reply.Whole refusal, int retryMillis) {
        return Reply.ok(
                SseText.CONTENT_TYPE, SseText.message("retry: " + retryMillis + "\nevent: error", refusal.body()));
    }

    /** On the connection's thread. */
    void start() {
        SharedTail tail = response.reader.follow(asked.stream(), asked.start(), asked.create(), this);
        response.watch(asked.caller(), () -> {
            tail.close();
            if (open) {
                traffic.tails.decrementAndGet();
            }
        });
    }

    @Override
    public boolean wantsCheckedStart() {
        return asked.tellsStart() && asked.ids() == EventId.CHECKED;
    }

    @Override
    public void onOpen(TailStart start) {
        open = true;
        traffic.tails.incrementAndGet();
        // Without an id, a reader cut off before its first event would come back at a later end, and miss some.
        // Firefox keeps only the id of a message that has data. The bare field is empty data to it, and no event to a
        // script.
        response.send(SseText.ascii(
                asked.tellsStart() ? "id: " + EventId.before(start) + "\nevent: start\ndata\n\n" : ": open\n\n"));
    }

    @Override
    public void onEvents(SharedBatch batch) {
        response.send(batch, format);
    }

    @Override
    public void onTruncated(long firstKept) {
        if (asked.tellsTruncations()) {
            response.send(SseText.message(
                    "event: truncated", Json.object(out -> out.writeNumberProperty("first_kept", firstKept))));
        }
    }

    @Override
    public void onError(StreamliftException error) {
        if (open) {
            response.endWith(SseText.error(ApiException.of(error, false)));
        } else {
            response.thread().execute(() -> {
                response.abandon();
                failedToOpen.accept(error);
            });
        }
    }
}
