package io.streamlift.node.log;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * What a replica knows about the events of a {@link LogSlice} that it sends, beyond their bytes.
 *
 * @param ages their births on a clock that reads 0 when they are sent. New events have none
 * @param announced what the receiver inherits. It is not written with the rest, but before the message, and only if it exists
 * @param mayBeErased P11: whether the sender cannot rule out that events which it sends whole have been erased. It too comes before the
 *     message, and needs the fifth cluster version
 */
public record SliceNotes(Births ages, Creations creations, Announced announced, boolean mayBeErased) {
    public static final SliceNotes NONE = new SliceNotes(Births.NONE, Creations.NONE, Announced.NONE, false);

    public static SliceNotes of(Births ages, Creations creations) {
        return ages.marks().isEmpty() && creations.isEmpty()
                ? NONE
                : new SliceNotes(ages, creations, Announced.NONE, false);
    }

    public SliceNotes with(Announced inherited) {
        return inherited.exists() ? new SliceNotes(ages, creations, inherited, mayBeErased) : this;
    }

    public SliceNotes withMayBeErased(boolean may) {
        return may ? new SliceNotes(ages, creations, announced, true) : this;
    }

    public static SliceNotes read(WireReader in) {
        return of(Births.read(in), Creations.read(in));
    }

    /** The same, joined with the notes that came before the message. */
    public static SliceNotes read(WireReader in, SliceNotes ahead) {
        return read(in).with(ahead.announced).withMayBeErased(ahead.mayBeErased);
    }

    public void write(WireWriter out) {
        ages.write(out);
        creations.write(out);
    }
}
