package io.streamlift.protocol.stream;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * How old a stream's leader has measured the events from a position on to be, up to the next mark. An event's age is the greater of
 * {@code stampMillis} less its time, and {@code leastMillis}.
 *
 * @param stampMillis what the clock that stamped these events would show now, however wrong it was
 */
public record AgeMark(long position, long stampMillis, long leastMillis) {
    public static AgeMark read(WireReader in) {
        return new AgeMark(in.varlong(), in.fixed64(), in.fixed64());
    }

    public void write(WireWriter out) {
        out.varint(position);
        out.fixed64(stampMillis);
        out.fixed64(leastMillis);
    }
}
