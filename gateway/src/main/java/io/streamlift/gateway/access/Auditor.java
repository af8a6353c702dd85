package io.streamlift.gateway.access;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.streamlift.client.Admin;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.registry.Actor;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AuditNote;
import io.streamlift.protocol.stream.StreamName;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells the audit trail what the callers on one connection change. The node's own client serves HTTP and gRPC, so only this knows who they are. */
public final class Auditor {
    /** Records nothing. */
    public static final Auditor NONE = new Auditor(Authenticator.open(), null);

    static final String NOT_KEPT =
            "the change may have been made, but neither the registry nor this node's disk takes its entry for the audit trail";

    private static final AttributeKey<Auditor> KEY = AttributeKey.valueOf("auditor");

    private final AuditQueue queue;
    private final boolean isSecured;
    private final String address;

    public Auditor(Authenticator gate, @Nullable SocketAddress from) {
        queue = gate.audit();
        isSecured = gate.isSecured();
        address = from instanceof InetSocketAddress remote ? remote.getHostString() : "";
    }

    public static void attach(Channel connection, Authenticator gate) {
        connection.attr(KEY).set(new Auditor(gate, connection.remoteAddress()));
    }

    public static Auditor of(Channel connection) {
        return Objects.requireNonNullElse(connection.attr(KEY).get(), NONE);
    }

    /** The client's admin, whose changes are recorded as the caller's. */
    public Admin adminFor(Caller caller, StreamliftClient client) {
        return ClientHooks.adminOf(client, request -> attribute(caller, request));
    }

    /** Runs an erasure, and completes as it does, once its note is kept. Throws {@link Denial} while no note can be kept. */
    public <T> CompletableFuture<T> erase(
            Caller caller, String stream, List<Long> positions, Supplier<CompletableFuture<T>> erasure) {
        List<Long> rising = positions.stream().sorted().distinct().toList();
        return watch(caller, () -> new Removal(StreamName.of(stream), rising), erasure);
    }

    /** The same, for a deletion for good. */
    public <T> CompletableFuture<T> deleteForGood(
            Caller caller, String stream, Supplier<CompletableFuture<T>> deletion) {
        return watch(caller, () -> Removal.deletionOf(StreamName.of(stream)), deletion);
    }

    void requireRoom() {
        queue.requireRoom();
    }

    /** Replaces whatever caller the request names. */
    AdminRequest attribute(Caller caller, AdminRequest request) {
        return request.isAudited()
                ? new AdminRequest.Attributed(actorOf(caller), request.anonymous())
                : request.anonymous();
    }

    /** Completes as {@link AuditQueue#add} does. */
    CompletableFuture<Boolean> note(Caller caller, List<Removal> removals, boolean isCertain) {
        long nowMillis = System.currentTimeMillis();
        Actor actor = actorOf(caller);
        return queue.add(removals.stream()
                .map(removal -> new AuditNote(
                        nowMillis,
                        actor,
                        removal.stream(),
                        removal.positions().size(),
                        removal.positions().stream()
                                .limit(AuditNote.MAX_POSITIONS)
                                .toList(),
                        isCertain))
                .toList());
    }

    /** {@code removal} is asked only once the client has taken the name for a valid one. */
    private <T> CompletableFuture<T> watch(
            Caller caller, Supplier<Removal> removal, Supplier<CompletableFuture<T>> change) {
        requireRoom();
        CompletableFuture<T> outcome = change.get();
        if (equals(NONE)) {
            return outcome;
        }
        return outcome.whenComplete((_, failure) -> {
                    if (failure != null && isUnknown(failure)) {
                        var _ = note(caller, List.of(removal.get()), false);
                    }
                })
                .thenCompose(result -> note(caller, List.of(removal.get()), true)
                        .thenApply(isKept -> {
                            if (!isKept) {
                                throw ClientHooks.exception(ErrorCode.UNKNOWN, NOT_KEPT);
                            }
                            return result;
                        }));
    }

    private static boolean isUnknown(Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                        instanceof StreamliftException known
                && known.code() == ErrorCode.UNKNOWN;
    }

    private Actor actorOf(Caller caller) {
        if (!caller.equals(Caller.UNLIMITED)) {
            return new Actor(caller.name(), address);
        }
        return new Actor(isSecured ? "an operator's or a node's certificate" : "anonymous", address);
    }
}
