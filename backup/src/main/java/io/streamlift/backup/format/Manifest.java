package io.streamlift.backup.format;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * The file that finishes a generation, and so is written last.
 *
 * @param begunMillis the generation holds every event that was acknowledged before this time of day
 * @param indexChecksums that of each segment's index
 */
public record Manifest(long begunMillis, long streams, List<Integer> indexChecksums) {
    static Manifest read(WireReader in) {
        return new Manifest(in.varlong(), in.varlong(), in.list(WireReader::fixed32));
    }

    void write(WireWriter out) {
        out.varint(begunMillis);
        out.varint(streams);
        out.list(indexChecksums, (checksum, to) -> to.fixed32(checksum));
    }
}
