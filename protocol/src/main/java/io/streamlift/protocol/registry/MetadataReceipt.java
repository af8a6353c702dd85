package io.streamlift.protocol.registry;

import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * What the registry remembers of a set of metadata, so that a retry gets the first answer.
 *
 * @param epoch that of the record which the set made
 * @param checksum see {@link StreamMetadata#checksumOf}
 */
public record MetadataReceipt(long revision, int epoch, int checksum) {
    public static MetadataReceipt read(WireReader in) {
        return new MetadataReceipt(in.varlong(), in.varint(), in.fixed32());
    }

    public void write(WireWriter out) {
        out.varint(revision);
        out.varint(epoch);
        out.fixed32(checksum);
    }
}
