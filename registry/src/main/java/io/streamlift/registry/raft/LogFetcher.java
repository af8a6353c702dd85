package io.streamlift.registry.raft;

import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Catches a member up while there is no leader to do so (P5): it copies what it lacks of a better log. That loses nothing
 * committed, for the same reason that electing the better log would not.
 *
 * <p>Ratis takes entries only from a leader, so the donor is passed off as one. The member must therefore be standing by,
 * out of reach and under an id with no vote, and be started again once {@link #hasBegun}.
 */
public final class LogFetcher {
    private static final long LOAD_MILLIS = 60_000;

    private final RaftServer.Division division;
    private final RatisStateMachine machine;
    private final Inbox inbox;
    private final RaftSender carrier;
    private final Peer fetchHandler;
    private final UUID session = UUID.randomUUID();
    private long next;
    private boolean begun;

    LogFetcher(
            RaftServer.Division division,
            RatisStateMachine machine,
            Inbox inbox,
            RaftSender carrier,
            Peer fetchHandler) {
        this.division = division;
        this.machine = machine;
        this.inbox = inbox;
        this.carrier = carrier;
        this.fetchHandler = fetchHandler;
        next = Logs.end(division).length();
    }

    public boolean hasReached(LogEnd goal) {
        return Logs.end(division).reaches(goal);
    }

    public boolean hasBegun() {
        return begun;
    }

    /** Fetches one piece, and returns once it is stored. */
    public void copyPiece() throws IOException {
        Call.Raft want =
                new Call.Raft(fetchHandler.id(), Call.Raft.Kind.COPY, new LogFetch.Want(session, next).encode());
        LogFetch.Piece piece = LogFetch.Piece.decode(Transport.await(carrier.carry(fetchHandler.address(), want)));
        if (hasReached(piece.end())) {
            throw new IOException("the log of '" + fetchHandler.name() + "' is no longer the better one");
        }
        begun = true;
        long term = Math.max(piece.term(), division.getInfo().getCurrentTerm());
        if (piece.isSnapshot()) {
            install(piece.chunk().toBuilder()
                    .setServerRequest(header())
                    .setLeaderTerm(term)
                    .build());
        } else {
            AppendEntriesReplyProto reply = inbox.write(writer -> writer.append(piece.entries().toBuilder()
                    .setServerRequest(header())
                    .setLeaderTerm(term)
                    .setInitializing(true)
                    .build()));
            if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
                throw new IOException("Ratis refused the entries");
            }
            next = Logs.nextAfter(reply);
        }
    }

    private void install(InstallSnapshotRequestProto request) throws IOException {
        InstallSnapshotReplyProto reply =
                inbox.write(writer -> CompletableFuture.completedFuture(writer.install(request)));
        if (reply.getResult() != InstallSnapshotResult.SUCCESS) {
            throw new IOException("Ratis refused the snapshot: " + reply.getResult());
        }
        if (request.getSnapshotChunk().getDone()) {
            long index = request.getSnapshotChunk().getTermIndex().getIndex();
            Transport.await(machine.whenApplied(index, LOAD_MILLIS));
            next = index + 1;
        }
    }

    private RaftRpcRequestProto header() {
        return Transport.header(division, RaftPeerId.valueOf(fetchHandler.id()), division.getId());
    }
}
