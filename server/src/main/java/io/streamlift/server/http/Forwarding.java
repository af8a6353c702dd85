package io.streamlift.server.http;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.NodeCalls;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A set of tails or a worker of the feed lives on the node that has its connection, but a balancer may send a request about it to any
 * node. So its id names its node, and the others pass such requests on. They use the native port, since nodes need not reach each other's
 * HTTP ports.
 *
 * @param self this node's id
 * @param takesRequests whether there is a node with that id, and it is known to understand a forwarded request
 */
record Forwarding(int self, IntPredicate takesRequests) {
    static final Forwarding NONE = new Forwarding(NodeList.NOBODY, _ -> false);

    private static final Duration DEADLINE = Duration.ofMillis(1_800);
    private static final Pattern ID = Pattern.compile("([0-9]{1,9})_[-0-9a-f]{36}");
    private static final Pattern LINE =
            Pattern.compile("PATCH /v1/tails/" + ID + "|POST /v1/feed/workers/" + ID + "/ack");

    String newId() {
        return self + "_" + UUID.randomUUID();
    }

    /** The answer of the node that the id names, unless that is this one or none. */
    Optional<CompletableFuture<Reply>> ifElsewhere(String id, ApiRequest request, StreamliftClient client) {
        Matcher parts = ID.matcher(id);
        int owner = parts.matches() ? Integer.parseInt(parts.group(1)) : self;
        return owner != self && takesRequests.test(owner)
                ? Optional.of(send(owner, request, client))
                : Optional.empty();
    }

    static boolean isForwardable(Request.Forward request) {
        return LINE.matcher(request.method() + " " + request.uri()).matches()
                && request.token().chars().noneMatch(Character::isISOControl);
    }

    static Response answer(Request.Forward request, Reply.Whole reply) {
        List<String> headers = reply.headers().entrySet().stream()
                .flatMap(header -> Stream.of(header.getKey(), header.getValue()))
                .toList();
        return new Response.Forwarded(request.id(), reply.status(), headers, reply.body());
    }

    private static CompletableFuture<Reply> send(int owner, ApiRequest request, StreamliftClient client) {
        String path = "/" + String.join("/", request.path());
        LongFunction<Request.Forward> forward =
                id -> new Request.Forward(id, request.head().method().name(), path, request.token(), request.body());
        StreamliftClient asker = client.withDeadline(request.requester().timeLeft(DEADLINE));
        return NodeCalls.forward(asker, owner, forward).thenApply(answer -> {
            Map<String, String> headers = new HashMap<>();
            for (int i = 0; i + 1 < answer.headers().size(); i += 2) {
                headers.put(answer.headers().get(i), answer.headers().get(i + 1));
            }
            return new Reply.Whole(answer.status(), Json.CONTENT_TYPE, headers, answer.json());
        });
    }
}
