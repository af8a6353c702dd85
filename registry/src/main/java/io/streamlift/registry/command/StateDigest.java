package io.streamlift.registry.command;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** A checksum of a member's state, which the tick at that position took. */
public record StateDigest(long position, long value) {
    public static final StateDigest NONE = new StateDigest(0, 0);

    public static StateDigest read(WireReader in) {
        return new StateDigest(in.varlong(), in.varlong());
    }

    public void write(WireWriter out) {
        out.varint(position);
        out.varint(value);
    }
}
