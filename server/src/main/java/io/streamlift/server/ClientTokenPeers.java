package io.streamlift.server;

import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.server.access.TokenPeers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reaches the other nodes' tokens through this node's own client. */
record ClientTokenPeers(int self, Supplier<ClusterView> view, Supplier<StreamliftClient> client) implements TokenPeers {
    private static final Duration DEADLINE = Duration.ofSeconds(2);

    @Override
    public List<Integer> members() {
        return view.get().nodes().stream()
                .filter(node -> node.state() != NodeInfo.State.RETIRED)
                .map(NodeInfo::id)
                .toList();
    }

    @Override
    public CompletableFuture<Response.TokensSynced> sync(int node, long version) {
        return client.get().withDeadline(DEADLINE).syncTokens(node, self, version);
    }
}
