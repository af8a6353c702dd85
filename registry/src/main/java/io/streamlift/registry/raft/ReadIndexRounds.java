package io.streamlift.registry.raft;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Confirms that this member still leads, by answers to messages sent after the question. Ratis's own reads skip that
 * whenever the commit index has been confirmed before, so a leader that was cut off would answer from the past.
 */
final class ReadIndexRounds {
    private static final long TIMEOUT_MILLIS = 1_000;

    private record Mark(long term, long round) {}

    private record Question(Mark mark, CompletableFuture<Void> confirmed) {}

    private final Map<RaftPeerId, Semaphore> feeders = new ConcurrentHashMap<>();
    private final Map<RaftPeerId, Mark> answers = new ConcurrentHashMap<>();
    private final Map<RaftPeerId, Long> flushed = new ConcurrentHashMap<>();

    /** Each member asks one question at a time, and every question times out. */
    private final Set<Question> open = ConcurrentHashMap.newKeySet();

    private final AtomicLong latest = new AtomicLong();
    private final SlowDiskDetector ownDisk = new SlowDiskDetector();
    private final StuckLeaderDetector progress = new StuckLeaderDetector();

    long latest() {
        return latest.get();
    }

    void watch(RaftPeerId follower, Semaphore wakeUps) {
        feeders.put(follower, wakeUps);
    }

    void unwatch(RaftPeerId follower, Semaphore wakeUps) {
        if (feeders.remove(follower, wakeUps)) {
            answers.remove(follower);
            flushed.remove(follower);
        }
    }

    /** The follower has acknowledged this leader's entries up to that index, which it does once they are on its disk. */
    void flushed(RaftPeerId follower, long index) {
        flushed.put(follower, index);
    }

    long flushedIndex(RaftPeerId follower) {
        return flushed.getOrDefault(follower, -1L);
    }

    boolean mustGiveWay(RaftServer.Division division) {
        return isOwnDiskStalled(division) || progress.isStuck(division.getInfo().getCurrentTerm());
    }

    /** See {@link StuckLeaderDetector#sawWork}. */
    void sawWork() {
        progress.sawWork();
    }

    /** Says true once in a term in which this leader gets nothing done. A sole voter has nobody to give way to. */
    boolean turnsOutStuck(RaftServer.Division division, long term) {
        RaftLog log = division.getRaftLog();
        long flushIndex = log.getFlushIndex();
        Collection<RaftPeer> voters = division.getRaftConf().getCurrentPeers();
        if (voters.size() == 1 || flushIndex < log.getNextIndex() - 1) {
            progress.sawWork();
        }
        long[] indexes = {
            log.getLastCommittedIndex(),
            division.getInfo().getLastAppliedIndex(),
            voters.stream().mapToLong(voter -> flushedIndex(voter.getId())).sum()
        };
        return progress.look(term, indexes, System.nanoTime(), timeoutNanos(division));
    }

    private static long timeoutNanos(RaftServer.Division division) {
        return division.properties().minRpcTimeout().toLong(TimeUnit.NANOSECONDS);
    }

    /** Whether this leader's disk is so much worse than the others' that it should give way. */
    private synchronized boolean isOwnDiskStalled(RaftServer.Division division) {
        long[] indexes = division.getRaftConf().getCurrentPeers().stream()
                .mapToLong(voter -> flushedIndex(voter.getId()))
                .sorted()
                .toArray();
        return ownDisk.isTooSlow(
                division.getInfo().getCurrentTerm(),
                division.getRaftLog().getFlushIndex(),
                indexes.length == 0 ? -1 : indexes[(indexes.length - 1) / 2],
                System.nanoTime(),
                timeoutNanos(division));
    }

    /** An index that covers all that was committed before the call. Fails unless this member leads. */
    CompletableFuture<Long> readIndex(RaftServer.Division division) {
        long term = division.getInfo().getCurrentTerm();
        if (!division.getInfo().isLeaderReady()) {
            return CompletableFuture.failedFuture(new IOException("this member does not lead"));
        }
        long index = division.getRaftLog().getLastCommittedIndex();
        Question question = new Question(new Mark(term, latest.incrementAndGet()), new CompletableFuture<>());
        open.add(question);
        // Followers that have waited for this index learn of it from the same messages.
        feeders.values().forEach(Semaphore::release);
        conclude(division);
        return question.confirmed()
                .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> open.remove(question))
                .thenApply(_ -> index);
    }

    /** The follower has accepted, as its leader's in that term, a message that was sent after that round began. */
    void answered(RaftServer.Division division, RaftPeerId follower, long term, long round) {
        answers.merge(
                follower, new Mark(term, round), (old, mark) -> old.term() == term && old.round() > round ? old : mark);
        conclude(division);
    }

    private void conclude(RaftServer.Division division) {
        for (Question question : open) {
            RaftConfiguration members = division.getRaftConf();
            Collection<RaftPeer> former = members.getPreviousPeers();
            if (isMajority(members.getCurrentPeers(), division.getId(), question.mark())
                    && (former.isEmpty() || isMajority(former, division.getId(), question.mark()))) {
                question.confirmed().complete(null);
            }
        }
    }

    private boolean isMajority(Collection<RaftPeer> voters, RaftPeerId self, Mark asked) {
        long count = voters.stream()
                .map(voter -> voter.getId().equals(self) ? asked : answers.get(voter.getId()))
                .filter(mark -> mark != null && mark.term() == asked.term() && mark.round() >= asked.round())
                .count();
        return 2 * count > voters.size();
    }
}
