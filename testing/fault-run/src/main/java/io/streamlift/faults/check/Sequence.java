package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Delivery;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The one sequence that a stream must have had, pieced together from every acknowledgement, read and delivery. Events
 * are unique and answers name positions, so there is no order to search for: two claims either agree or do not.
 */
final class Sequence {
    private final Findings findings;
    private final boolean complete;
    private final NavigableMap<Long, Write> byEvent = new TreeMap<>();
    private final NavigableMap<Long, Write> byPosition = new TreeMap<>();

    /** The fewest events that the stream had, as its answers showed. */
    private final Ratchet growth = new Ratchet();

    /** The history is complete if the stream was read back whole, so that an event that nobody saw does not exist. */
    Sequence(History history, boolean complete, Findings findings) {
        this.findings = findings;
        this.complete = complete;
        List<Append> appends = history.all(Append.class);
        appends.forEach(call ->
                byEvent.computeIfAbsent(call.event(), _ -> new Write()).calls.add(call));
        for (Append call : appends) {
            if (call.outcome() == Outcome.OK) {
                see(new Seen(call.position(), call.event()), call);
            } else if (call.outcome() == Outcome.CONFLICT) {
                growth.raise(call.next(), call);
            }
        }
        history.all(Entry.Trim.class).stream()
                .filter(trim -> trim.next() != Entry.NOWHERE)
                .forEach(trim -> growth.raise(trim.next(), trim));
        history.all(Read.class).forEach(read -> read.seen().forEach(seen -> see(seen, read)));
        history.all(Delivery.class).forEach(delivery -> delivery.seen().forEach(seen -> see(seen, delivery)));
    }

    Collection<Write> writes() {
        return byEvent.values();
    }

    Optional<Ratchet.Mark> knownBefore(long time) {
        return growth.before(time);
    }

    long lengthBefore(long time) {
        return knownBefore(time).map(Ratchet.Mark::value).orElse(0L);
    }

    /** When some answer first showed that the stream has an event at this position. */
    OptionalLong firstKnown(long position, long notBefore) {
        return growth.passed(position, notBefore);
    }

    /** An answer to a request made at {@code start} implies that the stream had no more events than this. */
    void checkAtMost(long length, long start, Entry answer, Promise promise) {
        knownBefore(start)
                .filter(known -> known.value() > length)
                .ifPresent(known -> findings.add(
                        promise,
                        "an answer shows at most " + length + " events, though " + known.value()
                                + " were known before it was asked for",
                        answer,
                        known.witness()));
    }

    /** An answer says that the stream had exactly so many events at some moment while the request was out. */
    void checkLength(long length, long start, Entry answer, Promise promise) {
        checkAtMost(length, start, answer, promise);
        Write last = covering(length - 1);
        if (last == null) {
            if (complete && length > 0) {
                findings.add(promise, "an answer counts " + length + " events, which the stream never had", answer);
            }
        } else if (last.next() != length) {
            findings.add(Promise.P1, "the stream ended at " + length + ", inside an append", answer, last.witness());
        } else {
            last.storingCall()
                    .filter(call -> call.start() > answer.end())
                    .ifPresent(call -> findings.add(promise, "an answer counts events sent only later", answer, call));
        }
    }

    private void see(Seen seen, Entry witness) {
        Map.Entry<Long, Write> floor = byEvent.floorEntry(seen.event());
        if (floor == null
                || seen.event() >= floor.getKey() + floor.getValue().first().count()) {
            findings.add(Promise.P2, "position " + seen.at() + " holds what was never written there", witness);
            return;
        }
        Write write = floor.getValue();
        long position = seen.at() - (seen.event() - floor.getKey());
        if (!write.isPlaced()) {
            place(write, position, witness);
        } else if (write.position() != position) {
            String what = "an append is at position " + write.position() + " and at " + position;
            findings.add(Promise.P6, what, witness, write.witness());
        }
        write.storingCall()
                .filter(call -> call.start() > witness.end())
                .ifPresent(call -> findings.add(
                        Promise.REFUSAL, "an event was seen before any call that may have stored it", witness, call));
        growth.raise(position + write.first().count(), witness);
    }

    /** An append is atomic, so one of its events gives the place of them all. */
    private void place(Write write, long position, Entry witness) {
        write.place(position, witness);
        Map.Entry<Long, Write> below = byPosition.lowerEntry(write.next());
        if (position < 0) {
            findings.add(Promise.P1, "an append lacks its first events", witness);
        } else if (below == null || below.getValue().next() <= position) {
            byPosition.put(position, write);
        } else {
            Write rival = below.getValue();
            String what = "two appends hold position " + Math.max(position, rival.position());
            findings.add(brokenByClash(write, rival), what, witness, rival.witness());
        }
    }

    private static Promise brokenByClash(Write write, Write rival) {
        if (!(rival.witness() instanceof Append)) {
            return Promise.P2;
        }
        return write.witness() instanceof Append && write.isConditional() && rival.isConditional()
                ? Promise.P3
                : Promise.P1;
    }

    private @Nullable Write covering(long position) {
        Map.Entry<Long, Write> floor = byPosition.floorEntry(position);
        return floor != null && position < floor.getValue().next() ? floor.getValue() : null;
    }
}
