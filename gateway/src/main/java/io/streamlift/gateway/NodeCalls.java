package io.streamlift.gateway;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.HeadWithEvent;
import io.streamlift.client.ReadPage;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;

/** Calls that an API makes with an admitted request's client, and that applications cannot make. */
public final class NodeCalls {
    private NodeCalls() {}

    /** A read that also tells whether it has reached an end of the stream. */
    public static CompletableFuture<ReadPage> readPage(
            StreamliftClient client, String stream, long from, int limit, boolean backward) {
        return ClientHooks.readPage(client, stream, from, limit, backward);
    }

    /** Pins each event in that share as it arrives. A stream whose event finds no room fails as refused. */
    public static CompletableFuture<List<HeadWithEvent>> headsWithLastEvents(
            StreamliftClient client, List<String> streams, Budget.Share memory) {
        return ClientHooks.headsWithLastEvents(
                client, streams, event -> memory.pin(event.event().heapBytes()));
    }

    /**
     * Attempts with the same key and positions are one erasure, unless the key is empty. If its record has gone since, as by a limit on the
     * count, there is a new one.
     */
    public static CompletableFuture<Long> erase(
            StreamliftClient client, String stream, List<Long> positions, String key) {
        if (key.isEmpty()) {
            return client.erase(stream, positions);
        }
        UUID id = UUID.nameUUIDFromBytes((key + positions).getBytes(StandardCharsets.UTF_8));
        return ClientHooks.erase(client, stream, positions, id)
                .exceptionallyCompose(
                        failure -> String.valueOf(failure.getMessage()).endsWith(Response.Failure.PLACE_IS_GONE)
                                ? client.erase(stream, positions)
                                : CompletableFuture.failedFuture(failure));
    }

    /** Sends the request at most once, since a repeat could make a tail start again. It fails as refused if it was not sent, or else as unknown. */
    public static CompletableFuture<Response.Forwarded> forward(
            StreamliftClient client, int node, LongFunction<Request.Forward> request) {
        AtomicBoolean sent = new AtomicBoolean();
        // The client's retry asks something harmless, whose answer fails the call.
        LongFunction<Request> once = id -> sent.getAndSet(true) ? new Request.AskVersion(id) : request.apply(id);
        return ClientHooks.askNode(client, node, once, Response.Forwarded.class).exceptionally(_ -> {
            throw ClientHooks.exception(
                    sent.get() ? ErrorCode.UNKNOWN : ErrorCode.REFUSED,
                    "the node that has your connection did not answer this one");
        });
    }
}
