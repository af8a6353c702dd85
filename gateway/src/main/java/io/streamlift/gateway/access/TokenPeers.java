package io.streamlift.gateway.access;

import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.client.Response;
import java.util.concurrent.CompletableFuture;

/** The other nodes, as the holders of copies of the token table. Any thread may call. */
public interface TokenPeers {
    /** This node's id. */
    int self();

    /** The nodes that are not retired, by this node's latest view. */
    LeaseVoters members();

    /** Sends that node a {@code SyncTokens} with this node's versions. Completes, or fails, within a few seconds. */
    CompletableFuture<Response.TokensSynced> sync(int node, long version, int votersEpoch);
}
