package io.streamlift.node.recovery;

import io.streamlift.node.call.Caller;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.Runs;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.LogReader;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import java.util.function.Consumer;

/** Lets a recovery read this node's copy, to find its damage before choosing it, or to fill the holes of another. */
public final class CopyReader {
    private static final int MAX_READING = 64;

    private final RecoveryContext shard;
    private int reading;

    public CopyReader(RecoveryContext shard) {
        this.shard = shard;
    }

    public void read(Caller caller, Request.ReadCopy request) {
        if (reading >= MAX_READING || shard.cache.isSwamped()) {
            caller.send(new Response.Failure(request.id(), ErrorCode.REFUSED, "the node is overloaded"));
            return;
        }
        reading++;
        shard.cache.with(request.stream(), replica -> {
            ReplicaState state = replica.state();
            if (state.hasLeft() || state.record().lists(shard.self())) {
                shard.replicas.awaitRecovery(replica);
            }
            StreamLog log = state.log();
            long viewVersion = shard.membership.view().version();
            int epoch = state.copyEpoch();
            byte[] last = log.last().rank();
            byte[] committed = state.certainlyCommitted().rank();
            byte[] notes = request.withNotes()
                    ? CopyNotes.of(shard.self(), CopyNotes.NO_TOKEN, state).encode()
                    : new byte[0];
            read(
                    replica,
                    request.from(),
                    run -> shard.journal.afterAllDurable(() -> {
                        reading--;
                        int boot = shard.membership.boot();
                        caller.send(new Response.CopyPart(
                                request.id(),
                                boot,
                                viewVersion,
                                epoch,
                                log.floor(),
                                last,
                                committed,
                                run.end().rank(),
                                run.events(),
                                notes));
                    }));
        });
    }

    /** Gives what {@link io.streamlift.node.recovery.RecoveryPlan.Source} does. */
    public void read(Replica replica, long from, Consumer<Run> done) {
        StreamLog log = replica.log();
        long sealedEnd = log.memoryStart();
        if (from < log.floor() || from >= log.last().position()) {
            done.accept(Run.mark(Ballot.NONE, Math.max(from, log.floor())));
        } else if (from >= sealedEnd) {
            done.accept(log.wholeAppends(from, LogReader.PIECE_BYTES));
        } else {
            shard.history.slice(replica, new Point(Ballot.NONE, from), true, () -> true, slice -> {
                if (slice != null) {
                    done.accept(Runs.joinFirst(slice.runs(), LogReader.PIECE_BYTES));
                } else {
                    shard.storage.nextChunkBoundary(
                            replica.stream(),
                            from,
                            next -> done.accept(Run.mark(Ballot.NONE, Math.min(next, sealedEnd))));
                }
            });
        }
    }
}
