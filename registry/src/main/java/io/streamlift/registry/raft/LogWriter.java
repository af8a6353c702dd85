package io.streamlift.registry.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;

/**
 * The one way by which another member's entries and snapshots reach Ratis. Only the thread of the {@link Inbox} uses it. A follower stands
 * for no election while Ratis counts a message as open, so this keeps from Ratis whatever it would count for ever.
 */
final class LogWriter {
    private record Chunk(String transfer, int index) {}

    private static final Chunk NO_CHUNK = new Chunk("", -1);

    private final RaftServer.Division division;
    private final RatisStateMachine machine;

    /** Completes once Ratis has ended all the writes so far. */
    private CompletableFuture<?> written = CompletableFuture.completedFuture(null);

    private Chunk expected = NO_CHUNK;

    LogWriter(RaftServer.Division division, RatisStateMachine machine) {
        this.division = division;
        this.machine = machine;
    }

    CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request) throws IOException {
        CompletableFuture<AppendEntriesReplyProto> reply =
                division.getRaftServer().appendEntriesAsync(Logs.withCheckedCommit(request));
        if (request.getEntriesCount() > 0) {
            written = CompletableFuture.allOf(written, reply).exceptionally(_ -> null);
        }
        return reply;
    }

    InstallSnapshotReplyProto install(InstallSnapshotRequestProto request) throws IOException {
        if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
            // Ratis refuses the chunk, and would still take its voters.
            return division.getRaftServer()
                    .installSnapshot(request.toBuilder()
                            .clearLastRaftConfigurationLogEntryProto()
                            .build());
        }
        SnapshotChunkProto chunk = request.getSnapshotChunk();
        if (chunk.getRequestIndex() > 0 && !expected.equals(new Chunk(chunk.getRequestId(), chunk.getRequestIndex()))) {
            throw new IOException("the chunk does not continue the snapshot that is being received");
        }
        // A snapshot drops the writes that are queued, and they are then never answered (RATIS-2902).
        Transport.await(written);
        expected = NO_CHUNK;
        InstallSnapshotReplyProto reply = machine.install(division.getRaftServer(), request);
        if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
            expected = new Chunk(chunk.getRequestId(), chunk.getRequestIndex() + 1);
        }
        return reply;
    }
}
