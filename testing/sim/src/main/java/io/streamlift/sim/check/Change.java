package io.streamlift.sim.check;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import java.util.ArrayList;
import java.util.List;

/** One call that asks to change a stream's retention, for as long as it may still be what changes the record. */
public final class Change {
    static final long OPEN = Long.MAX_VALUE;

    final RetentionChange wanted;
    final long expected;
    final Keeping.Outset outset;
    long endedNanos = OPEN;

    /** For each change of the record that this call can have caused, all the calls that can have. The lists are shared. */
    final List<List<Change>> possibleEffects = new ArrayList<>();

    Change(RetentionChange wanted, long expected, Keeping.Outset outset) {
        this.wanted = wanted;
        this.expected = expected;
        this.outset = outset;
    }

    boolean isConditional() {
        return expected != Request.ANY_POSITION;
    }

    /** Whether it is a deletion of whatever the stream holds when it takes effect, provided that this is something. */
    boolean sparesNothing() {
        return expected == Request.STREAM_EXISTS;
    }

    @Override
    public String toString() {
        return wanted + (isConditional() ? " expecting " + expected : "");
    }
}
