package io.streamlift.registry.raft;

import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls an election as soon as the leader has been silent for the shortest timeout. Ratis looks at its timer only once in each
 * timeout, so by itself it takes up to four times as long. This only hastens: the election, and its safety, are Ratis's.
 */
final class ElectionTimer {
    private static final Logger LOG = LoggerFactory.getLogger(ElectionTimer.class);

    private final RaftServer.Division division;
    private final Transport transport;
    private boolean asking;

    ElectionTimer(RaftServer.Division division, Transport transport) {
        this.division = division;
        this.transport = transport;
    }

    /** To be called many times in a timeout, on that thread. */
    void look(Executor thread) {
        RaftPeerId leader = division.getInfo().getLeaderId();
        List<RaftPeerId> survivors = division.getRaftConf().getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(leader))
                .sorted(Comparator.comparing(RaftPeerId::toString))
                .toList();
        int place = survivors.indexOf(division.getId());
        if (asking || leader == null || place < 0 || !isOverdue(place)) {
            return;
        }
        LogEnd log = Logs.end(division);
        long term = division.getInfo().getCurrentTerm();
        if (log.length() == 0 || !transport.floor().allowsVote(log, term + 1, false)) {
            return;
        }
        asking = true;
        TermIndex last = TermIndex.valueOf(log.term(), log.length() - 1);
        // A trial vote first, so that a member that is cut off deposes nobody.
        var _ = survivors.stream()
                .map(id -> id.equals(division.getId()) ? CompletableFuture.completedFuture(1) : trial(id, term, last))
                .reduce((some, other) -> some.thenCombine(other, Integer::sum))
                .orElseThrow()
                .thenAcceptAsync(
                        votes -> {
                            asking = false;
                            if (2 * votes > survivors.size() + 1 && isOverdue(place)) {
                                stand(leader, last);
                            }
                        },
                        thread);
    }

    /** The survivors take turns, so that they do not split the vote. */
    private boolean isOverdue(int place) {
        long silentMillis =
                Roles.of(division.getInfo()).getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
        return silentMillis > timeoutMillis() + place * timeoutMillis() / 2;
    }

    private long timeoutMillis() {
        return division.properties().minRpcTimeout().toLong(TimeUnit.MILLISECONDS);
    }

    /** Completes with the number of votes given, which is 0 or 1. */
    private CompletableFuture<Integer> trial(RaftPeerId voter, long term, TermIndex last) {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(Transport.header(division, division.getId(), voter))
                .setCandidateTerm(term)
                .setCandidateLastEntry(last.toProto())
                .setPreVote(true)
                .build();
        return transport
                .send(voter, Call.Raft.Kind.VOTE, request.toByteArray())
                .orTimeout(timeoutMillis() / 2, TimeUnit.MILLISECONDS)
                .handle((reply, failure) -> failure == null && isGranted(reply) ? 1 : 0);
    }

    private static boolean isGranted(byte[] reply) {
        try {
            return RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess();
        } catch (InvalidProtocolBufferException e) {
            return false;
        }
    }

    /** Ratis offers this only for a leader to hand over with, so it is asked for in the silent leader's name. */
    private void stand(RaftPeerId leader, TermIndex last) {
        try {
            if (leader.equals(division.getInfo().getLeaderId())) {
                LOG.info("the leader {} is silent, and this member stands for election", leader);
                division.getRaftServer()
                        .startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                                .setServerRequest(Transport.header(division, leader, division.getId()))
                                .setLeaderLastEntry(last.toProto())
                                .build());
            }
        } catch (IOException e) {
            LOG.info("could not stand for election: {}", e.getMessage());
        }
    }
}
