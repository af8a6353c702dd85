package io.streamlift.registry.raft;

import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.command.Pipeline;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Hands the messages of other members to Ratis, as far as this member's {@link VoteWatermark} allows. */
final class Inbox {
    /** Each leader has two messages under way at most, and each follower one. */
    private static final int QUEUED_MESSAGES = 64;

    private static final long HOLD_MILLIS = 30_000;

    interface Step<T> {
        CompletableFuture<T> with(LogWriter writer) throws IOException;
    }

    private record Trial(long candidateTerm, TermIndexProto candidateLog, long ownTerm, RequestVoteReplyProto reply) {}

    private final RaftServer.Division division;
    private final RatisStateMachine machine;
    private final Transport transport;
    private final ElectionTimeouts timeouts;

    /** The last trial vote that each candidate was granted, since a leader was last heard. Only the one thread uses it. */
    private final Map<ByteString, Trial> grantedTrials = new HashMap<>();

    private final LogFetchHandler fetchHandler;
    private final LogWriter writer;

    /**
     * One thread, since Ratis writes to disk in these calls and they must keep their order. Ratis appends a batch some time after it has
     * checked the term. Only its own timer knows not to stand meanwhile, so nothing else may call an election.
     */
    private final ExecutorService thread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUED_MESSAGES),
            Thread.ofPlatform().name("registry-raft-inbox").daemon().factory());

    Inbox(RaftServer.Division division, RatisStateMachine machine, Transport transport, ElectionTimeouts timeouts) {
        this.timeouts = timeouts;
        this.division = division;
        this.machine = machine;
        this.transport = transport;
        fetchHandler = new LogFetchHandler(machine);
        writer = new LogWriter(division, machine);
    }

    /** Fails if the message is refused. */
    CompletableFuture<byte[]> receive(Call.Raft message) {
        return inTurn(_ -> switch (message.kind()) {
            case COPY ->
                CompletableFuture.completedFuture(fetchHandler
                        .give(division, LogFetch.Want.decode(message.payload()))
                        .encode());
            case HOLDS -> {
                RegistryMark mark = RegistryMark.read(new WireReader(message.payload()));
                yield CompletableFuture.completedFuture(
                        new byte[] {(byte) (Logs.holds(division, machine.history(), mark) ? 1 : 0)});
            }
            default -> handle(message).thenApply(this::tell);
        });
    }

    /** Makes a write that no leader has sent, in turn with the messages, and waits for it. */
    <T> T write(Step<T> step) throws IOException {
        return Transport.await(inTurn(step));
    }

    private <T> CompletableFuture<T> inTurn(Step<T> step) {
        return CompletableFuture.completedFuture(step)
                .thenComposeAsync(
                        _ -> {
                            try {
                                return step.with(writer);
                            } catch (IOException e) {
                                return CompletableFuture.failedFuture(e);
                            }
                        },
                        thread);
    }

    private byte[] tell(MessageLite reply) {
        transport.willTell(division.getInfo().getCurrentTerm(), LogEnd.EMPTY);
        return reply.toByteArray();
    }

    private CompletableFuture<? extends MessageLite> handle(Call.Raft message) throws IOException {
        RaftServer server = division.getRaftServer();
        return switch (message.kind()) {
            case VOTE -> {
                RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(message.payload());
                transport.requireVoteAllowed(Logs.end(division), request);
                yield CompletableFuture.completedFuture(vote(server, request));
            }
            case APPEND, URGENT_APPEND -> {
                AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(message.payload());
                requireLeaderAllowed(request.getLeaderTerm());
                timeouts.heardLeader();
                grantedTrials.clear();
                if (request.getEntriesCount() > 0) {
                    machine.discardTransferUpTo(request.getLeaderTerm());
                }
                request.getEntriesList()
                        .forEach(entry ->
                                machine.expect(entry.getStateMachineLogEntry().getLogData()));
                int owed = message.kind() == Call.Raft.Kind.APPEND ? 2 * request.getEntriesCount() : 0;
                long enough = machine.getLastAppliedTermIndex().getIndex() + owed;
                yield writer.append(request)
                        .thenCompose(reply -> request.getEntriesCount() == 0
                                ? CompletableFuture.completedFuture(reply)
                                : acknowledge(reply, request.getEntriesList().getLast(), enough));
            }
            case SNAPSHOT -> {
                InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(message.payload());
                requireLeaderAllowed(request.getLeaderTerm());
                timeouts.heardLeader();
                yield CompletableFuture.completedFuture(writer.install(request));
            }
            case READ, COPY, HOLDS, COMMITTED -> throw new IOException("that is not Ratis's to answer");
        };
    }

    /**
     * Ratis restarts its election timer for every vote that it grants, trial votes too. A candidate that cannot win, and asks
     * more often than that timer runs out, would keep this member from ever standing. So it is given the same answer again without
     * Ratis hearing of it. A trial vote binds nobody.
     */
    private RequestVoteReplyProto vote(RaftServer server, RequestVoteRequestProto request) throws IOException {
        ByteString candidate = request.getServerRequest().getRequestorId();
        long term = division.getInfo().getCurrentTerm();
        Trial last = grantedTrials.remove(candidate);
        boolean repeated = request.getPreVote()
                && last != null
                && !division.getInfo().isLeader()
                && last.equals(
                        new Trial(request.getCandidateTerm(), request.getCandidateLastEntry(), term, last.reply()));
        // Ratis would ignore a vote from an empty log, which here can only be a founder's.
        RequestVoteReplyProto reply = last != null && repeated
                ? last.reply()
                : server.requestVote(request).toBuilder().clearLastEntry().build();
        if (!repeated && reply.getServerReply().getSuccess()) {
            timeouts.grantedVote();
        }
        if (request.getPreVote() && reply.getServerReply().getSuccess()) {
            grantedTrials.put(
                    candidate, new Trial(request.getCandidateTerm(), request.getCandidateLastEntry(), term, reply));
        }
        return reply;
    }

    /**
     * A follower whose log ran ahead of its state could be elected, and would then serve nobody until it had applied it all. So it
     * answers only once it has nearly caught up, or has applied {@code enough} to be gaining: the leader may depend on it.
     */
    private CompletableFuture<AppendEntriesReplyProto> acknowledge(
            AppendEntriesReplyProto reply, LogEntryProto last, long enough) {
        // Ratis acknowledges entries that are sent a second time at once, even if their first write is still under way.
        if (reply.getMatchIndex() > division.getRaftLog().getFlushIndex()) {
            return CompletableFuture.failedFuture(new IOException("the entries are not on disk yet"));
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            transport.willTell(reply.getTerm(), new LogEnd(last.getTerm(), last.getIndex() + 1));
        }
        return machine.whenApplied(Math.min(enough, reply.getFollowerCommit() - Pipeline.MOST_UNAPPLIED), HOLD_MILLIS)
                .thenApply(_ -> reply);
    }

    private void requireLeaderAllowed(long term) throws IOException {
        if (!transport.floor().allowsLeader(term)) {
            throw new IOException("the leader's term is over");
        }
    }

    void close() {
        thread.shutdown();
    }
}
