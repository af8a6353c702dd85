package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * What the first release kept only in its nodes' memory, as far as the registry can bound it after the upgrade.
 *
 * @param servedUntilMillis a time of day after which none of its nodes served, and so hid no more expired events; or 0
 * @param holdMillis for how much longer it may have refused appends to a stream that had just been recovered
 */
public record FirstReleaseEnd(long servedUntilMillis, long holdMillis) {
    /** That of a cluster which never ran the first release. */
    public static final FirstReleaseEnd NONE = new FirstReleaseEnd(0, 0);

    static FirstReleaseEnd read(WireReader in) {
        return new FirstReleaseEnd(in.fixed64(), in.varlong());
    }

    void write(WireWriter out) {
        out.fixed64(servedUntilMillis);
        out.varint(holdMillis);
    }
}
