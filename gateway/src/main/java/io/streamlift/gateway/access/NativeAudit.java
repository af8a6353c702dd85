package io.streamlift.gateway.access;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Audits one connection to the native port. Its admin requests are given their caller. Its erasures and deletions for good are watched, and
 * the answer to one that was made waits for its note. Requests pass on the connection's loop, and answers on any.
 */
public final class NativeAudit {
    /** A deletion has no positions. */
    private record Watched(StreamName stream, long[] positions) {}

    private final Auditor auditor;
    private final Caller caller;
    private final Consumer<List<Response>> answers;

    /** By the ids of their requests. */
    private final Map<Long, Watched> watched = new ConcurrentHashMap<>(0);

    /** {@code answers} is given those that it refuses or has held back. */
    public NativeAudit(Auditor auditor, Caller caller, Consumer<List<Response>> answers) {
        this.auditor = auditor;
        this.caller = caller;
        this.answers = answers;
    }

    /** To be given each request before its rights are checked. */
    public Request attribute(Request request) {
        return request instanceof Request.Administer(long id, AdminRequest asked)
                ? new Request.Administer(id, auditor.attribute(caller, asked))
                : request;
    }

    /** Takes the requests that the caller may make, and returns those to serve. */
    public List<Request> watch(List<Request> allowed) {
        List<Request> served = allowed;
        for (Request request : allowed) {
            Watched change = changeIn(request);
            if (change != null) {
                try {
                    auditor.requireRoom();
                    noteDoubt(watched.put(request.id(), change));
                } catch (Denial full) {
                    answers.accept(List.of(new Response.Failure(request.id(), ErrorCode.REFUSED, full.reason())));
                    served = served.stream()
                            .filter(other -> other.id() != request.id())
                            .toList();
                }
            }
        }
        return served;
    }

    /** Returns the answers that can be sent at once. */
    public List<Response> sending(List<Response> responses) {
        return watched.isEmpty()
                ? responses
                : responses.stream().filter(response -> !holdsBack(response)).toList();
    }

    /** Nobody will see how the open requests end. */
    public void close() {
        watched.keySet().forEach(id -> noteDoubt(watched.remove(id)));
    }

    private boolean holdsBack(Response response) {
        Watched change = watched.remove(response.id());
        if (change != null && isMade(response)) {
            var _ = auditor.note(caller, change.stream, change.positions, true)
                    .thenRun(() -> answers.accept(List.of(response)));
            return true;
        }
        if (mayBeMade(response)) {
            noteDoubt(change);
        }
        return false;
    }

    private void noteDoubt(@Nullable Watched change) {
        if (change != null) {
            var _ = auditor.note(caller, change.stream, change.positions, false);
        }
    }

    private static @Nullable Watched changeIn(Request request) {
        if (request instanceof Request.Append append && append.isErasure()) {
            long[] positions =
                    Erasure.positionsIn(append.events().toEvents(0).getFirst().event());
            return positions.length == 0 ? null : new Watched(append.stream(), positions);
        }
        return request instanceof Request.Retain retain
                        && !retain.onlyAsks()
                        && retain.wanted().deleted()
                ? new Watched(retain.stream(), new long[0])
                : null;
    }

    private static boolean isMade(Response response) {
        return switch (response) {
            case Response.Appended _ -> true;
            case Response.Retained retained ->
                retained.made() && retained.record().retention().deleted();
            case Response.Redirect redirect -> redirect.made() != null && isMade(redirect.made());
            default -> false;
        };
    }

    private static boolean mayBeMade(Response response) {
        return (response instanceof Response.Redirect redirect && redirect.maybeStored())
                || (response instanceof Response.Failure failure && failure.code() == ErrorCode.UNKNOWN);
    }
}
