package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import org.jspecify.annotations.Nullable;

/** A row in memory that stands in front of the tables: a plan, or one that has just been written. Each is equal only to itself. */
final class HeldRow {
    final StreamName stream;
    final Row row;
    final byte[] value;

    /** The node that its copy has been under, if any. */
    final int formerFirst;

    /** Null unless it is a plan. */
    final MovingRows.@Nullable Group group;

    HeldRow(StreamName stream, Row row, byte[] value, int formerFirst, MovingRows.@Nullable Group group) {
        this.stream = stream;
        this.row = row;
        this.value = value;
        this.formerFirst = formerFirst;
        this.group = group;
    }

    /** The node that its copy goes under. */
    int first() {
        return row.record().quorum().get(0);
    }
}
