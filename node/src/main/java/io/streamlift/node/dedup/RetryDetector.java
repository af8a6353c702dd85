package io.streamlift.node.dedup;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.call.Call;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds where a leader's log already holds an append's ids. It loads the recent ids once, and searches the log wherever they point. */
public final class RetryDetector implements IdGatherer.Listener {
    /** The disk is being searched. */
    public static final long PENDING = Long.MIN_VALUE;

    /** The search has failed, and the call has been refused. */
    public static final long REFUSED = Long.MIN_VALUE + 1;

    /** So many waiting appends are looked at for retries to read ahead for, each time that the stream is served. */
    private static final int MAX_APPENDS_AHEAD = 256;

    private final DedupContext shard;
    private final Replica replica;
    private final Runnable progressed;
    private final Consumer<String> loadFailed;

    /** The table once it is in step with the log. Until then, or again, the gatherer has it. */
    private @Nullable RecentIds ids;

    private @Nullable IdGatherer gatherer;

    /** How far the log was committed when the table was last known to be in step with it. */
    private long committed;

    private boolean gatheredEarly;
    private @Nullable IdSearch search;
    private @Nullable IdPages pages;

    /**
     * Goes on with whatever the replica's present role has gathered.
     *
     * @param progressed runs when a load or a search has ended
     * @param loadFailed is given the reason
     */
    public RetryDetector(
            DedupContext shard,
            Replica replica,
            @Nullable RecentIds ids,
            Runnable progressed,
            Consumer<String> loadFailed) {
        this.shard = shard;
        this.replica = replica;
        this.ids = ids;
        this.progressed = progressed;
        this.loadFailed = loadFailed;
        committed = replica.log().committed().position();
        IdGatherer taken = replica.role() instanceof EarlyIds early ? early.take() : null;
        gatherer = taken == null ? null : taken.passTo(this);
        gatheredEarly = taken != null;
    }

    /** Null if they have yet to be gathered. */
    public @Nullable RecentIds ids() {
        return ids;
    }

    /** Must be called whenever the term gets anywhere. What has been gathered is made use of, even if no append waits. */
    public void led() {
        committed = replica.log().committed().position();
        if (gatherer != null && !gatherer.isLoading()) {
            var _ = load();
        }
    }

    /** Gathers the recent ids for a leader that has won its ballot. Returns null if some must first be read from storage. */
    public @Nullable RecentIds load() {
        IdGatherer done = ids == null ? gather(replica.log().last().position()) : null;
        if (done != null) {
            ids = done.ids();
            gatherer = null;
            shard.stats.add(Stat.IDS_LOADED_EARLY, gatheredEarly ? 1 : 0);
            gatheredEarly = false;
        }
        return ids;
    }

    /** Begins to gather them before the log is sure to stay as it is. */
    public void loadAhead() {
        if (ids == null) {
            var _ = gather(replica.log().committed().position());
        }
    }

    /** Returns the gatherer if it has all the ids up to there. */
    private @Nullable IdGatherer gather(long end) {
        if (gatherer != null && !gatherer.holdsForReplica()) {
            forget();
        }
        IdGatherer current = gatherer == null ? new IdGatherer(shard, replica, this) : gatherer;
        gatherer = current;
        boolean wasLoading = current.isLoading();
        boolean complete = current.gather(end, true);
        shard.stats.add(Stat.IDS_LOADED, complete || wasLoading ? 0 : 1);
        return complete ? current : null;
    }

    @Override
    public void loaded() {
        progressed.run();
    }

    @Override
    public void failed(String reason) {
        forget();
        shard.cache.account(replica);
        loadFailed.accept(reason);
    }

    /** Loading may take longer than an append waits, and must go on for the sake of its retry. */
    public boolean isLoading() {
        return gatherer != null && gatherer.isLoading();
    }

    /** Whether the stream has so many recent ids that appends would notice a new leader reading them. */
    public boolean hasMany() {
        return ids != null ? ids.areMany() : gatherer != null && gatherer.hasMany();
    }

    /** Whether it is reading many, and may be far from the end. */
    public boolean isLoadingMany() {
        return gatherer != null && gatherer.isLoading() && gatherer.hasMany() && !gatherer.isNearlyComplete();
    }

    /** Whether it has all but a few. */
    public boolean isNearlyComplete() {
        return ids != null || (gatherer != null && gatherer.isNearlyComplete());
    }

