package io.streamlift.registry.table;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A request to retire a node, which is repeated until the node's peers have reported.
 *
 * @param asker tells it from other such requests
 * @param probe the number of the probe that its first attempt began
 */
public record Departure(String asker, long probe) {
    static Departure read(WireReader in) {
        return new Departure(in.string(), in.varlong());
    }

    void write(WireWriter out) {
        out.string(asker);
        out.varint(probe);
    }
}
