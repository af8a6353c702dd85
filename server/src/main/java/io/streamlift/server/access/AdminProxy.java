package io.streamlift.server.access;

import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.registry.WaveStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Asks the registry for a native client that is not the cluster's admin, as far as its grants go. */
final class AdminProxy {
    /** Far below the link's own bound, so that no token can crowd out the node's heartbeats. */
    private static final int MAX_OPEN = 1_024;

    /** A request takes one more place for each so many of its bytes, which bounds their memory too. */
    private static final int BYTES_A_PLACE = 1 << 10;

    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;
    private final Budget room = new Budget(MAX_OPEN);

    /** Few, so that all nodes' together leave the cluster's admin a place in the registry's queue. */
    private final Budget roomForScans = new Budget(8);

    AdminProxy(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this.registry = registry;
    }

    CompletableFuture<Response> run(Caller caller, Request.Administer errand) {
        // A request that the registry has cannot be taken back, so it is pinned, and never evicted.
        Budget.Share slot =
                (errand.request().scans() ? roomForScans : room).open(() -> {}).identify(caller);
        if (!slot.pin(errand.request().scans() ? 1 : 1 + RequestLimits.sizeBytes(errand.request()) / BYTES_A_PLACE)) {
            return CompletableFuture.completedFuture(
                    new Response.Failure(errand.id(), ErrorCode.REFUSED, "too many requests await the registry"));
        }
        return CompletableFuture.completedFuture(errand.request())
                .thenCompose(request -> ask(caller, request))
                .handle((reply, failure) -> {
                    slot.close();
                    return failure == null
                            ? new Response.Administered(errand.id(), reply)
                            : new Response.Failure(
                                    errand.id(),
                                    ErrorCode.DENIED,
                                    Denial.in(failure).reason());
                });
    }

    private CompletableFuture<RegistryReply> ask(Caller caller, AdminRequest request) {
        return switch (request.unwrapped()) {
            case AdminRequest.ListWaves _ ->
                registry.apply(request)
                        .thenApply(reply -> reply instanceof RegistryReply.Waves(List<WaveStatus> all)
                                ? new RegistryReply.Waves(all.stream()
                                        .filter(caller::mayAdminister)
                                        .toList())
                                : reply);
            case AdminRequest.CountMoves _ -> countMoves(caller, request);
            case AdminRequest.GetWave(long id) -> askOfWave(caller, id, request);
            case AdminRequest.PauseWave(long id) -> askOfWave(caller, id, request);
            case AdminRequest.ResumeWave(long id) -> askOfWave(caller, id, request);
            case AdminRequest.CancelWave(long id) -> askOfWave(caller, id, request);
            case AdminRequest.SetWaveCap cap -> askOfWave(caller, cap.id(), request);
            case AdminRequest.ListByPrefix list -> ReadableStreams.list(caller, list, registry::apply);
            case AdminRequest.ListPending list -> askOfWave(caller, list.wave(), request);
            case AdminRequest.StartWave start -> {
                caller.require(request);
                yield askInstead(request, new AdminRequest.StartWave(start.token(), caller.own(start.spec())));
            }
            case AdminRequest.SetRetentionDefault set -> {
                caller.require(Right.ADMIN, set.wanted().prefix());
                yield askInstead(
                        request,
                        new AdminRequest.SetRetentionDefault(
                                caller.own(set.wanted()), set.action(), set.expectedVersion()));
            }
            case AdminRequest.ListRetentionDefaults _ ->
                registry.apply(request)
                        .thenApply(reply ->
                                reply instanceof RegistryReply.RetentionDefaults all ? caller.narrow(all) : reply);
            default -> {
                caller.require(request);
                yield registry.apply(request);
            }
        };
    }

    /** Leaves out the waves that the caller's list would. */
    private CompletableFuture<RegistryReply> countMoves(Caller caller, AdminRequest request) {
        return ask(caller, new AdminRequest.ListWaves()).thenCombine(registry.apply(request), (listed, counted) -> {
            if (!(listed instanceof RegistryReply.Waves(List<WaveStatus> visible))) {
                return listed;
            }
            if (!(counted instanceof RegistryReply.Moves(Map<Long, Long> all))) {
                return counted;
            }
            return new RegistryReply.Moves(visible.stream()
                    .map(WaveStatus::id)
                    .filter(all::containsKey)
                    .collect(Collectors.toMap(id -> id, all::get)));
        });
    }

    /** Under the request's ticket, if it has one. */
    private CompletableFuture<RegistryReply> askInstead(AdminRequest request, AdminRequest.Sequenced own) {
        return registry.apply(
                request instanceof AdminRequest.Ordered ordered
                        ? new AdminRequest.Ordered(ordered.ticket(), own)
                        : own);
    }

    /** A wave's prefix never changes, so there is no race between looking and acting. */
    private CompletableFuture<RegistryReply> askOfWave(Caller caller, long id, AdminRequest request) {
        return registry.apply(new AdminRequest.GetWave(id)).thenCompose(reply -> {
            if (!(reply instanceof RegistryReply.Wave(WaveStatus wave))) {
                return CompletableFuture.completedFuture(reply);
            }
            caller.require(wave);
            return registry.apply(request);
        });
    }
}
