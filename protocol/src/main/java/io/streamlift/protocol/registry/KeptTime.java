package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** The ends of an interval that the clocks once agreed on, as some machine's timer has carried it forward since. */
public record KeptTime(long earliestMillis, long latestMillis) {
    public static final KeptTime NONE = new KeptTime(0, 0);

    public boolean exists() {
        return !equals(NONE);
    }

    public KeptTime plus(long millis) {
        return exists() ? new KeptTime(earliestMillis + millis, latestMillis + millis) : NONE;
    }

    /** What a machine tells others to check their timers by. They have reason to doubt only if its clock says so too. */
    public KeptTime andClock(long wallMillis) {
        return exists() ? and(new KeptTime(wallMillis, wallMillis)) : NONE;
    }

    /** What is left of the two if both are right. The ends cross if they are not. */
    public KeptTime and(KeptTime other) {
        if (!exists() || !other.exists()) {
            return exists() ? this : other;
        }
        return new KeptTime(Math.max(earliestMillis, other.earliestMillis), Math.min(latestMillis, other.latestMillis));
    }

    public static KeptTime read(WireReader in) {
        return new KeptTime(in.fixed64(), in.fixed64());
    }

    public void write(WireWriter out) {
        out.fixed64(earliestMillis);
        out.fixed64(latestMillis);
    }
}
