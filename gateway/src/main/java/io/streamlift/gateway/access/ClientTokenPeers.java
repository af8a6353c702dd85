package io.streamlift.gateway.access;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reaches the other nodes' tokens through this node's own client. */
public final class ClientTokenPeers implements TokenPeers {
    private static final Duration DEADLINE = Duration.ofSeconds(2);

    private final int self;
    private final Supplier<ClusterView> view;
    private final Supplier<StreamliftClient> client;
    private long viewVersion = -1;
    private LeaseVoters members = LeaseVoters.NONE;

    public ClientTokenPeers(int self, Supplier<ClusterView> view, Supplier<StreamliftClient> client) {
        this.self = self;
        this.view = view;
        this.client = client;
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    public synchronized LeaseVoters members() {
        ClusterView latest = view.get();
        if (latest.version() > viewVersion) {
            viewVersion = latest.version();
            members = LeaseVoters.of(latest);
        }
        return members;
    }

    @Override
    public CompletableFuture<Response.TokensSynced> sync(int node, long version, int votersEpoch) {
        return ClientHooks.askNode(
                client.get().withDeadline(DEADLINE),
                node,
                id -> new Request.SyncTokens(id, self, version, votersEpoch),
                Response.TokensSynced.class);
    }
}
