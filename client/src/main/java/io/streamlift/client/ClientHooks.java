package io.streamlift.client;

import io.streamlift.client.core.ClientCore;
import io.streamlift.client.core.Consent;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** How a node's gateway, the feed and the mirror drive a client. It is no part of the API for applications, and may change in any release. */
public final class ClientHooks {
    private ClientHooks() {}

    /** Reaches the node at the first seed, since its advertised address may work only from outside. */
    public static StreamliftClient connectInside(String advertised, ClientOptions options) {
        return StreamliftClient.start(
                options, Map.of(advertised, options.seeds().get(0)));
    }

    /** The client, with the same connections. It sends no attempt at an append, a change of retention or an admin request without the consent. */
    public static StreamliftClient withConsent(StreamliftClient client, Consent given) {
        return client.withConsent(given);
    }

    /**
     * The client, with the same connections. Nodes give each caller its own share of their room for subscriptions, if the client
     * is the cluster's admin. The client keeps one caller's crowd of appends or reads from holding up the others'.
     *
     * @param caller is told from others by its hash code
     */
    public static StreamliftClient onBehalfOf(StreamliftClient client, Object caller) {
        return client.onBehalfOf(caller);
    }

    /** The client's admin, whose every request passes through {@code amend} before it is sent. */
    public static Admin adminOf(StreamliftClient client, UnaryOperator<AdminRequest> amend) {
        return new Admin(client, amend);
    }

    /** Sends the node of that id a request, which is made anew from the id of each attempt. */
    public static <T extends Response> CompletableFuture<T> askNode(
            StreamliftClient client, int node, LongFunction<Request> question, Class<T> kind) {
        return client.askNode(node, question, kind);
    }

    /** A read that also tells whether it has reached an end of the stream. */
    public static CompletableFuture<ReadPage> readPage(
            StreamliftClient client, String stream, long from, int limit, boolean backward) {
        return client.readPage(stream, from, limit, backward);
    }

    /** As the client's own method, but each event is first offered to the caller, who may have no room for it. */
    public static CompletableFuture<List<HeadWithEvent>> headsWithLastEvents(
            StreamliftClient client, List<String> streams, Predicate<StoredEvent> takesRoom) {
        return client.headsWithLastEvents(streams, takesRoom);
    }

    /** As the client's own method, but the erasure's event has that id, by which a retry is recognised. */
    public static CompletableFuture<Long> erase(StreamliftClient client, String stream, List<Long> positions, UUID id) {
        return client.erase(stream, positions, id);
    }

    /** Runs the task on the first I/O thread, in order with other such tasks. It must not block. */
    public static void onCore(StreamliftClient client, Consumer<ClientCore> task) {
        client.onCore(task);
    }

    public static StreamliftException exception(ErrorCode code, String message) {
        return new StreamliftException(code, message);
    }
}
