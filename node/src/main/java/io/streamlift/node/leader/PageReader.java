package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StandbyNote;
import io.streamlift.protocol.stream.EventBlock;
import java.util.function.Consumer;

/** Answers reads from what a replica knows to be committed. */
final class PageReader {
    /** Longer than any other call waits, so that a very slow disk can still be read. */
    static final long READ_PATIENCE_MILLIS = 8_000;

    private PageReader() {}

    /** Until the leader's mark has committed, events beyond the commit point may have been acknowledged, so it does not know the end. */
    static void serve(
            LeaderContext shard,
            Replica replica,
            Call call,
            Request.Read read,
            boolean hasCommittedMark,
            RetentionHandler retentionHandler) {
        Expiry expiry = retentionHandler.expiry();
        if (expiry.refusesInDoubt(call)) {
            return;
        }
        shard.stats.count(Stat.READS);
        long firstKept = expiry.firstKept();
        long committed = replica.log().committed().position();
        if (committed == 0) {
            call.fail(ErrorCode.NO_SUCH_STREAM, "the stream " + read.stream() + " has no events");
            return;
        }
        if (StandbyNote.isInGap(replica.record().recovery(), firstKept, committed)) {
            call.fail(ErrorCode.REFUSED, StandbyNote.IN_GAP);
            return;
        }
        long start = read.from() == Request.END ? committed : Math.min(read.from(), committed);
        long high = Math.min(committed, read.backward() ? start + 1 : Math.max(start, firstKept) + read.limit());
        long low = Math.max(firstKept, read.backward() ? high - read.limit() : start);
        boolean knowsEnd = hasCommittedMark
                || replica.log().committed().position() == replica.log().last().position();
        Response.Bounds bounds = read.wantsBounds() && knowsEnd ? new Response.Bounds(firstKept, committed) : null;
        if (low >= high) {
            call.answer(new Response.Page(call.id(), committed, EventBlock.EMPTY, bounds));
            return;
        }
        fetch(shard, replica, call, low, high, read.backward(), events -> {
            long first = read.backward() ? high - events.count() : low;
            if (!expiry.mayShow(call, first, events)) {
                retentionHandler.serveAgain(call);
            } else if (!expiry.refusesAsDueAtUpgrade(call, first, events)) {
                call.answer(new Response.Page(call.id(), first, events, bounds));
            }
        });
    }

    /** Whether the page is the same, whichever of the events beyond the commit point turn out to be committed. */
    static boolean isSettled(Replica replica, Request.Read read, Expiry expiry) {
        long committed = replica.log().committed().position();
        Retention retention = replica.record().retention();
        if (committed == replica.log().last().position()) {
            return true;
        }
        if (replica.log().hasUncommittedErasure()
                || retention.maxCount() != Retention.UNLIMITED
                || read.from() == Request.END
                || read.from() >= committed) {
            return false;
        }
        // An empty page would name the end.
        return read.backward()
                ? read.from() >= expiry.firstKept()
                : Math.max(read.from(), expiry.firstKept()) + read.limit() <= committed;
    }

    /** Reads at least one committed event of a range for a call, or else answers the call with the reason. */
    static void fetch(
            LeaderContext shard,
            Replica replica,
            Call call,
            long from,
            long toExclusive,
            boolean backward,
            Consumer<EventBlock> found) {
        // An append is owed an answer even if the disk stalls (P4). Its bytes stay in the read's queue, so no more may
        // follow.
        boolean timed =
                call.request() instanceof Request.Append && from < replica.log().memoryStart();
        if (shard.history.isSwamped(replica, from)
                || (timed && shard.history.openReads.stuckMillis() >= Call.DEADLINE_MILLIS)) {
            shard.stats.count(Stat.REQUESTS_OVERLOADED);
            call.fail(ErrorCode.REFUSED, "too many reads are waiting for this node's disk");
            return;
        }
        if (from < replica.log().memoryStart()) {
            call.keepDeadline(timed ? Call.DEADLINE_MILLIS : READ_PATIENCE_MILLIS);
        }
        StreamLog log = replica.log();
        shard.history.events(
                replica,
                from,
                toExclusive,
                backward,
                Limits.PAGE_BYTES,
                () -> !call.isAnswered()
                        && !call.timeOutIfOverdue(shard.nowMillis(), replica.record())
                        && isTakingAnswers(call),
                events -> {
                    if (call.isAnswered()) {
                        return;
                    }
                    if (!log.equals(replica.log()) || (events.count() == 0 && from < log.floor())) {
                        call.redirect(replica.record(), NodeList.NOBODY);
                    } else if (events.count() == 0) {
                        call.failToRead(replica.record(), shard.self());
                    } else {
                        found.accept(events);
                    }
                });
    }

    /** Refuses the call if not. */
    private static boolean isTakingAnswers(Call call) {
        boolean writable = call.isWritable();
        if (!writable) {
            call.fail(
                    ErrorCode.REFUSED,
                    "this client has not taken the answers it was already sent, or they were over its token's limit");
        }
        return writable;
    }
}
