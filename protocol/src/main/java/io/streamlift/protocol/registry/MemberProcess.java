package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * One running member of the registry, by its own account.
 *
 * @param process made up at each start
 * @param obstacle why it does not vote, or empty if it does
 */
public record MemberProcess(String name, long process, String obstacle) {
    static MemberProcess read(WireReader in) {
        return new MemberProcess(in.string(), in.fixed64(), in.string());
    }

    void write(WireWriter out) {
        out.string(name);
        out.fixed64(process);
        out.string(obstacle);
    }
}
