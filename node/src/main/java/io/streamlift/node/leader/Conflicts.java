package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.Creations;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.EventBlock;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers a conditional append that is not stored now. The stored events tell whether an earlier attempt of it was. */
final class Conflicts {
    private final LeaderContext shard;
    private final Replica replica;
    private final Call call;
    private final EventBlock own;
    private final long expected;
    private final long end;
    private final long suspect;
    private final Supplier<RaceWinners> winners;

    private Conflicts(
            LeaderContext shard, Replica replica, Call call, long end, long suspect, Supplier<RaceWinners> winners) {
        this.winners = winners;
        Request.Append append = (Request.Append) call.request();
        this.shard = shard;
        this.replica = replica;
        this.call = call;
        this.own = append.events();
        this.expected = append.expected();
        this.end = end;
        this.suspect = suspect;
    }

    /**
     * Answers once the events have been read.
     *
     * @param end where the stream ended when the append was turned down, which must be committed
     * @param suspect where an earlier attempt would be
     */
    static void answer(
            LeaderContext shard, Replica replica, Call call, long end, long suspect, Supplier<RaceWinners> winners) {
        new Conflicts(shard, replica, call, end, suspect, winners).answer();
    }

    /**
     * Whether an append with the ids of the events at that position may be meant as a new one, so that only the same content
     * makes it a retry. Its writer has either seen those events, or expects no stream and they have all been deleted.
     */
    static boolean mayReuseIds(long expected, long position, Retention retention, long end) {
        return expected == 0
                ? end == retention.truncatedBelow()
                : expected > position && expected != Request.STREAM_EXISTS;
    }

    private void answer() {
        Creations creations = replica.state().creations();
        if (call.request() instanceof Request.Append erasure && erasure.isErasure() && suspect == end) {
            ErasureRule.refuse(call, erasure, end);
        } else if (suspect > end - own.count()) {
            conflict();
        } else if (suspect >= Math.max(replica.log().floor(), replica.log().memoryStart())) {
            compare(suspect, 0, null);
        } else if (suspect >= replica.log().floor()) {
            compareWithSealed();
        } else if (suspect == 0 && creations.isComplete() && creations.positionOf(own) != 0) {
            if (expected == 0) {
                conflict();
            } else {
                refuseReusedIds();
            }
        } else {
            // A gRPC append that expects no stream goes on at the end when it is told that its place is gone.
            call.fail(ErrorCode.UNKNOWN, Response.Failure.PLACE_IS_GONE);
        }
    }

    private void compareWithSealed() {
        RaceWinners.Winner winner = winners.get().at(suspect);
        if (winner.hasBeaten(own)) {
            conflict();
        } else if (!winner.joinsReader(call, this::answer)) {
            compare(suspect, 0, winner);
        }
    }

    /** Compares the append's events from an offset on with those stored from a position on. A winner is told of the first of those. */
    private void compare(long position, int offset, RaceWinners.@Nullable Winner winner) {
        long next = suspect + own.count();
        boolean byContent = mayReuseIds(expected, suspect, replica.record().retention(), end);
        // Nearly every conflict shows in the first event.
        PageReader.fetch(shard, replica, call, position, offset == 0 ? position + 1 : next, false, stored -> {
            if (winner != null) {
                winner.read(stored);
            }
            int at = offset;
            for (int theirs = 0; theirs < stored.sizeBytes(); theirs = stored.after(theirs), at = own.after(at)) {
                if (stored.isExpiredStandIn(theirs) && !own.isExpiredStandIn(at) && expected != 0) {
                    // A gRPC append that expects no stream must conflict, since the stream exists.
                    call.fail(ErrorCode.UNKNOWN, Response.Failure.PLACE_IS_GONE);
                    return;
                }
                if (stored.idHigh(theirs) != own.idHigh(at) || stored.idLow(theirs) != own.idLow(at)) {
                    conflict();
                    return;
                }
                // P11: its id alone does not show that an erasure was stored.
                if (((Request.Append) call.request()).isErasure()
                        && !Arrays.equals(own.erasedBy(at, Long.MAX_VALUE), stored.erasedBy(theirs, position))) {
                    refuseReusedIds();
                    return;
                }
                if (byContent && stored.isErased(theirs) && !own.isErased(at)) {
                    refuseErasedId();
                    return;
                }
                // A true retry expects no stream too, and tracing may have changed its metadata.
                if (byContent
                        && !(expected == 0
                                ? own.hasSameData(at, stored, theirs)
                                : own.hasSameContent(at, stored, theirs))) {
                    refuseReusedIds();
                    return;
                }
            }
            if (at == own.sizeBytes()) {
                call.answer(new Response.Appended(call.id(), suspect, next));
            } else if (!call.timeOutIfOverdue(shard.nowMillis(), replica.record())) {
                compare(position + stored.count(), at, null);
            }
        });
    }

    private void conflict() {
        call.answer(new Response.WrongPosition(call.id(), end));
    }

    /** Only its content could show that the append is a retry, and that of the stored event is gone. A true retry may expect no stream. */
    private void refuseErasedId() {
        call.fail(
                expected == 0 ? ErrorCode.UNKNOWN : ErrorCode.INVALID,
                "an erased event of the append at position " + suspect
                        + " had one of these ids, and may have had other content; give each new event an id of its own");
    }

    private void refuseReusedIds() {
        call.fail(
                ErrorCode.INVALID,
                "the events from position " + suspect
                        + " have these ids, but other content; give each new event an id of its own");
    }
}
