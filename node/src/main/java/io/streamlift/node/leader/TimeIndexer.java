package io.streamlift.node.leader;

import io.streamlift.node.call.Call;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.log.TimeIndex;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Answers questions for a stream's {@link TimeIndex}, after reading what that lacks. One scan serves them all, and outlasts those that time out. */
final class TimeIndexer {
    private record Question(Call call, long first, long end) {}

    private final LeaderContext shard;
    private final Replica replica;
    private final List<Question> waiting = new ArrayList<>(1);
    private boolean scanning;
    private long firstKept;

    TimeIndexer(LeaderContext shard, Replica replica) {
        this.shard = shard;
        this.replica = replica;
    }

    void serve(Call call, Expiry expiry) {
        if (expiry.refusesInDoubt(call)) {
            return;
        }
        if (replica.indexingTimes && !scanning) {
            // The scan has outlasted the leader that began it.
            call.fail(ErrorCode.REFUSED, "the times of " + replica.stream() + " are being indexed");
            return;
        }
        waiting.removeIf(question -> question.call.isAnswered());
        waiting.add(
                new Question(call, expiry.firstKept(), replica.log().committed().position()));
        if (!scanning) {
            scanning = true;
            replica.indexingTimes = true;
            firstKept = expiry.firstKept();
            fillGapsFrom(firstKept);
        }
        if (!call.isAnswered()) {
            call.keepDeadline(Call.DEADLINE_MILLIS);
        }
    }

    private void fillGapsFrom(long position) {
        TimeIndex times = replica.state().times();
        long from = times.firstGapFrom(Math.max(position, replica.log().floor()));
        long end = waiting.getLast().end;
        if (from < end) {
            read(from, times.endOfGapAt(from, end), false);
        } else {
            finish(question -> question.call.answer(new Response.Times(
                    question.call.id(),
                    question.end,
                    replica.record().recovery().epoch(),
                    times.covering(question.first, question.end))));
        }
    }

    /** Reads a page of a gap. If the only copy is damaged, it reads the rest of the gap from the other end, up to the damage. */
    private void read(long from, long toExclusive, boolean backward) {
        StreamLog log = replica.log();
        shard.history.events(replica, from, toExclusive, backward, Limits.PAGE_BYTES, () -> true, events -> {
            if (!log.equals(replica.log())) {
                finish(question -> question.call.redirect(replica.record(), NodeList.NOBODY));
            } else if (events.count() > 0) {
                long first = backward ? toExclusive - events.count() : from;
                shard.replicas.indexTimes(replica, firstKept, first, events);
                if (first > from) {
                    read(from, first, true);
                } else {
                    fillGapsFrom(first + events.count());
                }
            } else if (from < log.floor()) {
                fillGapsFrom(from);
            } else if (replica.record().nodes().size() > 1) {
                finish(question -> question.call.failToRead(replica.record(), shard.self()));
            } else if (backward) {
                fillGapsFrom(toExclusive);
            } else {
                read(from, toExclusive, true);
            }
        });
    }

    private void finish(Consumer<Question> answer) {
        List<Question> all = List.copyOf(waiting);
        waiting.clear();
        scanning = false;
        replica.indexingTimes = false;
        all.stream().filter(question -> !question.call.isAnswered()).forEach(answer);
    }
}
