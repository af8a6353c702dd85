package io.streamlift.node.shard;

import io.streamlift.node.call.Caller;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.Replicas;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.wire.MalformedException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the copy of a lost stream that an operator has salvaged. The record does not list this node, so the copy serves
 * nobody until the registry's recovery makes this node the quorum: clients go from "lost" to the whole of it in one
 * step. Any other later record drops it.
 */
final class Restorer {
    private static final int MAX_HELD_BYTES = 2 * Limits.MAX_APPEND_BYTES;
    private static final int OVERHEAD_BYTES = 256;

    private final ShardContext shard;
    private long heldBytes;

    Restorer(ShardContext shard) {
        this.shard = shard;
    }

    void take(Caller caller, Request.Restore request, Consumer<Replica> stored) {
        Consumer<String> refuse = reason -> caller.send(new Response.Failure(request.id(), ErrorCode.REFUSED, reason));
        int bytes = OVERHEAD_BYTES + request.events().sizeBytes();
        Run part;
        try {
            part = new Run(Point.ofRank(request.rank()).ballot(), request.firstPosition(), request.events());
        } catch (MalformedException e) {
            caller.send(new Response.Failure(request.id(), ErrorCode.INVALID, "that is not the rank of a copy"));
            return;
        }
        if (heldBytes > MAX_HELD_BYTES || shard.isBehind() || shard.registrar.isOverloaded()) {
            refuse.accept("the node is overloaded");
            return;
        }
        heldBytes += bytes;
        shard.registrar.lookUpFresh(
                request.stream(),
                record -> shard.cache.with(request.stream(), replica -> {
                    heldBytes -= bytes;
                    if (record == null) {
                        refuse.accept("the registry is not answering");
                        return;
                    }
                    shard.replicas.learn(replica, record);
                    String fault = faultOf(request, part, replica);
                    if (fault != null) {
                        caller.send(new Response.Failure(request.id(), ErrorCode.INVALID, fault));
                    } else if (!shard.membership.view().isLost(replica.record())) {
                        // This node's view may only be behind.
                        refuse.accept(request.stream() + " is not lost");
                    } else {
                        shard.replicas.restore(replica, part);
                        shard.replicas.afterDurable(replica, () -> stored.accept(replica));
                    }
                }));
    }

    private @Nullable String faultOf(Request.Restore request, Run part, Replica replica) {
        StreamRecord record = replica.record();
        if (!record.exists() || record.epoch() != request.epoch()) {
            return request.stream() + " is at epoch " + record.epoch() + ", not " + request.epoch();
        }
        if (record.lists(shard.self())) {
            return "this node has a copy of its own of " + request.stream();
        }
        if (part.events().sizeBytes() > Limits.MAX_APPEND_BYTES) {
            return "a part may have no more bytes than an append";
        }
        if (part.events().count() > 0
                && (!part.ballot().isAbove(Ballot.NONE) || part.ballot().epoch() > record.epoch())) {
            return "no copy of " + request.stream() + " can end in ballot " + part.ballot();
        }
        // A stream with limits may have lost its first events anywhere.
        return part.firstPosition() > 0 && record.retention().keepsEverything() && !Replicas.isRestoring(replica, part)
                ? "the part begins beyond where the copy ends"
                : null;
    }
}
