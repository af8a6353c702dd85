package io.streamlift.registry.raft;

import io.streamlift.registry.wire.Call;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/**
 * Keeps this member from helping one of the second release to take office, since that one's state may have diverged unnoticed.
 *
 * <p>One with a longer log must still get the vote, or nobody could win. Its entries are then stored, but those of its new term are not
 * acknowledged, so it serves nobody and this member wins the next election. To Raft all of this is only the loss of messages.
 */
final class SecondReleaseCandidates {
    /** A field that Ratis's messages do not have, and that the second release neither sends nor reads. */
    private static final int LATER_BUILD_FIELD = 1000;

    private static final ByteString LATER_BUILD = UnknownFieldSet.newBuilder()
            .mergeVarintField(LATER_BUILD_FIELD, 1)
            .build()
            .toByteString();

    private SecondReleaseCandidates() {}

    /** Marks the messages by which this member would take office. */
    static byte[] mark(Call.Raft.Kind kind, byte[] payload) {
        return kind == Call.Raft.Kind.VOTE || kind == Call.Raft.Kind.URGENT_APPEND
                ? ByteString.copyFrom(payload).concat(LATER_BUILD).toByteArray()
                : payload;
    }

    static void requireVoteAllowed(RaftServer.Division own, RequestVoteRequestProto request) throws IOException {
        refuseIf(own, Logs.end(own).reaches(Transport.candidateLog(request)), request);
    }

    /** A leader's appends are urgent until it has committed an entry of its term, as it still can with other members. */
    static void requireAnswerAllowed(RaftServer.Division own, Call.Raft.Kind kind, AppendEntriesRequestProto request)
            throws IOException {
        refuseIf(own, kind == Call.Raft.Kind.URGENT_APPEND && Logs.end(own).term() == request.getLeaderTerm(), request);
    }

    private static void refuseIf(RaftServer.Division own, boolean hasItsLog, Message request) throws IOException {
        // One that is being removed still has a vote, but cannot stand.
        boolean mayStand = own.getRaftConf().getCurrentPeers().stream()
                .anyMatch(peer -> peer.getId().equals(own.getId()));
        if (hasItsLog && mayStand && !request.getUnknownFields().hasField(LATER_BUILD_FIELD)) {
            throw new IOException("an upgraded member should lead");
        }
    }
}
