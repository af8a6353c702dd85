package io.streamlift.gateway.access;

import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Holds back the answer to a revocation that the registry has committed, until enough nodes have it too. Otherwise a majority
 * that is cut off could go on renewing its {@link TokenLease} after the operator was told that the token is revoked.
 *
 * <p>The holders are counted among one epoch's voters. Later voters come only with a table that has the revocation, and the registry
 * must say that no earlier ones still have a majority.
 */
final class Revocation {
    private static final long PATIENCE_MILLIS = 3_000;
    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

    private final TokenPeers peers;
    private final RegistryReply.Tokens committed;
    private final LeaseVoters voters;
    private final Set<Integer> holders = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> held = new CompletableFuture<>();

    Revocation(TokenPeers peers, LeaseVoters voters, RegistryReply.Tokens committed) {
        this.peers = peers;
        this.committed = committed;
        this.voters = voters;
    }

    /** Completes with the registry's answer, or with {@code Unavailable}, on which a client repeats its request. */
    CompletableFuture<RegistryReply> spread(Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        voters.ids().forEach(this::poll);
        return held.completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .thenCompose(enough -> registry.apply(new NodeRequest.CheckLeaseVoters(voters.epoch()))
                        .thenApply(checked -> verdict(enough, checked)));
    }

    private RegistryReply verdict(boolean enough, RegistryReply checked) {
        if (checked instanceof RegistryReply.Done) {
            return enough
                    ? committed
                    : recordedBut("has reached only " + holders.size() + " of "
                            + voters.ids().size() + " nodes");
        }
        return recordedBut(checked instanceof RegistryReply.Unavailable(String reason) ? reason : checked.toString());
    }

    private void poll(int node) {
        if (held.isDone()) {
            return;
        }
        var _ = peers.sync(node, committed.version(), voters.epoch()).whenComplete((answer, failure) -> {
            if (failure != null || answer.version() < committed.version()) {
                AFTER_A_PAUSE.execute(() -> poll(node));
            } else if (holders.add(node)
                    && holders.size() >= TokenLease.holdersNeeded(voters.ids().size())) {
                held.complete(true);
            }
        });
    }

    private static RegistryReply recordedBut(String problem) {
        return new RegistryReply.Unavailable("the revocation is recorded, but " + problem);
    }
}
