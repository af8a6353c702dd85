package io.streamlift.protocol.registry;

import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;

/**
 * What the registry remembers of a set of metadata, so that a retry gets the first answer.
 *
 * @param epoch that of the record which the set made
 * @param checksum see {@link StreamMetadata#checksumOf}
 */
public record MetadataReceipt(long revision, int epoch, int checksum) {
    /**
     * The id of a receipt that belongs to no set. From the third cluster version, a stream has it if it got limits while it had no metadata,
     * other than from a default at its creation.
     */
    public static final UUID OF_LIMITS_ALONE = new UUID(0x246c_696d_6974_7301L, 0);

    public static MetadataReceipt read(WireReader in) {
        return new MetadataReceipt(in.varlong(), in.varint(), in.fixed32());
    }

    public void write(WireWriter out) {
        out.varint(revision);
        out.varint(epoch);
        out.fixed32(checksum);
    }
}
