package io.streamlift.registry.table;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A process that has asked to start under a node's id or name while that node may still be running.
 *
 * @param claimant tells it from other such processes
 * @param position the command in which it first asked
 * @param refuted whether the node has since shown that it was running after that
 */
public record Claim(String claimant, long position, boolean refuted) {
    static Claim read(WireReader in) {
        return new Claim(in.string(), in.varlong(), in.bool());
    }

    void write(WireWriter out) {
        out.string(claimant);
        out.varint(position);
        out.bool(refuted);
    }
}
