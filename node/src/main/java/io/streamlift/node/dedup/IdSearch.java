package io.streamlift.node.dedup;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.LogReader;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.SealedIds;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for one append's ids in the parts of the log that {@link RecentIds} suspects, each backward and a page at a time.
 * Once it has found one, it reads the place that the whole append would have, to tell a retry from a reuse of ids. That is
 * how the retry of a part of a large append is known: an import and a BatchAppend both join their writers' appends.
 *
 * <p>The stream takes no other append meanwhile, so the answer still holds when it comes.
 */
final class IdSearch {
    /** What a large append may have read for want of filters. Refusing it keeps the search short for small ones, which add nothing to it. */
    private static final long MAX_UNFILTERED_EVENTS = 1 << 20;

    private static final int MEMORY_PAGE_BYTES = 1 << 20;

    private final DedupContext shard;
    private final Replica replica;
    private final Call call;
    private final EventBlock append;
    private final long logEnd;
    private final ArrayDeque<Suspect> suspects;
    private final Runnable ended;
    private final WantedIds wanted;

    /** Whether the suspects that no filter points to are too long to be searched. */
    private final boolean refusesUnfiltered;

    private final IdPages pages;

    /** The first suspect has been searched from here on. */
    private long reached = Long.MAX_VALUE;

    private boolean found;

    /** Once an id is found: where the append would begin, or {@link RecentIds#OVERLAPPING} if it is not stored there. */
    private long first;

    private @Nullable String refusal;
    private boolean reading;
    private boolean cancelled;

    /** {@code ended} is called only if the search has had to wait for the disk. {@code pages} may save it that. */
    IdSearch(
            DedupContext shard,
            Replica replica,
            Call call,
            EventBlock append,
            List<Suspect> suspects,
            IdPages pages,
            Runnable ended) {
        this.shard = shard;
        this.replica = replica;
        this.call = call;
        this.append = append;
        this.suspects = new ArrayDeque<>(suspects);
        this.ended = ended;
        this.pages = pages;
        wanted = new WantedIds(append, shard.turn.nowNanos());
        logEnd = replica.log().last().position();
        long unfiltered = suspects.stream()
                .filter(suspect -> !suspect.filtered())
                .mapToLong(suspect -> suspect.toExclusive() - suspect.from())
                .sum();
        refusesUnfiltered = unfiltered > MAX_UNFILTERED_EVENTS && append.count() > RecentIds.SMALL_APPEND_EVENTS;
    }

    void start() {
        proceed();
    }

    /** Whether it is this call's search, and the log has not grown since it began. */
    boolean holdsFor(Call other) {
        return call.equals(other) && logEnd == replica.log().last().position();
    }

    boolean isReading() {
        return reading;
    }

    /** Why there is no answer, if there is none. */
    @Nullable
    String refusal() {
        return refusal;
    }

    /** The position from which all the append's ids are stored, in order. Else {@link RecentIds#ABSENT}, {@link RecentIds#OVERLAPPING} or {@link RecentIds#PARTLY_FREED}. */
    long result() {
        return !found ? RecentIds.ABSENT : first >= 0 && first < replica.log().floor() ? RecentIds.PARTLY_FREED : first;
    }

    boolean isAbandoned() {
        return cancelled || call.isAnswered();
    }

    void cancel() {
        cancelled = true;
    }

    private void proceed() {
        StreamLog log = replica.log();
        while (!suspects.isEmpty()) {
            // What lies below the floor is too old to be retried, or it would not have been freed.
            long from = Math.max(suspects.element().from(), log.floor());
            // The table may still name events that another leader has cut from the log.
            reached = Math.min(Math.min(reached, logEnd), suspects.element().toExclusive());
            if (reached <= from) {
                suspects.remove();
                reached = Long.MAX_VALUE;
            } else if (refusesUnfiltered && !suspects.element().filtered()) {
                refusal = "the node has no room for more of this stream's ids; retry when some have expired";
                return;
            } else if (reached > log.memoryStart()) {
                EventBlock events = log.events(Math.max(from, log.memoryStart()), reached, true, MEMORY_PAGE_BYTES);
                search(SealedIds.of(reached - events.count(), events));
            } else {
                SealedIds kept = pages.holding(reached - 1);
                if (kept == null) {
                    reading = true;
                    shard.history.ids(
                            replica,
                            from,
                            reached,
                            Long.MIN_VALUE,
                            LogReader.IDS_PER_PAGE,
                            () -> !isAbandoned(),
                            this::take);
                    return;
                }
                search(kept);
            }
        }
    }

    private void take(List<SealedIds> newestFirst) {
        if (isAbandoned()) {
            return;
        }
        reading = false;
        boolean foundBefore = found;
        for (int i = 0; i < newestFirst.size() && found == foundBefore && !suspects.isEmpty(); i++) {
            search(newestFirst.get(i));
            if (found) {
                pages.keep(newestFirst.get(i));
            }
        }
        if (newestFirst.isEmpty() && reached > replica.log().floor()) {
            shard.history.mendAt(replica, reached - 1);
            refusal = IdLoader.DAMAGED;
        } else {
            proceed();
        }
        if (!reading) {
            ended.run();
        }
    }

    private void search(SealedIds stored) {
        long from = Math.max(stored.firstPosition(), suspects.element().from());
        for (long position = reached - 1; position >= from; position--) {
            int at = (int) (position - stored.firstPosition());
            long high = stored.halves()[2 * at];
            long low = stored.halves()[2 * at + 1];
            if (found && !wanted.isAt(position - first, high, low)) {
                first = RecentIds.OVERLAPPING;
                suspects.clear();
                return;
            }
            long index = found ? RecentIds.ABSENT : wanted.indexOf(high, low);
            if (index != RecentIds.ABSENT) {
                found(position - index);
                return;
            }
        }
        reached = Math.min(reached, from);
    }

    /** From here on only the append's own place is read. */
    private void found(long position) {
        found = true;
        suspects.clear();
        reached = Long.MAX_VALUE;
        if (position < 0 || position + append.count() > logEnd) {
            first = RecentIds.OVERLAPPING;
        } else {
            first = position;
            suspects.add(new Suspect(position, position + append.count(), true));
        }
    }
}
