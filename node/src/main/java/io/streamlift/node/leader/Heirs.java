package io.streamlift.node.leader;

import io.streamlift.node.dedup.EarlyIds;
import io.streamlift.node.dedup.EarlyIds.Readiness;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.Map;

/**
 * The first of a handover's two steps. A new leader takes no append until it has the stream's recent ids. So if there are many, the
 * leader asks its heir to gather them, and goes on leading until the heir says that it has.
 *
 * <p>Whoever wants a handover asks {@link #isReady} again and again, for as long as the reason lasts. Nothing is promised either way, so
 * a lost or late message only costs time. See journal/handover-in-two-steps.md.
 */
public final class Heirs {
    private static final long ASK_MILLIS = 100;

    /** A member that has the ids answers within this. */
    private static final long PROMPT_MILLIS = 300;

    /** An answer holds for this long, and a question that nobody repeats is forgotten as soon. The heir keeps its ids for longer. */
    private static final long MEMORY_MILLIS = 5_000;

    /** Enough for a million ids on a starved machine. An heir that is silent for longer is probably unable. */
    private static final long PATIENCE_MILLIS = 20_000;

    /** Until the upgrade is finalized no heir can be asked. One that has caught up gathers unasked, and is given this long. */
    private static final long UNASKED_MILLIS = 3_000;

    /** What is lost if the heir never gets ready. */
    enum Need {
        /** Nothing much, so the leader stays. */
        OPTIONAL,

        /** The stream or its move is held up, so in the end it is handed over all the same. */
        PRESSING
    }

    private record Key(StreamName stream, int heir) {}

    private static final class Question {
        long optionalSinceMillis = Long.MAX_VALUE;
        long pressingSinceMillis = Long.MAX_VALUE;
        long wantedMillis;
        long askAgainMillis = Long.MIN_VALUE;
        long readyUntilMillis = Long.MIN_VALUE;
        int boot;
    }

    private final LeaderContext shard;
    private final Map<Key, Question> questions = new HashMap<>();

    Heirs(LeaderContext shard) {
        this.shard = shard;
    }

    void tick() {
        long now = shard.nowMillis();
        questions.values().removeIf(question -> now - question.wantedMillis > MEMORY_MILLIS);
    }

    /** Whether the stream may be handed to that member now. If not, the member is asked to get ready. */
    boolean isReady(Leader leader, int heir, Need need) {
        return !leader.retries().hasMany() || hasAnswered(leader, heir) || isOverdue(leader, heir, need);
    }

    /** As {@link #isReady}, but only the member's own word will do. */
    boolean hasAnswered(Leader leader, int heir) {
        long now = shard.nowMillis();
        Question question = questionOf(leader, heir);
        question.wantedMillis = now;
        if (now >= question.askAgainMillis && shard.membership.hasFifthVersion()) {
            question.askAgainMillis = now + ASK_MILLIS;
            shard.stats.count(Stat.HEIRS_ASKED);
            shard.send(heir, leader.replica, new StreamMessage.PrepareToLead());
        }
        return now < question.readyUntilMillis && shard.peers.isInBoot(heir, question.boot);
    }

    /** Whether a member that is needed, and not yet ready, evidently did not have the ids at hand. */
    boolean isTakingLong(Leader leader, int heir) {
        return shard.nowMillis() - PROMPT_MILLIS >= questionOf(leader, heir).pressingSinceMillis;
    }

    private boolean isOverdue(Leader leader, int heir, Need need) {
        long now = shard.nowMillis();
        Question question = questionOf(leader, heir);
        boolean canAsk = shard.membership.hasFifthVersion();
        if (need == Need.OPTIONAL) {
            question.optionalSinceMillis = Math.min(question.optionalSinceMillis, now);
            return !canAsk && now - question.optionalSinceMillis >= UNASKED_MILLIS;
        }
        question.pressingSinceMillis = Math.min(question.pressingSinceMillis, now);
        return !canAsk || now - question.pressingSinceMillis >= PATIENCE_MILLIS;
    }

    private Question questionOf(Leader leader, int heir) {
        return questions.computeIfAbsent(new Key(leader.replica.stream(), heir), _ -> new Question());
    }

    /** Takes a {@link StreamMessage.ReadyToLead}. */
    public void answered(Replica replica, Sender heir) {
        Question question = questions.get(new Key(replica.stream(), heir.node()));
        if (question != null) {
            question.readyUntilMillis = shard.nowMillis() + MEMORY_MILLIS;
            question.boot = heir.boot();
        }
    }

    /** Takes a {@link StreamMessage.PrepareToLead}. There is no answer for "not yet". */
    public void asked(Replica replica, int leader) {
        if (replica.state().promised().node() != leader
                || replica.state().hasLeft()
                || !replica.record().lists(shard.self())) {
            return;
        }
        Leader candidate = Leaders.of(replica);
        if (candidate == null
                ? prepare(replica, leader) == Readiness.READY
                : candidate.retries().isNearlyComplete()) {
            shard.send(leader, replica, new StreamMessage.ReadyToLead());
        }
    }

    /**
     * A member may relieve a slow or demoted leader without its consent, and must then get ready in the same way. Returns the leader
     * that keeps the stream meanwhile, or {@link NodeList#NOBODY} if this node may stand for election.
     */
    int leaderUntilReady(Replica replica) {
        Ballot last = replica.state().promised();
        int leader = last.node();
        boolean waits = leader != shard.self()
                && replica.record().quorum().contains(leader)
                && shard.peers.isInBoot(leader, last.boot())
                && !shard.peers.health.isSilent(leader)
                && shard.peers.health.shouldRelieve(leader, shard.self())
                && prepare(replica, leader) == Readiness.GATHERING;
        return waits ? leader : NodeList.NOBODY;
    }

    private Readiness prepare(Replica replica, int leader) {
        return EarlyIds.prepare(shard.dedup, replica, shard.peers.health.shouldRelieve(leader, shard.self()));
    }
}
