package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.TimeIndex;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.client.Response;

/** Answers a question for a stream's {@link TimeIndex}, after reading what that lacks. If a call runs out of time, the next goes on from there. */
final class TimeIndexer {
    private TimeIndexer() {}

    static void serve(ShardContext shard, Replica replica, Call call, Expiry expiry) {
        if (!expiry.refusesInDoubt(call)) {
            fillGaps(
                    shard,
                    replica,
                    call,
                    expiry.firstKept(),
                    replica.log().committed().position());
        }
    }

    private static void fillGaps(ShardContext shard, Replica replica, Call call, long first, long end) {
        TimeIndex times = replica.state().times();
        long firstKept = Math.max(first, replica.log().floor());
        long from = times.firstGapFrom(firstKept);
        if (from >= end) {
            call.answer(new Response.Times(
                    call.id(),
                    end,
                    replica.record().recovery().epoch(),
                    times.between(first, end).ranges()));
        } else if (!call.timeOutIfOverdue(shard.nowMillis(), replica.record())) {
            PageReader.fetch(shard, replica, call, from, times.endOfGapAt(from, end), false, events -> {
                shard.replicas.indexTimes(replica, firstKept, from, events);
                fillGaps(shard, replica, call, first, end);
            });
        }
    }
}
