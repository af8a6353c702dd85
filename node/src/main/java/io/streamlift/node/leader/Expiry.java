package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.TimeSearch;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a stream's kept events begin, for its leader.
 *
 * <p>Replicas time their events separately, so the next leader may take an event for younger than this one does. Nothing is
 * therefore hidden by age until the <i>expiry position</i> is committed: flushed here, and sent in a round that a majority
 * has answered. Votes carry it, so every later leader hides as much. A closed stream commits none, since the change of
 * retention that is under way writes it into the record.
 *
 * <pre>
 *   a read arrives -> search for expired events -> commit the position, if it has risen -> up to date
 * </pre>
 */
final class Expiry {
    private static final int MAX_ASKERS = 16;
    private static final String DUE_AT_UPGRADE =
            "the stream's oldest events may have expired just before the upgrade; retry, or truncate past them";
    private static final TimeSearch.Found NOTHING_FOUND = new TimeSearch.Found(0, 0, false);

    private final LeaderContext shard;
    private final Replica replica;
    private final Runnable progressed;

    private TimeSearch.Found unexpired = NOTHING_FOUND;
    private Retention searchedUnder;

    /** The reading of the age clock by which the last search went. */
    private long searchedMillis = Long.MIN_VALUE;

    private long closedMillis = Long.MIN_VALUE;
    private boolean searching;
    private long committed;

    /** The first round that carries the replica's expiry position. */
    private long carryingRound;

    private final ArrayDeque<LongConsumer> askers = new ArrayDeque<>(0);
    private long askedMillis;
    private long askedRound;
    private @Nullable LeaderTerm askedIn;

    Expiry(LeaderContext shard, Replica replica, Runnable progressed) {
        this.shard = shard;
        this.replica = replica;
        this.progressed = progressed;
        searchedUnder = replica.record().retention();
    }

    /** What one age limit was found to hide, the next may keep. Another leader would show it, so this one must too. */
    void recordChanged(Retention retention) {
        if (!retention.equals(searchedUnder)) {
            searchedUnder = retention;
            committed = Math.min(committed, replica.state().expiredBelow());
            unexpired = NOTHING_FOUND;
            searchedMillis = Long.MIN_VALUE;
        }
    }

    /** A closed ballot has been won. A change of limits must write down all that had expired by now. */
    void closed() {
        closedMillis = shard.nowMillis();
    }

    /** The position of the first event that may be shown, or the committed end. */
    long firstKept() {
        long byAge = Math.max(committed, replica.state().isClosed() ? unexpired.position() : 0);
        return Math.min(
                Math.max(firstKeptButForAge(), byAge), replica.log().committed().position());
    }

    long firstKeptButForAge() {
        StreamLog log = replica.log();
        return Math.max(replica.record().firstKept(log.committed().position()), log.floor());
    }

    /**
     * Whether only the age limit hides some events, while a change may be on its way that loosens it. That change keeps
     * what had not expired when it was proposed, so nobody may be told that they have gone.
     */
    boolean hidesInDoubt() {
        return replica.state().isClosed() && firstKept() > firstKeptButForAge();
    }

    /** Refuses the call, and says so, if it {@link #hidesInDoubt}. */
    boolean refusesInDoubt(Call call) {
        boolean refused = hidesInDoubt();
        if (refused) {
            call.fail(ErrorCode.REFUSED, "the stream's retention is being changed, and its age limit may be lifted");
        }
        return refused;
    }

    /** Why more events may have expired than the last search found, or null if none can have. */
    @Nullable
    String whyMoreMayHaveExpired() {
        if (unexpired.blocked()) {
            return "damaged history hides which events have expired; truncate past it, or retry";
        }
        return firstWasDueAtUpgrade() ? DUE_AT_UPGRADE : null;
    }

    /** Refuses a question about where the kept events begin, and says so, if the first release may have named a later position. */
    boolean refusesAsDueAtUpgrade(Call call) {
        boolean refused = firstWasDueAtUpgrade();
        if (refused) {
            call.fail(ErrorCode.REFUSED, DUE_AT_UPGRADE);
        }
        return refused;
    }

    /** Refuses the call, and says so, if the first release may have hidden one of the events that it has read from that position. */
    boolean refusesAsDueAtUpgrade(Call call, long position, EventBlock events) {
        // It hid events in order.
        if (unexpired.timeMillis() != 0 && !firstWasDueAtUpgrade()) {
            return false;
        }
        long at = position;
        for (int offset = 0; offset < events.sizeBytes() && isOfFirstRelease(at); offset = events.after(offset), at++) {
            long stamp =
                    shard.upgrade.isStampedAhead(events, offset) ? unexpired.timeMillis() : events.timeMillis(offset);
            if (shard.upgrade.mayHaveHidden(replica.record().retention(), stamp)) {
                call.fail(ErrorCode.REFUSED, DUE_AT_UPGRADE);
                return true;
            }
        }
        return false;
    }

    private boolean firstWasDueAtUpgrade() {
        return isOfFirstRelease(unexpired.position())
                && shard.upgrade.mayHaveHidden(replica.record().retention(), unexpired.timeMillis());
    }

    private boolean isOfFirstRelease(long position) {
        return !replica.state().births().covers(position);
    }

