package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;

/**
 * Names one committed command of a registry. A position alone would not, since a registry that was put back to an old copy uses
 * the same positions again, and the same Raft terms too.
 *
 * @param author made up by the member that proposed the command, at that member's start
 */
public record RegistryMark(UUID cluster, long position, long author) {
    public static final RegistryMark NONE = new RegistryMark(new UUID(0, 0), 0, 0);

    /** The other, if it is further on or of another cluster. */
    public RegistryMark advancedTo(RegistryMark other) {
        return other.position > (other.cluster.equals(cluster) ? position : 0) ? other : this;
    }

    public static RegistryMark read(WireReader in) {
        return new RegistryMark(in.uuid(), in.varlong(), in.fixed64());
    }

    public void write(WireWriter out) {
        out.uuid(cluster);
        out.varint(position);
        out.fixed64(author);
    }
}
