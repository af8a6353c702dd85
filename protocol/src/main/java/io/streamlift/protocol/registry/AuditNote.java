package io.streamlift.protocol.registry;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * A node's word to the audit trail that a caller has erased events, or deleted a stream for good.
 *
 * @param timeMillis by the node's time of day
 * @param erased how many positions the erasure named, or 0 for a deletion
 * @param firstPositions the lowest of those, {@link #MAX_POSITIONS} at most
 * @param isCertain false if the request may have had no effect
 */
public record AuditNote(
        long timeMillis, Actor actor, StreamName stream, int erased, List<Long> firstPositions, boolean isCertain) {
    public static final int MAX_POSITIONS = 20;

    static AuditNote read(WireReader in) {
        return new AuditNote(
                in.fixed64(),
                Actor.read(in),
                StreamName.read(in),
                in.varint(),
                in.list(WireReader::fixed64),
                in.bool());
    }

    void write(WireWriter out) {
        out.fixed64(timeMillis);
        actor.write(out);
        stream.write(out);
        out.varint(erased);
        out.list(firstPositions, (position, to) -> to.fixed64(position));
        out.bool(isCertain);
    }
}
