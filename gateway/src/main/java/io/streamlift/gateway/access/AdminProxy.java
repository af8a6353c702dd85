package io.streamlift.gateway.access;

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
import org.jspecify.annotations.Nullable;

/** Asks the registry for a native client that is not the cluster's admin, as far as its grants go. */
final class AdminProxy {
    /** Far below the link's own bound, so that no token can crowd out the node's heartbeats. */
    private static final int MAX_OPEN = 1_024;

    /** A request takes one more place for each so many of its bytes, which bounds their memory too. */
    private static final int BYTES_A_PLACE = 1 << 10;

    /** The registry sends their answers one at a time, so this bounds how long another caller waits behind them. */
    private static final int PLACES_FOR_A_TABLE = 16;

    private final Function<RegistryRequest, CompletableFuture<RegistryReply>> registry;
    private final Budget room = new Budget(MAX_OPEN);

    /** Few, so that all nodes' together leave the cluster's admin a place in the registry's queue. */
    private final Budget roomForScans = new Budget(8);

    AdminProxy(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        this.registry = registry;
    }

    /** The room for a request and its answer, which must be closed in the end, or null if there is none now. */
    Budget.@Nullable Share admit(Caller caller, AdminRequest request) {
        // A request that the registry has cannot be taken back, so it is pinned, and never evicted.
        Budget.Share slot =
                (request.scans() ? roomForScans : room).open(() -> {}).identify(caller);
        return slot.pin(placesFor(request)) ? slot : null;
    }

    private static long placesFor(AdminRequest request) {
        if (request.scans()) {
            return 1;
        }
        return request.listsTable() ? PLACES_FOR_A_TABLE : 1 + RequestLimits.sizeBytes(request) / BYTES_A_PLACE;
    }

    CompletableFuture<Response> run(Caller caller, Request.Administer errand) {
        Budget.Share slot = admit(caller, errand.request());
        if (slot == null) {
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
            case AdminRequest.GetWaveAppends(long id) -> askOfWave(caller, id, request);
            case AdminRequest.PauseWave(long id) -> askOfWave(caller, id, request);
            case AdminRequest.ResumeWave(long id) -> askOfWave(caller, id, request);
            case AdminRequest.CancelWave(long id) -> askOfWave(caller, id, request);
            case AdminRequest.SetWaveCap cap -> askOfWave(caller, cap.id(), request);
            case AdminRequest.ListByPrefix list -> ReadableStreams.list(caller, list, registry::apply);
            case AdminRequest.ListPending list -> askOfWave(caller, list.wave(), request);
            case AdminRequest.StartWave start -> {
                caller.require(request);
                yield askInstead(caller, request, new AdminRequest.StartWave(start.token(), caller.own(start.spec())));
            }
            case AdminRequest.SetRetentionDefault set -> {
                caller.require(Right.ADMIN, set.wanted().prefix());
                yield askInstead(
                        caller,
                        request,
                        new AdminRequest.SetRetentionDefault(
                                caller.own(set.wanted()), set.action(), set.expectedVersion()));
            }
            case AdminRequest.SetFactorDefault set -> {
                caller.require(request);
                yield askInstead(caller, request, new AdminRequest.SetFactorDefault(caller.own(set.wanted())));
            }
            case AdminRequest.ListFactorDefaults _ ->
                registry.apply(request)
                        .thenApply(reply -> reply instanceof RegistryReply.FactorDefaults(var all)
                                ? new RegistryReply.FactorDefaults(caller.narrow(all))
                                : reply);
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
    private CompletableFuture<RegistryReply> askInstead(
            Caller caller, AdminRequest request, AdminRequest.Sequenced own) {
        return registry.apply(request.replacedBy(
                request.anonymous() instanceof AdminRequest.Ordered ordered ? caller.own(ordered.ticket(), own) : own));
    }

    /** A wave's prefix never changes, so there is no race between looking and acting. */
    private CompletableFuture<RegistryReply> askOfWave(Caller caller, long id, AdminRequest request) {
        return registry.apply(new AdminRequest.GetWave(id)).thenCompose(reply -> {
            if (!(reply instanceof RegistryReply.Wave(WaveStatus wave))) {
                return CompletableFuture.completedFuture(reply);
            }
            caller.require(wave);
            return request.unwrapped() instanceof AdminRequest.Sequenced change
                    ? askInstead(caller, request, change)
                    : registry.apply(request);
        });
    }
}
