package io.streamlift.server.access;

import io.streamlift.protocol.registry.RegistryReply;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Holds back the answer to a revocation that the registry has committed, until enough nodes have it too. Otherwise a majority
 * that is cut off could go on renewing its {@link TokenLease} after the operator was told that the token is revoked.
 */
final class Revocation {
    private static final long PATIENCE_MILLIS = 3_000;
    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

    private final TokenPeers peers;
    private final RegistryReply.Tokens committed;
    private final List<Integer> members;
    private final Set<Integer> holders = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> held = new CompletableFuture<>();

    Revocation(TokenPeers peers, RegistryReply.Tokens committed) {
        this.peers = peers;
        this.committed = committed;
        members = peers.members();
    }

    /** Completes with the registry's answer, or with {@code Unavailable}, on which a client repeats its request. */
    CompletableFuture<RegistryReply> spread() {
        members.forEach(this::poll);
        return held.completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .thenApply(enough -> enough ? committed : shortfall());
    }

    private void poll(int node) {
        if (held.isDone()) {
            return;
        }
        var _ = peers.sync(node, committed.version()).whenComplete((answer, failure) -> {
            if (failure != null || answer.version() < committed.version()) {
                AFTER_A_PAUSE.execute(() -> poll(node));
            } else if (holders.add(node) && holders.size() >= TokenLease.holdersNeeded(members.size())) {
                held.complete(true);
            }
        });
    }

    private RegistryReply shortfall() {
        return new RegistryReply.Unavailable("the revocation is recorded, but has reached only " + holders.size()
                + " of "
                + members.size() + " nodes");
    }
}
