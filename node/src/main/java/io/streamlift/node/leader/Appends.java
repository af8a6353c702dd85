package io.streamlift.node.leader;

import io.streamlift.node.ballot.Term;
import io.streamlift.node.call.Call;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A stream's appends, from their arrival at the leader to their answer.
 *
 * <pre>
 *   waiting -> (ids known, ballot won) -> repeated | conflicting | written -> committed
 * </pre>
 */
final class Appends {
    /** Bounds what a stream can have uncommitted, and with it the work of any election. */
    private static final int MAX_UNCOMMITTED_BYTES = 4 << 20;

    private record Written(Call call, long firstPosition, long commitEnd, int bytes) {}

    private final ShardContext shard;
    private final Replica replica;
    private final Reads reads;
    private final Runnable idsLoaded;
    private final ArrayDeque<Call> waiting = new ArrayDeque<>(1);
    private final ArrayDeque<Written> written = new ArrayDeque<>(1);
    private @Nullable RecentIds ids;
    private @Nullable Object idsLoading;

    private int uncommittedBytes;

    /** After an append has timed out uncommitted, no more are written until the log is committed to here. */
    private long stuckUntil;

    Appends(ShardContext shard, Replica replica, Reads reads, @Nullable RecentIds ids, Runnable idsLoaded) {
        this.ids = ids;
        this.shard = shard;
        this.replica = replica;
        this.reads = reads;
        this.idsLoaded = idsLoaded;
    }

    void add(Call call) {
        waiting.add(call);
    }

    /** Answers what is committed, and writes what may be written. */
    void advance(Term term) {
        while (!written.isEmpty() && term.hasCommitted(written.element().commitEnd())) {
            Written done = written.remove();
            uncommittedBytes -= done.bytes();
            long next = done.firstPosition() + eventsOf(done.call()).count();
            done.call().answer(new Response.Appended(done.call().id(), done.firstPosition(), next));
        }
        while (!waiting.isEmpty() && replica.record().retention().deleted()) {
            reads.add(waiting.remove(), term);
        }
        while (!waiting.isEmpty()
                && !shard.proposals.holdsAppends(replica.state())
                && uncommittedBytes < MAX_UNCOMMITTED_BYTES
                && (stuckUntil == 0 || term.hasCommitted(stuckUntil))) {
            RecentIds known = ids != null ? ids : loadIds();
            if (known == null) {
                return;
            }
            admit(waiting.remove(), term, known);
        }
    }

    /** The rule for retries: ids come before the expected position, and uncommitted entries count. */
    private void admit(Call call, Term term, RecentIds known) {
        Request.Append append = (Request.Append) call.request();
        EventBlock events = append.events();
        long end = replica.log().last().position();
        long first = known.find(events.idHigh(0), events.idLow(0));
        if (!isWholly(first, events, known)) {
            call.fail(ErrorCode.INVALID, "some of these event ids were used by another append to the stream");
        } else if (first != RecentIds.ABSENT) {
            shard.stats.count(Stat.APPENDS_REPEATED);
            call.markWritten();
            if (term.hasCommitted(first + events.count())) {
                call.answer(new Response.Appended(call.id(), first, first + events.count()));
            } else {
                written.add(new Written(call, first, end, 0));
            }
        } else if (!Request.isAsExpected(append.expected(), replica.record().retention(), end)) {
            shard.stats.count(Stat.APPENDS_CONFLICTED);
            reads.addConflict(call, term, end);
        } else {
            shard.stats.count(Stat.APPENDS);
            shard.meter.appended(append.stream());
            shard.strain.observeAppend();

            // If an earlier ballot wrote this call, its bytes may still be in a log, and must not change there.
            EventBlock stamped =
                    call.isWritten() ? EventBlock.decode(events.bytes().clone()) : events;
            stamped.stamp(Math.max(known.lastMillis(), shard.host.wallMillis()));
            known.addAll(end, stamped);
            call.markWritten();
            written.add(new Written(call, end, end + events.count(), events.sizeBytes()));
            uncommittedBytes += events.sizeBytes();
            term.append(stamped);
        }
    }

