package io.streamlift.backup.format;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * Consecutive events of one stream, and where they lie, as one Zstandard frame, in the data file of a segment.
 *
 * @param lastEventHash tells whether a stream still has the last of them
 * @param checksum the CRC-32C of the frame
 */
public record Extent(
        long firstPosition,
        int count,
        long lastEventHash,
        int eventBytes,
        int generation,
        int segment,
        long offset,
        int storedBytes,
        int checksum) {
    public long endPosition() {
        return firstPosition + count;
    }

    /** A hash of the id and the time of the event with that index. */
    public static long hashOf(EventBlock events, int index) {
        EventBlock event = events.slice(index, index + 1);
        return (31 * event.idHigh(0) + event.idLow(0)) * 31 + event.timeMillis(0);
    }

    static Extent read(WireReader in) {
        return new Extent(
                in.varlong(),
                in.varint(),
                in.fixed64(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varlong(),
                in.varint(),
                in.fixed32());
    }

    void write(WireWriter out) {
        out.varint(firstPosition);
        out.varint(count);
        out.fixed64(lastEventHash);
        out.varint(eventBytes);
        out.varint(generation);
        out.varint(segment);
        out.varint(offset);
        out.varint(storedBytes);
        out.fixed32(checksum);
    }
}
