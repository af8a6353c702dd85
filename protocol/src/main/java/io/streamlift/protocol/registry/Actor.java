package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * Who asked for a change, as the audit trail names them.
 *
 * @param name such as {@code token 7 (moderation)}
 * @param address the host that it called from, or empty
 */
public record Actor(String name, String address) {
    /** No node has said who asked. The request came straight to the registry's port. */
    public static final Actor DIRECT = new Actor("a direct caller of the registry", "");

    public static Actor read(WireReader in) {
        return new Actor(in.string(), in.string());
    }

    public void write(WireWriter out) {
        out.string(name);
        out.string(address);
    }
}
