package io.streamlift.server.access;

import io.streamlift.protocol.client.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The other nodes, as the holders of copies of the token table. Any thread may call. */
public interface TokenPeers {
    /** This node's id. */
    int self();

    /** The ids of the nodes that are not retired, this one included, in order. */
    List<Integer> members();

    /** Sends that node a {@code SyncTokens} with this node's version. Completes, or fails, within a few seconds. */
    CompletableFuture<Response.TokensSynced> sync(int node, long version);
}
