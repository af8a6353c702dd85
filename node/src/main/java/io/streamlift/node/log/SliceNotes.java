package io.streamlift.node.log;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * What a replica knows about the events of a {@link LogSlice} that it sends, beyond their bytes.
 *
 * @param ages their births on a clock that reads 0 when they are sent. New events have none
 * @param announced what the receiver inherits. It is not written with the rest, but before the message, and only if it exists
 */
public record SliceNotes(Births ages, Creations creations, Announced announced) {
    public static final SliceNotes NONE = new SliceNotes(Births.NONE, Creations.NONE, Announced.NONE);

    public static SliceNotes of(Births ages, Creations creations) {
        return ages.marks().isEmpty() && creations.isEmpty() ? NONE : new SliceNotes(ages, creations, Announced.NONE);
    }

    public SliceNotes with(Announced inherited) {
        return inherited.exists() ? new SliceNotes(ages, creations, inherited) : this;
    }

    public static SliceNotes read(WireReader in) {
        return of(Births.read(in), Creations.read(in));
    }

    public void write(WireWriter out) {
        ages.write(out);
        creations.write(out);
    }
}
