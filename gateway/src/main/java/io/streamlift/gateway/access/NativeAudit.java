package io.streamlift.gateway.access;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Audits one connection to the native port. Its admin requests are given their caller. Requests pass on the connection's loop, and answers
 * on any.
 *
 * <p>A request that makes a {@link Removal} is served under a negative id, which no client can send and no frame can carry. So whatever ids
 * the client picks, the decision on that request comes here and to nowhere else, and the client is told it only once its note is kept.
 */
public final class NativeAudit {
    private record Watched(long clientsId, List<Removal> removals) {}

    private final Auditor auditor;
    private final Caller caller;
    private final Consumer<List<Response>> answers;

    /** By the ids under which they are served. */
    private final Map<Long, Watched> watched = new ConcurrentHashMap<>(0);

    private long lastId;
    private volatile boolean hasWatched;

    /** {@code answers} is given those that it refuses or has held back. */
    public NativeAudit(Auditor auditor, Caller caller, Consumer<List<Response>> answers) {
        this.auditor = auditor;
        this.caller = caller;
        this.answers = answers;
    }

    /** To be given all requests before their rights are checked, since that check passes some to the registry. It changes the list. */
    public void attribute(List<Request> requests) {
        for (ListIterator<Request> each = requests.listIterator(); each.hasNext(); ) {
            if (each.next() instanceof Request.Administer(long id, AdminRequest asked)) {
                Request request = new Request.Administer(id, auditor.attribute(caller, asked));
                List<Removal> removals = Removal.in(asked.anonymous(), caller);
                if (removals.isEmpty() || !refuses(request)) {
                    each.set(watch(request, removals));
                } else {
                    each.remove();
                }
            }
        }
    }

    /** Takes the requests that the caller may make, and returns those to serve. */
    public List<Request> watch(List<Request> allowed) {
        List<Request> served = null;
        for (int i = 0; i < allowed.size(); i++) {
            Request request = allowed.get(i);
            List<Removal> removals = Removal.in(request);
            if (served == null && !removals.isEmpty()) {
                served = new ArrayList<>(allowed.subList(0, i));
            }
            if (served != null && (removals.isEmpty() || !refuses(request))) {
                served.add(watch(request, removals));
            }
        }
        return served == null ? allowed : served;
    }

    /** To be given all answers. Returns those that can be sent at once. */
    public List<Response> sending(List<Response> responses) {
        if (!hasWatched) {
            return responses;
        }
        List<Response> sent = new ArrayList<>(responses.size());
        for (Response response : responses) {
            Response now = response.id() < 0 ? take(response) : response;
            if (now != null) {
                sent.add(now);
            }
        }
        return sent;
    }

    /** Nobody will see how the open requests end. */
    public void close() {
        for (long id : List.copyOf(watched.keySet())) {
            Watched open = watched.remove(id);
            if (open != null) {
                var _ = auditor.note(caller, open.removals, false);
            }
        }
    }

    private boolean refuses(Request request) {
        try {
            auditor.requireRoom();
            return false;
        } catch (Denial full) {
            answers.accept(List.of(new Response.Failure(request.id(), ErrorCode.REFUSED, full.reason())));
            return true;
        }
    }

    private Request watch(Request request, List<Removal> removals) {
        if (removals.isEmpty()) {
            return request;
        }
        hasWatched = true;
        watched.put(--lastId, new Watched(request.id(), removals));
        return RequestIds.replaced(request, lastId);
    }

    /** Returns what to tell the client at once, if anything. */
    private @Nullable Response take(Response response) {
        boolean isInterim = response instanceof Response.Deferred;
        Watched open = isInterim ? watched.get(response.id()) : watched.remove(response.id());
        if (open == null) {
            return null;
        }
        Response answer = RequestIds.replaced(response, open.clientsId);
        List<Removal> made = madeBy(answer, open.removals);
        List<Removal> noted = mayBeMade(answer) && made.isEmpty() ? open.removals : made;
        if (noted.isEmpty()) {
            return answer;
        }
        var _ = auditor.note(caller, noted, !made.isEmpty())
                .thenAccept(isKept -> answers.accept(List.of(
                        isKept || made.isEmpty()
                                ? answer
                                : new Response.Failure(open.clientsId, ErrorCode.UNKNOWN, Auditor.NOT_KEPT))));
        return null;
    }

    private static List<Removal> madeBy(Response response, List<Removal> asked) {
        return switch (response) {
            case Response.Appended _ -> asked;
            case Response.Retained retained
            when retained.made() && retained.record().retention().deleted() -> asked;
            case Response.Redirect redirect when redirect.made() != null -> madeBy(redirect.made(), asked);
            case Response.Administered(long _, RegistryReply.Streams existing) -> {
                Set<StreamName> untouched =
                        existing.streams().stream().map(StreamEntry::stream).collect(Collectors.toSet());
                yield asked.stream()
                        .filter(removal -> !untouched.contains(removal.stream()))
                        .toList();
            }
            default -> List.of();
        };
    }

    /** The core calls every failure after a write "unknown". */
    private static boolean mayBeMade(Response response) {
        return switch (response) {
            case Response.Redirect redirect -> redirect.maybeStored();
            case Response.Failure failure -> failure.code() == ErrorCode.UNKNOWN;
            case Response.Administered administered -> administered.reply() instanceof RegistryReply.Unavailable;
            default -> false;
        };
    }
}
