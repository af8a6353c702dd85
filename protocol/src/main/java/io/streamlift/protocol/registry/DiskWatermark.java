package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** A statement that a node, in one boot, had flushed its journal up to a position. Ordered by boot, then position. */
public record DiskWatermark(int node, int boot, long position) {
    public static DiskWatermark read(WireReader in) {
        return new DiskWatermark(in.varint(), in.varint(), in.varlong());
    }

    public void write(WireWriter out) {
        out.varint(node);
        out.varint(boot);
        out.varint(position);
    }
}
