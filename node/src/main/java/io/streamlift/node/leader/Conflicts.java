package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.Creations;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;

/** Answers a conditional append that is not stored now. The stored events tell whether an earlier attempt of it was. */
final class Conflicts {
    private final ShardContext shard;
    private final Replica replica;
    private final Call call;
    private final EventBlock own;
    private final long expected;
    private final long end;
    private final long suspect;

    private Conflicts(ShardContext shard, Replica replica, Call call, long end, long suspect) {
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
    static void answer(ShardContext shard, Replica replica, Call call, long end, long suspect) {
        new Conflicts(shard, replica, call, end, suspect).answer();
    }

    private void answer() {
        Creations creations = replica.state().creations();
        if (suspect > end - own.count()) {
            turnDown();
        } else if (suspect >= replica.log().floor()) {
            compare(suspect, 0);
        } else if (suspect == 0 && creations.isComplete() && creations.positionOf(own) != 0) {
            turnDown();
        } else {
            // A gRPC append that expects no stream goes on at the end when it is told that its place is gone.
            call.fail(ErrorCode.UNKNOWN, Response.Failure.PLACE_IS_GONE);
        }
    }

    /** Compares the append's events from an offset on with those stored from a position on. */
    private void compare(long position, int offset) {
        long next = suspect + own.count();
        // Nearly every conflict shows in the first event.
        PageReader.fetch(shard, replica, call, position, offset == 0 ? position + 1 : next, false, stored -> {
            int at = offset;
            for (int theirs = 0; theirs < stored.sizeBytes(); theirs = stored.after(theirs), at = own.after(at)) {
                boolean sameId = stored.idHigh(theirs) == own.idHigh(at) && stored.idLow(theirs) == own.idLow(at);
                if (!sameId || (reusesIds() && !own.hasSameContent(at, stored, theirs))) {
                    turnDown();
                    return;
                }
            }
            if (at == own.sizeBytes()) {
                call.answer(new Response.Appended(call.id(), suspect, next));
            } else if (!call.timeOutIfOverdue(shard.nowMillis(), replica.record())) {
                compare(position + stored.count(), at);
            }
        });
    }

    /** A writer that expects a position beyond its ids has seen those events. Only the very same ones can be a retry. */
    private boolean reusesIds() {
        return suspect < expected;
    }

    private void turnDown() {
        if (reusesIds()) {
            call.fail(
                    ErrorCode.INVALID,
                    "the events from position " + suspect
                            + " have these ids, but other content; give each new event an id of its own");
        } else {
            call.answer(new Response.WrongPosition(call.id(), end));
        }
    }
}
