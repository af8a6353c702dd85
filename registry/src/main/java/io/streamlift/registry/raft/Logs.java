package io.streamlift.registry.raft;

import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.command.Pipeline;
import io.streamlift.registry.table.LeaderEpochs;
import io.streamlift.registry.wire.LogEnd;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;

/** Reading a member's log in order to send it to another. */
final class Logs {
    /** One message is under way at a time, so it must hold a whole pipeline of a wave's commands. */
    private static final int BATCH_BYTES = Pipeline.MOST_DEPTH * (64 << 10);
    /** A tick that counts a wave is small, and still takes milliseconds to apply. */
    private static final int BATCH_ENTRIES = 64;

    private Logs() {}

    static LogEnd end(RaftServer.Division division) {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
        if (snapshot != null && (last == null || last.getIndex() < snapshot.getIndex())) {
            last = snapshot.getTermIndex();
        }
        return last == null ? LogEnd.EMPTY : new LogEnd(last.getTerm(), last.getIndex() + 1);
    }

    /** Whether the member has that command. A member that stands by has applied only its snapshot, so the log is looked at too. */
    static boolean holds(RaftServer.Division division, LeaderEpochs history, RegistryMark mark) throws IOException {
        LogEntryProto entry = division.getRaftLog().get(mark.position() - 1);
        if (entry == null) {
            return mark.position() <= history.latest().position() && history.holds(mark);
        }
        byte[] command = entry.getStateMachineLogEntry().getLogData().toByteArray();
        return command.length > 0 && Command.read(new WireReader(command)).author() == mark.author();
    }

    /** As many entries as one message should carry. */
    static List<LogEntryProto> batchFrom(RaftLog log, long first) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        long end = Math.min(log.getNextIndex(), first + BATCH_ENTRIES);
        int bytes = 0;
        // The follower could not read ahead for more.
        int prefetched = 0;
        for (long index = first; index < end && bytes < BATCH_BYTES && prefetched < Pipeline.MOST_DEPTH; index++) {
            LogEntryProto entry = log.get(index);
            if (entry == null) {
                throw new IOException("entry " + index + " has just been purged");
            }
            entries.add(entry);
            bytes += entry.getSerializedSize();
            prefetched += Prefetcher.takes(entry.getStateMachineLogEntry().getLogData()) ? 1 : 0;
        }
        return entries;
    }

    /**
     * A follower may commit only what the message shows it to share with the leader. Ratis takes a missing previous entry for entry 0, and
     * so would commit one entry more, which may be an earlier leader's. Both ends apply this, since the other may run 0.4.0.
     */
    static AppendEntriesRequestProto withCheckedCommit(AppendEntriesRequestProto request) {
        return request.hasPreviousLog()
                ? request
                : request.toBuilder()
                        .setLeaderCommit(Math.min(request.getLeaderCommit(), request.getEntriesCount() - 1L))
                        .build();
    }

    /** Where to go on for a member that gave this answer. What it has committed it needs no more, if only as a snapshot. */
    static long nextAfter(AppendEntriesReplyProto reply) {
        return Math.max(reply.getNextIndex(), reply.getFollowerCommit() + 1);
    }
}
