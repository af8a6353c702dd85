package io.streamlift.gateway.access;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Keeps the token table and its {@link TokenLease} current while a node hears nothing from the registry. Each round asks two peers
 * at most, and each answer brings all the confirmations that the peer has gathered, so a majority's word arrives in a number of
 * rounds that grows with the logarithm of the cluster's size. Nothing is sent while heartbeats are answered.
 */
final class TokenGossip {
    private static final long ROUND_MILLIS = 250;

    /** Once the lease is this old, the usual neighbours are not enough, and any node is tried. */
    private static final long SEARCH_AFTER_MILLIS = 15_000;

    private final KnownTokens tokens;
    private final TokenPeers peers;
    private final RandomGenerator random;
    private final Set<Integer> asking = ConcurrentHashMap.newKeySet();

    /** The peer whose answer last renewed the lease. It may be the only one in reach. */
    private volatile int source = NodeList.NOBODY;

    private long roundMillis = TokenLease.NEVER;
    private int distance = 1;

    TokenGossip(KnownTokens tokens, TokenPeers peers, RandomGenerator random) {
        this.tokens = tokens;
        this.peers = peers;
        this.random = random;
    }

    /** To be called several times a second, by one thread. */
    void tick() {
        tokens.tick(peers.self(), peers.members());
        List<Integer> members = peers.members().ids();
        if (tokens.isCutOff() && tokens.nowMillis() - roundMillis >= ROUND_MILLIS && members.size() > 1) {
            roundMillis = tokens.nowMillis();
            ask(source);
            ask(
                    tokens.leaseAgeMillis() < SEARCH_AFTER_MILLIS
                            ? nextNeighbour(members)
                            : members.get(random.nextInt(members.size())));
        }
    }

    /** A peer that shows a newer table is asked for it, and so is the registry. One with newer voters is asked for those. */
    Response.TokensSynced answer(Request.SyncTokens request) {
        // The view may have changed since the last tick, and a heartbeat may have reported that.
        tokens.see(peers.self(), peers.members());
        Response.TokensSynced answer = tokens.share(request);
        if (request.version() > answer.version()) {
            var _ = tokens.reach(request.version());
        }
        if (request.version() > answer.version()
                || request.votersEpoch() > tokens.voters().epoch()) {
            ask(request.from());
        }
        return answer;
    }

    /** Passes on the registry's answer to a revocation, once enough nodes hold it. */
    CompletableFuture<RegistryReply> spread(
            RegistryReply reply, Function<RegistryRequest, CompletableFuture<RegistryReply>> registry) {
        return reply instanceof RegistryReply.Tokens committed
                ? tokens.reach(committed.version())
                        .thenComposeAsync(_ -> new Revocation(peers, tokens.voters(), committed).spread(registry))
                : CompletableFuture.completedFuture(reply);
    }

    /** Neighbours are 1, 2, 4 and so on places ahead, so that a node keeps few connections for this. */
    private int nextNeighbour(List<Integer> members) {
        distance = 2 * distance < members.size() ? 2 * distance : 1;
        return members.get((members.indexOf(peers.self()) + distance) % members.size());
    }

    private void ask(int peer) {
        if (peer == NodeList.NOBODY || peer == peers.self() || !asking.add(peer)) {
            return;
        }
        long askedMillis = tokens.nowMillis();
        var _ = peers.sync(peer, tokens.version(), tokens.voters().epoch())
                .thenAccept(answer -> {
                    if (tokens.takeFromPeer(askedMillis, answer)) {
                        source = peer;
                    }
                })
                .whenComplete((_, _) -> asking.remove(peer));
    }
}
