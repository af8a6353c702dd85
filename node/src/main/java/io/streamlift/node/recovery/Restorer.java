package io.streamlift.node.recovery;

import io.streamlift.node.call.Caller;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Births;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.SliceNotes;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the copy of a lost stream that an operator has salvaged. The record does not list this node, so the copy serves
 * nobody until the registry's recovery makes this node the quorum: clients go from "lost" to the whole of it in one
 * step. Any other later record drops it.
 *
 * <p>Each part keeps the ballot that it was written in, and only the last one brings the copy's rank. So whatever holds some of the
 * parts, be it this node or later one that copies from it, ranks as the same prefix of the original would.
 *
 * <p>Recoveries may run at once, and their parts may come late. Parts of the same copy agree, whoever sent them. Another
 * copy may replace one that is unfinished, whose next part is then refused. A finished copy stays for this boot, since
 * the registry may be told of it at any moment; the registry in turn takes a recovery only in the boot that finished it.
 */
public final class Restorer {
    private static final int MAX_HELD_BYTES = 2 * Limits.MAX_APPEND_BYTES;
    private static final int OVERHEAD_BYTES = 256;

    private static final int MAX_COPIES = 4096;

    /** Names the events of a copy: a point names a whole log. */
    private record Copy(int epoch, long start, Point end) {}

    private final RecoveryContext shard;
    private final Map<StreamName, Copy> unfinished = new LinkedHashMap<>();
    private final Map<StreamName, Copy> finished = new LinkedHashMap<>();
    private long heldBytes;

    public Restorer(RecoveryContext shard) {
        this.shard = shard;
    }

    public void take(Caller caller, Request.Restore request, Consumer<Replica> stored) {
        Consumer<String> refuse = reason -> caller.send(new Response.Failure(request.id(), ErrorCode.REFUSED, reason));
        int bytes = OVERHEAD_BYTES + request.events().sizeBytes();
        Copy copy;
        CopyNotes notes;
        Ballot ballot;
        try {
            WireReader in = new WireReader(request.notes());
            notes = CopyNotes.read(in);
            copy = new Copy(request.epoch(), request.copyStart(), Point.ofRank(request.rank()));
            ballot = in.hasMore() ? Ballot.read(in, Ballot.NONE) : copy.end.ballot();
        } catch (MalformedException e) {
            caller.send(new Response.Failure(
                    request.id(), ErrorCode.INVALID, "that is not the rank of a copy, or not its notes"));
            return;
        }
        boolean isEarlier = request.events().count() > 0 && copy.end.ballot().isAbove(ballot);
        Run part = new Run(isEarlier ? ballot : copy.end.ballot(), request.firstPosition(), request.events());
        if (heldBytes > MAX_HELD_BYTES
                || finished.size() >= MAX_COPIES
                || shard.disk.isBehind()
                || shard.registryClient.isOverloaded()) {
            refuse.accept("the node is overloaded");
            return;
        }
        if (request.events().count() > 0 && !shard.disk.hasRoomForReplication()) {
            refuse.accept("the node's disk is full");
            return;
        }
        heldBytes += bytes;
        lookUp(
                request.stream(),
                notes,
                part,
                (record, partNotes) -> shard.cache.with(request.stream(), replica -> {
                    heldBytes -= bytes;
                    if (record == null) {
                        refuse.accept("the registry is not answering");
                        return;
                    }
                    shard.replicas.learn(replica, record);
                    String fault = faultOf(copy, part, replica);
                    if (fault != null) {
                        caller.send(new Response.Failure(request.id(), ErrorCode.INVALID, fault));
                    } else if (!shard.membership.view().needsRecovery(replica.record())) {
                        // This node's view may only be behind.
                        refuse.accept(request.stream() + " is not lost");
                    } else if (shard.sealer.isBehindOn(replica)) {
                        refuse.accept("the node is overloaded");
                    } else {
                        store(copy, part, partNotes, notes.expiredBelow(record.retention()), replica);
                        shard.replicas.afterDurable(
                                replica, shard.witnessClient.onceWitnessed(() -> stored.accept(replica)));
                    }
                }));
    }

    public void recordChanged(Replica replica) {
        if (!finished.isEmpty() || !unfinished.isEmpty()) {
            finished.remove(replica.stream());
            unfinished.remove(replica.stream());
        }
    }

    /** Asks the registry for the clock that timed the part, and then for the record, which is null if it does not answer. */
    private void lookUp(
            StreamName stream, CopyNotes notes, Run part, BiConsumer<@Nullable StreamRecord, SliceNotes> done) {
        shard.host.ask(notes.clockQuestion(), reply -> {
            if (!(reply instanceof RegistryReply.LastClock(var clock))) {
                done.accept(null, SliceNotes.NONE);
                return;
            }
            SliceNotes partNotes = clock == null
                    ? SliceNotes.of(Births.NONE, notes.creations())
                    : notes.forPart(part, clock, shard.host.wallMillis());
            shard.registryClient.lookUpFresh(stream, record -> done.accept(record, partNotes));
        });
    }

    private void store(Copy copy, Run part, SliceNotes notes, long expiredBelow, Replica replica) {
        StreamName stream = replica.stream();
        if (finished.containsKey(stream)) {
            return;
        }
        if (!copy.equals(unfinished.put(stream, copy))) {
            shard.replicas.beginRestore(replica);
        }
        shard.replicas.restore(replica, part, notes);
        shard.replicas.expire(replica, Math.min(expiredBelow, part.endPosition()));
        if (part.events().count() == 0) {
            unfinished.remove(stream);
            finished.put(stream, copy);
        } else if (unfinished.size() > MAX_COPIES) {
            unfinished.remove(unfinished.keySet().iterator().next());
        }
    }

    private @Nullable String faultOf(Copy copy, Run part, Replica replica) {
        StreamName stream = replica.stream();
        StreamRecord record = replica.record();
        if (!record.exists() || record.epoch() != copy.epoch) {
            return stream + " is at epoch " + record.epoch() + ", not " + copy.epoch;
        }
        if (record.lists(shard.self())) {
            return "this node has a copy of its own of " + stream;
        }
        if (part.events().sizeBytes() > Limits.MAX_APPEND_BYTES) {
            return "a part may have no more bytes than an append";
        }
        int count = part.events().count();
        Ballot last = copy.end.ballot();
        if (count > 0 && (!last.isAbove(Ballot.NONE) || last.epoch() > record.epoch())) {
            return "no copy of " + stream + " can end in ballot " + last;
        }
        // A copy with no events goes only to a node that the operator has named.
        if (copy.start < copy.end.position()
                && replica.state().hasLeft()
                && !replica.state().isAbandoned()) {
            return "this node still has a copy of " + stream + " from before it was left out; run the command again";
        }
        long left = copy.end.position() - part.firstPosition();
        if (part.firstPosition() < copy.start || count > left || (count == 0 && left > 0)) {
            return "the part does not fit its copy";
        }
        if (finished.containsKey(stream)) {
            return copy.equals(finished.get(stream))
                    ? null
                    : "another recovery has given this node another copy of " + stream
                            + "; if that one has stopped, repeat it as it was, or restart this node";
        }
        long held = copy.equals(unfinished.get(stream)) ? replica.log().last().position() : copy.start;
        return part.firstPosition() > held
                ? "the part begins beyond where the copy ends: another recovery has begun, or this node has restarted"
                : null;
    }
}
