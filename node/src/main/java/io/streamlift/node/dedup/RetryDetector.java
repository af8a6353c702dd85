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
public final class RetryDetector {
    /** The disk is being searched. */
    public static final long PENDING = Long.MIN_VALUE;

    /** The search has failed, and the call has been refused. */
    public static final long REFUSED = Long.MIN_VALUE + 1;

    /** So many waiting appends are looked at for retries to read ahead for, each time that the stream is served. */
    private static final int MAX_APPENDS_AHEAD = 256;

    private final DedupContext shard;
    private final Replica replica;
    private final Runnable progressed;
    private @Nullable RecentIds ids;
    private @Nullable EarlyIds early;
    private @Nullable IdLoader loader;
    private @Nullable IdSearch search;
    private @Nullable IdPages pages;

    /** {@code progressed} runs when a load or a search has ended. */
    public RetryDetector(DedupContext shard, Replica replica, @Nullable RecentIds ids, Runnable progressed) {
        this.shard = shard;
        this.replica = replica;
        this.ids = ids;
        this.progressed = progressed;
        this.early = replica.role() instanceof EarlyIds some ? some : null;
    }

    /** Null if they have yet to be gathered. */
    public @Nullable RecentIds ids() {
        return ids;
    }

    /** Gathers the recent ids. Returns null if some must first be read from storage. */
    public @Nullable RecentIds load(Consumer<String> failed) {
        if (loader != null) {
            return null;
        }
        IdLoader earlier = early == null ? null : early.take();
        shard.stats.add(Stat.IDS_LOADED_EARLY, earlier == null ? 0 : 1);
        IdLoader begun = new IdLoader(shard, replica, replica.log().last().position(), earlier);
        early = null;
        if (begun.isComplete()) {
            ids = begun.ids();
            return ids;
        }
        shard.stats.count(Stat.IDS_LOADED);
        loader = begun;
        begun.start(
                () -> {
                    loader = null;
                    ids = begun.ids();
                    progressed.run();
                },
                reason -> {
                    forget();
                    shard.cache.account(replica);
                    failed.accept(reason);
                });
        return null;
    }

    /** Begins to gather them before the log is sure to stay as it is. Ids that were gathered early are too dear to risk. */
    public void loadAhead(Consumer<String> failed) {
        if (ids == null && early == null) {
            var _ = load(failed);
        }
    }

    /** Loading may take longer than an append waits, and must go on for the sake of its retry. */
    public boolean isLoading() {
        return loader != null;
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
        endSearch();
        pages = null;
        if (loader != null) {
            loader.cancel();
            loader = null;
        }
    }

    /** For a leader that ends: the ids that were gathered before it began, if no append has needed them yet. */
    public @Nullable EarlyIds takeUnusedEarlyIds() {
        EarlyIds unused = early;
        early = null;
        return unused;
    }

    public long sizeBytes() {
        RecentIds held = loader == null ? ids : loader.ids();
        return (held == null ? 0 : held.sizeBytes())
                + (early == null ? 0 : early.idBytes())
                + (pages == null ? 0 : pages.sizeBytes());
    }

    private void endSearch() {
        if (search != null) {
            search.cancel();
            search = null;
        }
    }
}
