package io.streamlift.client;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.client.nio.IoLoop;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * {@link StreamliftClient}'s operations for a thread that may wait. They throw {@link StreamliftException} where a
 * future would fail. Each ends by its deadline, and an interrupt does not cut it short: an append that was abandoned
 * half way would have no known outcome.
 */
public final class BlockingClient {
    private final StreamliftClient client;

    BlockingClient(StreamliftClient client) {
        this.client = client;
    }

    /** Waits for any of the client's futures, and throws its failure as it is. */
    public static <T> T await(CompletableFuture<T> future) {
        requireThreadThatMayWait();
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    public AppendResult append(String stream, List<Event> events) {
        return append(stream, StreamliftClient.ANY_POSITION, events);
    }

    public AppendResult append(String stream, long expected, List<Event> events) {
        requireThreadThatMayWait();
        return await(client.append(stream, expected, events));
    }

    public long erase(String stream, Collection<Long> positions) {
        requireThreadThatMayWait();
        return await(client.erase(stream, positions));
    }

    public List<StoredEvent> read(String stream, long from, int limit) {
        return await(client.read(stream, from, limit));
    }

    public List<StoredEvent> readBackward(String stream, long from, int limit) {
        return await(client.readBackward(stream, from, limit));
    }

    /** Returns once the subscription is open, so that no later append can be missed by one that starts at the end. */
    public EventCursor subscribe(String stream, long from) {
        requireThreadThatMayWait();
        return new EventCursor(listener -> client.subscribe(stream, from, listener));
    }

    /** The same, from the {@link #positionAt} that time. */
    public EventCursor subscribe(String stream, Instant time) {
        Place place = await(client.placeAt(stream, time));
        return new EventCursor(
                listener -> client.resume(stream, place.position(), place.recoveryEpoch(), true, listener));
    }

    /** The same, from a stored checkpoint. Throws {@link StreamliftException} as lost if the stream has another history by now. */
    public EventCursor resume(String stream, Checkpoint from) {
        requireThreadThatMayWait();
        return new EventCursor(listener -> client.resume(stream, from, true, listener));
    }

    /** Every stream that {@link StreamliftClient#list} finds. Pages are fetched as they are needed. */
    public Stream<StreamPage.Entry> list(String prefix) {
        int limit = AdminRequest.ListByPrefix.MAX_LIMIT;
        return Stream.iterate(
                        Optional.of(await(client.list(prefix, null, limit))),
                        Optional::isPresent,
                        page -> page.map(StreamPage::after).map(after -> await(client.list(prefix, after, limit))))
                .flatMap(page -> page.orElseThrow().streams().stream());
    }

    public List<Head> heads(List<String> streams) {
        return await(client.heads(streams));
    }

    public List<HeadWithEvent> headsWithLastEvents(List<String> streams) {
        return await(client.headsWithLastEvents(streams));
    }

    public long positionAt(String stream, Instant time) {
        return await(client.positionAt(stream, time));
    }

    public StreamInfo describe(String stream) {
        return await(client.describe(stream));
    }

    public Response.Inspected inspect(String node, String stream) {
        return await(client.inspect(node, stream));
    }

    static void requireThreadThatMayWait() {
        check(!IoLoop.isLoopThread(), "a callback must not wait: it runs on the thread that would bring the answer");
    }
}
