package io.streamlift.sim.check;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import java.util.List;

/** One batch that a writer wants stored, over all the calls that it makes with the same event ids. */
public final class Append {
    static final long UNPLACED = -1;

    final List<Event> events;
    final long expected;

    /** The positions that it erases, if it is an erasure. */
    long[] erases = {};

    /** What the stream was known to hold before the first call, less any loss since. */
    long endBefore;

    /** The first position that the stream's record was known to have before the first call. */
    final long truncatedBefore;

    final long begunNanos;
    /** Whether a call has begun after the two minutes in which a retry is safe. */
    boolean calledLate;

    /** What the stream was known to hold when an attempt first reached a node too late. Only that may store it again. */
    long endWhenLate = Long.MAX_VALUE;

    /** Calls that are open, were acknowledged or ended unknown. With none, the batch must never be seen. */
    int callsThatMayStore;

    long firstPosition = UNPLACED;

    /** When it was last seen at a new position. */
    long placedNanos;
    /** Whether a call was told that the expected position had gone to someone else. */
    boolean lostItsRace;

    Append(List<Event> events, long expected, long endBefore, long truncatedBefore, long begunNanos) {
        this.events = events;
        this.expected = expected;
        this.endBefore = endBefore;
        this.truncatedBefore = truncatedBefore;
        this.begunNanos = begunNanos;
    }

    public List<Event> events() {
        return events;
    }

    public boolean isErasure() {
        return erases.length > 0;
    }

    public EventBlock encode() {
        return isErasure() ? EventBlock.erasing(events.getFirst()) : EventBlock.of(events);
    }

    public long expected() {
        return expected;
    }

    @Override
    public String toString() {
        String condition = expected == Request.ANY_POSITION ? "" : " expecting " + expected;
        return "append %08x of %d events%s"
                .formatted(events.getFirst().id().getMostSignificantBits() >>> 32, events.size(), condition);
    }
}
