package io.streamlift.registry.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileChunkReader;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Hands this member's log to a {@link LogFetcher}, which takes no leader and promises nothing. It runs on the one thread that
 * can cut the log, so the entries of a piece all come from the same log.
 */
final class LogFetchHandler {
    /** The other members of five. Beyond that, the oldest has been abandoned. */
    private static final int MAX_TRANSFERS = 4;

    private static final long VERIFY_WAIT_MILLIS = 200;

    private record Check(SnapshotInfo snapshot, CompletableFuture<Void> verified) {}

    private final SequencedMap<UUID, Transfer> transfers = new LinkedHashMap<>();
    private final RatisStateMachine machine;

    /** For the next transfer. It outlasts the request that began it, which is refused and made again. */
    private @Nullable Check check;

    LogFetchHandler(RatisStateMachine machine) {
        this.machine = machine;
    }

    LogFetch.Piece give(RaftServer.Division division, LogFetch.Want want) throws IOException {
        RaftLog log = division.getRaftLog();
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        long term = division.getInfo().getCurrentTerm();
        long next = Math.min(want.next(), Logs.end(division).length());
        TermIndex previous = snapshot != null && snapshot.getIndex() == next - 1
                ? snapshot.getTermIndex()
                : termIndex(log, next - 1);
        // A blank member gets it too, as from a leader: see FollowerAppender.
        boolean needsSnapshot =
                snapshot != null && next <= snapshot.getIndex() && (termIndex(log, next) == null || previous == null);
        if (needsSnapshot) {
            return new LogFetch.Piece(
                    term,
                    Logs.end(division),
                    true,
                    nextChunk(division, want.session()).toByteString());
        }
        // It tells of nothing as committed: that is a leader's to say.
        AppendEntriesRequestProto.Builder entries = AppendEntriesRequestProto.newBuilder()
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .addAllEntries(Logs.batchFrom(log, next));
        if (next > 0) {
            entries.setPreviousLog(requireNonNull(previous).toProto());
        }
        return new LogFetch.Piece(
                term, Logs.end(division), false, entries.build().toByteString());
    }

    private static @Nullable TermIndex termIndex(RaftLog log, long index) {
        return index < 0 ? null : log.getTermIndex(index);
    }

    private InstallSnapshotRequestProto nextChunk(RaftServer.Division division, UUID session) throws IOException {
        Transfer transfer = transfers.get(session);
        if (transfer == null) {
            transfer = new Transfer(division, session, verifiedSnapshot());
            transfers.put(session, transfer);
        }
        if (transfers.size() > MAX_TRANSFERS) {
            transfers.pollFirstEntry().getValue().closeFile();
        }
        SnapshotChunkProto chunk = transfer.next();
        InstallSnapshotRequestProto.Builder request =
                InstallSnapshotRequestProto.newBuilder().setSnapshotChunk(chunk);
        if (chunk.getDone()) {
            transfers.remove(session);
            // Ratis stores these as the committed voters, so later ones must come by way of the log.
            RaftConfiguration settled = ((RaftStorageImpl) division.getRaftStorage()).readRaftConfiguration();
            request.setLastRaftConfigurationLogEntryProto(
                    LogProtoUtils.toLogEntryProto(settled, null, settled.getLogEntryIndex()));
        }
        return request.build();
    }

    /** Waits only briefly, since this thread also takes votes. */
    private SnapshotInfo verifiedSnapshot() throws IOException {
        SnapshotInfo latest = requireNonNull(machine.getLatestSnapshot());
        if (check == null || (check.verified().isDone() && check.snapshot().getIndex() != latest.getIndex())) {
            check = new Check(latest, machine.verify(latest));
        }
        Check begun = check;
        Transport.await(begun.verified().copy().orTimeout(VERIFY_WAIT_MILLIS, TimeUnit.MILLISECONDS));
        check = null;
        return begun.snapshot();
    }

    /** One snapshot on its way, file by file. */
    private static final class Transfer {
        private final UUID session;
        private final Path root;
        private final TermIndex last;
        private final Deque<FileInfo> files;
        private @Nullable FileChunkReader reader;
        private int chunks;

        Transfer(RaftServer.Division division, UUID session, SnapshotInfo snapshot) {
            this.session = session;
            root = division.getRaftStorage().getStorageDir().getRoot().toPath().toAbsolutePath();
            last = snapshot.getTermIndex();
            files = new ArrayDeque<>(snapshot.getFiles());
        }

        SnapshotChunkProto next() throws IOException {
            if (reader == null) {
                reader = FileChunkReader.newInstance(
                        files.element(), root.relativize(files.element().getPath()));
            }
            FileChunkProto chunk = reader.readFileChunk(RaftTuning.SNAPSHOT_CHUNK_BYTES);
            if (chunk.getDone()) {
                closeFile();
                files.remove();
            }
            return SnapshotChunkProto.newBuilder()
                    .setRequestId(session.toString())
                    .setRequestIndex(chunks++)
                    .setTermIndex(last.toProto())
                    .addFileChunks(chunk)
                    .setDone(files.isEmpty())
                    .build();
        }

        void closeFile() throws IOException {
            if (reader != null) {
                reader.close();
                reader = null;
            }
        }
    }
}