    /** Whether {@link #find} would say {@link RecentIds#ABSENT} at once. */
    public static boolean isSurelyNew(DedupContext shard, StreamRecord record, RecentIds known, EventBlock events) {
        return !shard.upgrade.mayHoldAppends(record.recovery())
                && !mayRepeatUnrestored(shard, record, events)
                && known.suspects(events).isEmpty();
    }

    /** Whether the append may be the retry of one whose events had gone before a backup that the stream was restored from. */
    public static boolean mayRepeatUnrestored(DedupContext shard, StreamRecord record, EventBlock events) {
        for (ForcedRecovery each = record.recovery(); each != null; each = each.earlier()) {
            GoneIds gone = each.goneIds();
            if (!gone.isEmpty()
                    && (gone.isCurrentAt(shard.host.wallMillis()) || gone.isCurrentAt(shard.clock.registryWallMillis()))
                    && gone.mayHold(events)) {
                return true;
            }
        }
        return false;
    }

    /** As {@link IdSearch#result}, or {@link #PENDING} or {@link #REFUSED}. The ids must have been gathered. */
    public long find(Call call, EventBlock events) {
        if (shard.upgrade.mayHoldAppends(replica.record().recovery())) {
            call.fail(
                    ErrorCode.REFUSED,
                    "the stream was recovered just before the upgrade, and cannot yet recognise retries");
            return REFUSED;
        }
        IdSearch current = search;
        if (current == null || !current.holdsFor(call)) {
            endSearch();
            List<Suspect> suspects = requireNonNull(ids).suspects(events);
            if (suspects.isEmpty()) {
                return RecentIds.ABSENT;
            }
            pages = pages == null ? new IdPages(shard, replica) : pages;
            current = new IdSearch(shard, replica, call, events, suspects, pages, progressed);
            search = current;
            current.start();
        }
        if (current.isReading()) {
            return PENDING;
        }
        endSearch();
        String refusal = current.refusal();
        if (refusal != null) {
            call.fail(ErrorCode.REFUSED, refusal);
            return REFUSED;
        }
        shard.stats.add(Stat.ID_SEARCHES_IN_VAIN, current.result() == RecentIds.ABSENT ? 1 : 0);
        return current.result();
    }

    /** Takes the appends that wait behind a {@link #PENDING} one, and begins the reads that they will need. */
    public void readAhead(Iterator<EventBlock> appends) {
        for (int seen = 0, retries = 0;
                seen < MAX_APPENDS_AHEAD && retries < IdPages.AHEAD && appends.hasNext();
                seen++) {
            // A retry is found by its first id.
            Suspect suspect = requireNonNull(ids).suspectOfFirst(appends.next());
            if (suspect != null) {
                requireNonNull(pages).readAhead(suspect.toExclusive() - 1);
                retries++;
            }
        }
    }

    /** Ends a search whose call has timed out. The appends behind it waited only for that. */
    public void endAbandonedSearch() {
        if (search != null && search.isAbandoned()) {
            endSearch();
            shard.host.execute(progressed);
        }
    }

    /** Forgets the ids that were too old at that moment. */
    public void forgetExpired(long asOfMillis) {
        pages = search == null ? null : pages;
        if (ids != null) {
            ids.forgetExpired(shard.clock.judgedAt(asOfMillis));
        }
    }

    public void forget() {
        ids = null;
        gatheredEarly = false;
        endSearch();
        pages = null;
        if (gatherer != null) {
            gatherer.cancel();
            gatherer = null;
        }
    }

    /** The log's uncommitted end may have been replaced. A table that is dear to read again is kept, for the ids before that. */
    public void loseStep() {
        endSearch();
        pages = null;
        if (ids != null && ids.areMany()) {
            gatherer = new IdGatherer(shard, replica, ids, committed, this);
        }
        ids = null;
    }

    /** For a leader that ends: the role that goes on with its table or its load, if that is worth it. */
    public @Nullable EarlyIds stepDown() {
        loseStep();
        IdGatherer kept = gatherer;
        if (kept == null
                || !(kept.hasMany() || (kept.isLoading() && !kept.isNearlyComplete()))
                || !kept.holdsForReplica()
                || !replica.record().quorum().contains(shard.self())) {
            forget();
            return null;
        }
        gatherer = null;
        return EarlyIds.continuing(shard, replica, kept);
    }

    public long sizeBytes() {
        RecentIds held = gatherer == null ? ids : gatherer.ids();
        return (held == null ? 0 : held.sizeBytes()) + (pages == null ? 0 : pages.sizeBytes());
    }

    private void endSearch() {
        if (search != null) {
            search.cancel();
            search = null;
        }
    }
}
