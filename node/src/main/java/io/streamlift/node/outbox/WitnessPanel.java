package io.streamlift.node.outbox;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WitnessSet;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * One shard's dealings with one panel of witnesses: whom to ask, and which questions enough of them have answered. An answer covers all
 * earlier questions.
 *
 * <p>A question that an append waits for goes to all, so that the slowest does not count. A member that is behind is left out, or
 * its slow disk would get a backlog of others' events ahead of its own. For reads, only as many are
 * asked as are needed. The others are asked too when an answer is late, which is a hedged request, and once a second.
 * Reads go to those who were first to answer the last question that all were asked.
 */
final class WitnessPanel {
    static final long MAX_HEDGE_MILLIS = 10;

    private static final long MIN_HEDGE_NANOS = 2_000_000;
    private static final int ROUND_TRIPS_BEFORE_HEDGE = 3;
    private static final long RACE_EVERY_NANOS = 1_000_000_000;
    private static final long BEHIND_NANOS = 20_000_000;
    private static final int SMOOTHING = 16;

    private static final class Member {
        final int id;
        long asked;
        long answered;
        boolean preferred;

        /** One of its questions at a time is timed. */
        long timed;

        long timedNanos;

        Member(int id) {
            this.id = id;
        }

        void ask(long question, long nowNanos) {
            asked = question;
            if (timed <= answered) {
                timed = question;
                timedNanos = nowNanos;
            }
        }

        boolean isBehind(long nowNanos) {
            return timed > answered && nowNanos - timedNanos > BEHIND_NANOS;
        }
    }

    private final WitnessSet set;
    private final Peers peers;
    private final List<Member> members;
    private long asked;
    private long askedNanos;
    private long confirmed;

    /** The last question that all were asked. */
    private long raced;

    private long racedNanos;

    /** As in TCP, one question at a time is timed. */
    private long timed;

    private long timedNanos;
    private long roundTripNanos;

    WitnessPanel(WitnessSet set, Peers peers) {
        this.set = set;
        this.peers = peers;
        members = set.members().stream().mapToObj(Member::new).toList();
    }

    NodeList ids() {
        return set.members();
    }

    long version() {
        return set.version();
    }

    /** The last question that enough members have answered. */
    long confirmed() {
        return confirmed;
    }

    boolean hasEnoughAlive() {
        return set.members().count(peers::answers) >= set.needed();
    }

    void watch() {
        members.forEach(member -> peers.watch(member.id));
    }

    /** Names the members that should have the latest question by now, and have not been sent it. */
    void ask(long question, boolean forAppend, long nowNanos, IntConsumer send) {
        if (question <= confirmed) {
            return;
        }
        boolean isNew = question > asked;
        if (isNew) {
            asked = question;
            askedNanos = nowNanos;
            timeLatestIfNoneIs();
        }
        boolean all = (forAppend && !isAnyBehind(nowNanos))
                || nowNanos - timedNanos >= hedgeNanos()
                || (isNew && (nowNanos - racedNanos >= RACE_EVERY_NANOS || !hasEnoughPreferred()));
        if (all) {
            raced = question;
            racedNanos = nowNanos;
        }
        for (Member member : members) {
            boolean wanted = all || member.preferred || (forAppend && !member.isBehind(nowNanos));
            if (member.asked < question && wanted && peers.answers(member.id)) {
                member.ask(question, nowNanos);
                send.accept(member.id);
            }
        }
    }

    /** Whether a live member is still held in reserve for that question. */
    boolean hasUnasked(long question) {
        return question > confirmed && question > raced && members.size() > set.needed();
    }

    void answered(int node, long question, long nowNanos) {
        long before = confirmed;
        for (Member member : members) {
            if (member.id == node) {
                member.answered = Math.max(member.answered, question);
            }
        }
        for (Member member : members) {
            if (member.answered > confirmed && countAnswers(member.answered) >= set.needed()) {
                confirmed = member.answered;
            }
        }
        if (before < raced && raced <= confirmed) {
            members.forEach(member -> member.preferred = member.answered >= raced);
        }
        if (before < timed && timed <= confirmed) {
            roundTripNanos += (Math.min(nowNanos - timedNanos, hedgeNanos()) - roundTripNanos) / SMOOTHING;
            timeLatestIfNoneIs();
        }
    }

    private void timeLatestIfNoneIs() {
        if (timed <= confirmed) {
            timed = asked;
            timedNanos = askedNanos;
        }
    }

    private long hedgeNanos() {
        return Math.clamp(ROUND_TRIPS_BEFORE_HEDGE * roundTripNanos, MIN_HEDGE_NANOS, MAX_HEDGE_MILLIS * 1_000_000);
    }

    private boolean isAnyBehind(long nowNanos) {
        for (Member member : members) {
            if (member.isBehind(nowNanos)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasEnoughPreferred() {
        int count = 0;
        for (Member member : members) {
            count += member.preferred && peers.answers(member.id) ? 1 : 0;
        }
        return count >= set.needed();
    }

    private int countAnswers(long question) {
        int count = 0;
        for (Member member : members) {
            count += member.answered >= question ? 1 : 0;
        }
        return count;
    }
}