    /** Whether the events are all new, if {@code first} is absent, or else all stored in a row from there. */
    private static boolean isWholly(long first, EventBlock events, RecentIds known) {
        long position = first;
        for (int offset = events.after(0); offset < events.sizeBytes(); offset = events.after(offset)) {
            position += first == RecentIds.ABSENT ? 0 : 1;
            if (known.find(events.idHigh(offset), events.idLow(offset)) != position) {
                return false;
            }
        }
        return true;
    }

    /** Gathers the recent ids. Returns null if some must first be read from storage. */
    private @Nullable RecentIds loadIds() {
        if (idsLoading != null) {
            return null;
        }
        StreamLog log = replica.log();
        long sealedEnd = log.memoryStart();
        long sealedTime = log.sealedTimeMillis();
        long since = shard.host.wallMillis() - Limits.ID_MEMORY_MILLIS;
        EventBlock inMemory = log.events(sealedEnd, log.last().position(), false, Integer.MAX_VALUE);
        if (sealedEnd <= log.floor() || sealedTime < since) {
            return takeIds(new RecentIds(sealedTime, shard.turn.nowNanos()), sealedEnd, inMemory);
        }
        Object attempt = new Object();
        idsLoading = attempt;
        shard.stats.count(Stat.IDS_LOADED);
        shard.storage.readIds(replica.stream(), replica.log().floor(), sealedEnd, since, stored -> {
            if (!attempt.equals(idsLoading)) {
                return;
            }
            idsLoading = null;
            if (stored == null) {
                shard.history.mendRecent(replica, since);
                refuseWaiting();
                return;
            }
            RecentIds known = new RecentIds(sealedTime, shard.turn.nowNanos());
            long[] halves = stored.halves();
            for (int i = 0; 2 * i < halves.length && stored.firstPosition() + i < sealedEnd; i++) {
                known.add(stored.firstPosition() + i, sealedTime, halves[2 * i], halves[2 * i + 1]);
            }
            takeIds(known, sealedEnd, inMemory);
            idsLoaded.run();
        });
        return null;
    }

    private RecentIds takeIds(RecentIds known, long position, EventBlock inMemory) {
        known.addAll(position, inMemory);
        ids = known;
        forgetOldIds(shard.host.wallMillis());
        return known;
    }

    private void refuseWaiting() {
        while (!waiting.isEmpty()) {
            waiting.remove()
                    .fail(
                            ErrorCode.REFUSED,
                            "the stream's recent history is damaged, so a retry could not be told from a new append");
        }
    }

    /** The ballot has ended. What it left uncommitted is tried again under the next, and found there by its ids. */
    void requeue() {
        while (!written.isEmpty()) {
            waiting.addFirst(written.removeLast().call());
        }
        uncommittedBytes = 0;
        stuckUntil = 0;
    }

    /** The log has been replaced by another replica's. */
    void forgetIds() {
        ids = null;
        idsLoading = null;
    }

    void timeOut(long nowMillis) {
        written.removeIf(each -> {
            boolean late = each.call().timeOutIfOverdue(nowMillis, replica.record());
            if (late) {
                uncommittedBytes -= each.bytes();
                stuckUntil = each.commitEnd();
            }
            return late;
        });
        waiting.removeIf(call -> call.timeOutIfOverdue(nowMillis, replica.record()));
    }

    void redirectAll(int leader) {
        requeue();
        forgetIds();
        while (!waiting.isEmpty()) {
            waiting.remove().redirect(replica.record(), leader);
        }
    }

    long oldestMillis(long nowMillis) {
        Call oldest = written.isEmpty() ? waiting.peek() : written.element().call();
        return oldest == null ? 0 : oldest.ageMillis(nowMillis);
    }

    boolean isEmpty() {
        return waiting.isEmpty() && written.isEmpty();
    }

    /** Not while an append is unanswered: a jump of the clock must not make a change of ballot store it twice. */
    void forgetOldIds(long wallMillis) {
        if (ids != null && written.isEmpty() && waiting.stream().noneMatch(Call::isWritten)) {
            ids.forgetExpired(wallMillis);
        }
    }

    /** Null if they have yet to be gathered. */
    @Nullable
    RecentIds ids() {
        return ids;
    }

    long sizeBytes() {
        return ids == null ? 0 : ids.sizeBytes();
    }

    private static EventBlock eventsOf(Call call) {
        return ((Request.Append) call.request()).events();
    }
}
