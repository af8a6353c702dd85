package io.streamlift.sim.check;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Times a node's side of one client connection: P4's two seconds, and P7's "never silent".
 *
 * <p>It stands at the node's door, since a client's own timeouts and retries would hide a node that sits on a request.
 * Time counts only while the node itself runs; its disk, its peers and the registry may be in any state.
 */
public final class SessionWatch {
    /** What the watch must know of the world around the connection. */
    public interface Surroundings {
        /** Since when the node has been running unpaused, or {@code Long.MAX_VALUE} if it is not. */
        long healthySinceNanos();

        boolean wasMovingSince(StreamName stream, long sinceNanos);

        StreamHistory history(StreamName stream);
    }

    private static final Duration APPEND_IN_PROMOTION = Duration.ofSeconds(2);
    /** The design names no figure for these two. They are several times what any of its timeouts add up to. */
    private static final Duration ANY_REQUEST = Duration.ofSeconds(10);

    private static final Duration SILENT_TAIL = Duration.ofSeconds(10);
    private static final long NEVER = Long.MAX_VALUE;

    private record Waiting(Request.Routed request, long sinceNanos) {}

    private static final class Tail {
        final StreamName stream;
        long creditBytes;
        long next = NEVER;
        long owedSinceNanos = NEVER;

        Tail(StreamName stream, long creditBytes) {
            this.stream = stream;
            this.creditBytes = creditBytes;
        }
    }

    private final World world;
    private final String node;
    private final Surroundings surroundings;
    private final Map<Long, Waiting> waiting = new LinkedHashMap<>();
    private final Map<Long, Tail> tails = new LinkedHashMap<>();

    public SessionWatch(World world, String node, Surroundings surroundings) {
        this.world = world;
        this.node = node;
        this.surroundings = surroundings;
    }

    public void received(Request request) {
        if (request instanceof Request.Routed routed) {
            waiting.put(routed.id(), new Waiting(routed, world.nowNanos()));
        }
        if (request instanceof Request.Subscribe subscribe) {
            tails.put(subscribe.id(), new Tail(subscribe.stream(), subscribe.creditBytes()));
        } else if (request instanceof Request.Credit credit && tails.containsKey(credit.id())) {
            requireNonNull(tails.get(credit.id())).creditBytes += credit.bytes();
        } else if (request instanceof Request.Unsubscribe) {
            tails.remove(request.id());
            waiting.remove(request.id());
        }
    }

    public void answered(Response response) {
        if (response instanceof Response.Deferred) {
            // It only says that the request still waits.
            return;
        }
        Waiting request = waiting.remove(response.id());
        if (request != null) {
            requireInTime(request);
        }
        Tail tail = tails.get(response.id());
        if (tail != null) {
            switch (response) {
                case Response.Subscribed subscribed -> tail.next = subscribed.from();
                case Response.Delivery delivery -> deliver(tail, delivery);
                default -> tails.remove(response.id());
            }
        }
    }

    /** Call this a few times a second. A node owes no deliveries to a client that is not taking them. */
    public void patrol(boolean writable) {
        waiting.values().forEach(this::requireInTime);
        for (Tail tail : tails.values()) {
            long end = surroundings.history(tail.stream).knownEnd();
            boolean owed = writable && tail.creditBytes > 0 && tail.next < end;
            tail.owedSinceNanos = owed ? Math.min(tail.owedSinceNanos, world.nowNanos()) : NEVER;
            if (exceeds(tail.owedSinceNanos, SILENT_TAIL)) {
                throw new Violation(
                        "P7",
                        "%s: a tail on %s is silent at %d, though the stream has reached %d"
                                .formatted(tail.stream, node, tail.next, end));
            }
        }
    }

    private void deliver(Tail tail, Response.Delivery delivery) {
        if (delivery.firstPosition() != tail.next) {
            throw new Violation(
                    "P7",
                    "%s: %s delivered %d to a tail at %d"
                            .formatted(tail.stream, node, delivery.firstPosition(), tail.next));
        }
        tail.next += delivery.events().count();
        tail.creditBytes -= delivery.events().sizeBytes();
        tail.owedSinceNanos = NEVER;
    }

    private void requireInTime(Waiting waited) {
        Request.Routed request = waited.request;
        boolean lateInPromotion = request instanceof Request.Append
                && exceeds(waited.sinceNanos, APPEND_IN_PROMOTION)
                && surroundings.wasMovingSince(request.stream(), waited.sinceNanos);
        if (lateInPromotion || exceeds(waited.sinceNanos, ANY_REQUEST)) {
            throw new Violation(
                    lateInPromotion ? "P4" : "answers",
                    "%s: %s has left %s #%d unanswered for %d ms"
                            .formatted(
                                    request.stream(),
                                    node,
                                    request.getClass().getSimpleName(),
                                    request.id(),
                                    (world.nowNanos() - waited.sinceNanos) / 1_000_000));
        }
    }

    private boolean exceeds(long sinceNanos, Duration limit) {
        return Math.max(sinceNanos, surroundings.healthySinceNanos()) < world.nowNanos() - limit.toNanos();
    }
}
