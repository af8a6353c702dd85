package io.streamlift.feed.core;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * One event of a lease's stream.
 *
 * @param owner the id that its holder drew, or {@link #NOBODY}
 * @param checkpoint empty for a collector, and for a group that has been deleted
 */
public record LeaseEvent(long owner, byte[] checkpoint) {
    public static final long NOBODY = 0;
    public static final LeaseEvent VACANT = new LeaseEvent(NOBODY, new byte[0]);
    public static final String TYPE = "lease";

    /** A lease is free once its stream has stood still for this long. */
    public static final long EXPIRY_MILLIS = 10_000;

    private static final int FORMAT = 1;

    /** Throws {@link MalformedException} unless the event is a lease. */
    public static LeaseEvent decode(Event event) {
        WireReader in = new WireReader(event.data());
        if (!event.type().equals(TYPE) || in.u8() != FORMAT) {
            throw new MalformedException("its format is unknown");
        }
        return new LeaseEvent(in.varlong(), in.bytes());
    }

    public static boolean isVacant(Event event) {
        return event.type().equals(TYPE) && Arrays.equals(event.data(), VACANT.encode());
    }

    public byte[] encode() {
        WireWriter out = new WireWriter();
        out.u8(FORMAT);
        out.varint(owner);
        out.bytes(checkpoint);
        return out.toByteArray();
    }
}
