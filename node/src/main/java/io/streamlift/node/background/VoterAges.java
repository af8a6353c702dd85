package io.streamlift.node.background;

import io.streamlift.node.log.Births;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.peer.StreamMessage.KnownAges;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.Retention;
import java.util.ArrayList;
import java.util.List;

/**
 * P8: a voter tells the candidate how old it knows the events to be. An event may have been held up on its way to the candidate, which
 * cannot measure that without the sender. But whatever was acknowledged in time reached a majority in time, and so one of the voters.
 */
public final class VoterAges {
    /** Replicas that were given an event at the same moment differ by less. */
    private static final long LEAST_GAIN_MILLIS = 300;

    private static final int MAX_SPANS = 16;

    private final BackgroundContext shard;

    public VoterAges(BackgroundContext shard) {
        this.shard = shard;
    }

    /** Comes before the vote. A limit that is set later begins an epoch, and so brings an election of its own. */
    public void tell(Replica replica, int candidate) {
        if (replica.record().retention().maxAgeMillis() == Retention.UNLIMITED
                || !shard.membership.hasFifthVersion()
                || !replica.record().quorum().contains(shard.self())) {
            return;
        }
        List<KnownAges.Span> spans = spansOf(replica);
        if (!spans.isEmpty()) {
            StreamLog log = replica.log();
            shard.send(
                    candidate,
                    replica,
                    new KnownAges(log.last(), log.committed().position(), spans));
        }
    }

    /** The readings of an earlier boot say how old an event is only together with that event's stamp. */
    private List<KnownAges.Span> spansOf(Replica replica) {
        List<Births.Mark> marks = replica.state().births().marks();
        List<KnownAges.Span> spans = new ArrayList<>();
        long nowMillis = shard.clock.judged();
        for (int i = Math.max(0, marks.size() - MAX_SPANS); i < marks.size(); i++) {
            Births.Mark mark = marks.get(i);
            long end = i + 1 < marks.size()
                    ? marks.get(i + 1).position()
                    : replica.log().last().position();
            if (mark.boot() == shard.membership.boot() && mark.offsetMillis() != -Limits.MAX_TIME_MILLIS) {
                spans.add(new KnownAges.Span(mark.position(), end, mark.offsetMillis() - nowMillis));
            }
        }
        return spans;
    }

    /** Takes what a member has said in the replica's epoch, as far as both are known to have the same events. */
    public void take(Replica replica, KnownAges ages) {
        if (!replica.record().quorum().contains(shard.self())) {
            return;
        }
        Point last = replica.log().last();
        long sharedEnd = last.ballot().equals(ages.last().ballot())
                ? Math.min(last.position(), ages.last().position())
                : Math.min(replica.log().committed().position(), ages.committedEnd());
        long nowMillis = shard.clock.now();
        for (KnownAges.Span span : ages.spans()) {
            long end = Math.min(span.toExclusive(), sharedEnd);
            long offsetMillis = nowMillis + span.offsetMillis();
            if (span.from() < end
                    && replica.state().births().isLaterThan(span.from(), end, offsetMillis + LEAST_GAIN_MILLIS)) {
                shard.replicas.age(replica, span.from(), end, offsetMillis, nowMillis);
            }
        }
    }
}