    /**
     * Whether {@link #firstKept} leaves out all that had gone at that moment. If not, this starts the work that is missing.
     * The term must have confirmed a round since that moment.
     */
    boolean isUpToDateAt(long arrivedMillis, LeaderTerm term) {
        if (shard.proposals.holdsReads(replica.state())) {
            return false;
        }
        long ageMillis = replica.record().retention().maxAgeMillis();
        if (ageMillis == Retention.UNLIMITED) {
            return true;
        }
        if (searching || !commit(term)) {
            return false;
        }
        long asOf = judgedAt(Math.max(arrivedMillis, closedMillis));
        if (searchedMillis >= asOf
                || !TimeSearch.mayFindMore(
                        replica.state(), shard.clock, unexpired.position(), unexpired.timeMillis(), asOf - ageMillis)) {
            return true;
        }
        searching = true;
        // Outside the loop that asks.
        shard.host.schedule(1, this::search);
        return false;
    }

    /** Whether the first of the events that were read from that position had reached the age limit at that moment. */
    boolean wasDueAt(long millis, long position, EventBlock events) {
        long ageMillis = replica.record().retention().maxAgeMillis();
        return ageMillis != Retention.UNLIMITED
                && shard.birthOf(replica, position, events, 0) < judgedAt(millis) - ageMillis;
    }

    /** Whether events that were read from that position may be shown. A search cannot see past damage, so some may have expired. */
    boolean mayShow(Call call, long position, EventBlock events) {
        long ageMillis = replica.record().retention().maxAgeMillis();
        if (ageMillis == Retention.UNLIMITED) {
            return true;
        }
        long horizon = judgedAt(shard.nowMillis() - call.ageMillis(shard.nowMillis())) - ageMillis;
        long kept = position;
        for (int offset = 0;
                offset < events.sizeBytes() && shard.birthOf(replica, kept, events, offset) < horizon;
                offset = events.after(offset)) {
            kept++;
        }
        if (kept > Math.max(position, unexpired.position())) {
            unexpired = new TimeSearch.Found(kept, 0, false);
            searchedMillis = Long.MIN_VALUE;
            shard.host.execute(progressed);
        }
        return kept == position;
    }

    /** Tells a replica that wants to free space the first position that is kept. It may never be told. */
    void ask(LongConsumer asker) {
        if (askers.size() < MAX_ASKERS) {
            askers.add(asker);
            askedMillis = shard.nowMillis();
            askedIn = null;
        }
    }

    void advance(LeaderTerm term) {
        if (!term.hasCommittedMark()) {
            return;
        }
        if (unexpired.position() > committed) {
            commit(term);
        }
        if (replica.state().isRecordInDoubt()) {
            askers.clear();
        }
        if (!askers.isEmpty() && askedIn != term) {
            askedIn = term;
            askedRound = term.requestRound();
        }
        while (!askers.isEmpty() && term.hasConfirmed(askedRound) && isUpToDateAt(askedMillis, term)) {
            askers.remove().accept(firstKept());
        }
    }

    boolean isIdle() {
        return !searching && askers.isEmpty() && !replica.isFlushingExpiry();
    }

    private long judgedAt(long millis) {
        return allowed(shard.clock.judgedAt(millis));
    }

    /** P12: the source may have lifted the limit of a standby's stream, so that expires only as far as its mirror has allowed. */
    private long allowed(long readingMillis) {
        return replica.record().recovery().isStandby() && shard.membership.hasFifthVersion()
                ? shard.clock
                        .standbyExpiry()
                        .allowedAt(readingMillis, replica.record().retention().maxAgeMillis())
                : readingMillis;
    }

    private void search() {
        Retention retention = replica.record().retention();
        long asOf = allowed(shard.clock.judged());
        long horizon =
                retention.maxAgeMillis() == Retention.UNLIMITED ? Long.MIN_VALUE : asOf - retention.maxAgeMillis();
        shard.timeSearch.run(replica, firstKept(), horizon, found -> {
            searching = false;
            if (retention.equals(searchedUnder)) {
                searchedMillis = asOf;
                unexpired = found.position() >= unexpired.position() ? found : unexpired;
            }
            progressed.run();
        });
    }

    /** Says whether all that has been found expired is committed, and otherwise sees to that. */
    private boolean commit(LeaderTerm term) {
        if (replica.isFlushingExpiry() || !term.hasConfirmed(carryingRound)) {
            return false;
        }
        committed = replica.state().expiredBelow();
        if (unexpired.position() <= Math.max(committed, firstKeptButForAge())
                || replica.state().isClosed()) {
            return true;
        }
        shard.replicas.expire(replica, unexpired.position());
        carryingRound = term.requestRound();
        replica.setFlushingExpiry(true);
        boolean alone = shard.soleMember.standsAlone(replica.record(), term.ballot());
        shard.replicas.afterDurable(replica, alone ? shard.witnessClient.onceWitnessed(this::flushed) : this::flushed);
        return false;
    }

    /** This leader may have resigned meanwhile, and another have resumed its ballot. */
    private void flushed() {
        replica.setFlushingExpiry(false);
        Leader current = Leaders.of(replica);
        if (current != null) {
            current.attend();
        }
    }
}
