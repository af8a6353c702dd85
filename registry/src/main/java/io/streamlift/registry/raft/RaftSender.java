package io.streamlift.registry.raft;

import io.streamlift.registry.wire.Call;
import java.util.concurrent.CompletableFuture;

/** Takes Raft's messages to other members. Any thread may use it. */
public interface RaftSender {
    /** Fails, with an {@link java.io.IOException}, if the member refuses the message or falls silent. */
    CompletableFuture<byte[]> carry(String address, Call.Raft message);
}
