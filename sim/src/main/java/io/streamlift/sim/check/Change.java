package io.streamlift.sim.check;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;

/** One call that asks to change a stream's retention, for as long as it may still be what changes the record. */
public final class Change {
    static final long OPEN = Long.MAX_VALUE;

    final RetentionChange wanted;
    final long expected;
    final Keeping.Outset outset;
    long endedNanos = OPEN;

    /** Whether the record has changed in a way that nothing else can account for. */
    boolean tookEffect;

    Change(RetentionChange wanted, long expected, Keeping.Outset outset) {
        this.wanted = wanted;
        this.expected = expected;
        this.outset = outset;
    }

    boolean isConditional() {
        return expected != Request.ANY_POSITION;
    }

    @Override
    public String toString() {
        return wanted + (isConditional() ? " expecting " + expected : "");
    }
}
