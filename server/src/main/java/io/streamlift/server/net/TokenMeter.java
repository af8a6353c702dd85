package io.streamlift.server.net;

import io.streamlift.gateway.access.Denial;
import io.streamlift.gateway.access.Quota;
import io.streamlift.gateway.access.Turns;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Charges one native connection to its token's {@link Quota}. Requests pass on the connection's loop, and answers on any. */
final class TokenMeter {
    /** This leaves a read time to be answered within two seconds. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A tail that waits asks again several times within this. */
    private static final long SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Quota quota;
    private final Executor loop;
    private final Consumer<Request> serve;
    private final Consumer<List<Response>> answers;

    /** By the ids of the reads that have them. */
    private final Map<Long, Turns.Turn> turns = new ConcurrentHashMap<>(0);

    private int countedIn = -1;
    private volatile boolean closed;

    /** {@code serve} is given each read that has had to wait for its turn. */
    TokenMeter(Quota quota, Executor loop, Consumer<Request> serve, Consumer<List<Response>> answers) {
        this.quota = quota;
        this.loop = loop;
        this.serve = serve;
        this.answers = answers;
    }

    /** Charges the request, or returns its refusal. What only keeps a connection or a tail going is free. */
    @Nullable
    Response charge(Request request) {
        if (request instanceof Request.Ping
                || request instanceof Request.Deadline
                || request instanceof Request.FetchView
                || request instanceof Request.Credit
                || request instanceof Request.Unsubscribe) {
            return null;
        }
        countedIn = quota.noteBusy(countedIn);
        try {
            quota.admit(
                    switch (request) {
                        case Request.Append append -> append.events().sizeBytes();
                        case Request.Restore restore -> restore.events().sizeBytes();
                        case Request.Retain retain -> retain.metadataBytes();
                        default -> 0;
                    });
            return null;
        } catch (Denial over) {
            return refusal(request, over);
        }
    }

    /** Says whether the request is a read that must wait for its turn. It is then served or refused later. */
    boolean holdsBack(Request request) {
        if (!(request instanceof Request.Read read)) {
            return false;
        }
        CompletableFuture<Turns.Turn> granted =
                quota.turns().takeForRead(read.limit(), System.nanoTime() + PATIENCE_NANOS, loop);
        if (granted.state() == CompletableFuture.State.SUCCESS) {
            keep(read, granted.resultNow());
            return false;
        }
        var _ = granted.whenComplete((turn, failure) -> {
            if (failure != null) {
                answers.accept(List.of(refusal(read, Denial.in(failure))));
            } else if (closed) {
                turn.end();
            } else {
                keep(read, turn);
                serve.accept(read);
            }
        });
        return true;
    }

    /** Charges answers that are about to be sent, and returns what to send. */
    List<Response> sending(List<Response> responses) {
        List<Response> sent = new ArrayList<>(responses.size());
        responses.forEach(response -> sent.add(sending(response)));
        return sent;
    }

    private Response sending(Response response) {
        switch (response) {
            case Response.Page page ->
                quota.turns().pageSent(page.events().count(), page.events().sizeBytes());
            case Response.Delivery delivery -> quota.sent(delivery.events().sizeBytes());
            case Response.Window window -> {
                return window.withRequests(quota.shareOf(window.requests()));
            }
            default -> {}
        }
        Turns.Turn turn = turns.isEmpty() ? null : turns.remove(response.id());
        if (turn != null) {
            turn.end();
        }
        return response;
    }

    boolean pausesTails() {
        return quota.pauseNanos() > 0;
    }

    boolean resumesTailsSoon() {
        return quota.pauseNanos() <= SOON_NANOS;
    }

    long timesTailsPaused() {
        return quota.timesPaused();
    }

    void close() {
        closed = true;
        turns.values().forEach(Turns.Turn::end);
    }

    private void keep(Request.Read read, Turns.Turn turn) {
        if (!turn.isFree()) {
            turns.put(read.id(), turn);
        }
    }

    private static Response refusal(Request request, Denial denial) {
        return request instanceof Request.Administer
                ? new Response.Administered(request.id(), new RegistryReply.Unavailable(denial.reason()))
                : new Response.Failure(request.id(), ErrorCode.REFUSED, denial.reason());
    }
}
