package io.streamlift.feed.core;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * One event of a lease's stream. Workers of 0.4.0 read only the first two fields.
 *
 * @param owner the id that its holder drew, or {@link #NOBODY}
 * @param checkpoint empty for a collector, and for a group that has been deleted
 * @param heir the worker that has asked for the lease, or {@link #NOBODY}
 * @param isRequest whether the heir has written this event, which is then no sign that the owner lives
 */
public record LeaseEvent(long owner, byte[] checkpoint, long heir, boolean isRequest) {
    public static final long NOBODY = 0;
    public static final LeaseEvent VACANT = new LeaseEvent(NOBODY, new byte[0]);
    public static final String TYPE = "lease";

    /** A lease is free once its owner has written nothing for this long. */
    public static final long EXPIRY_MILLIS = 10_000;

    private static final int FORMAT = 1;

    public LeaseEvent(long owner, byte[] checkpoint) {
        this(owner, checkpoint, NOBODY, false);
    }

    /** Throws {@link MalformedException} unless the event is a lease. */
    public static LeaseEvent decode(Event event) {
        WireReader in = new WireReader(event.data());
        if (!event.type().equals(TYPE) || in.u8() != FORMAT) {
            throw new MalformedException("its format is unknown");
        }
        long owner = in.varlong();
        byte[] checkpoint = in.bytes();
        return in.hasMore()
                ? new LeaseEvent(owner, checkpoint, in.varlong(), in.bool())
                : new LeaseEvent(owner, checkpoint);
    }

    public byte[] encode() {
        WireWriter out = new WireWriter();
        out.u8(FORMAT);
        out.varint(owner);
        out.bytes(checkpoint);
        if (heir != NOBODY) {
            out.varint(heir);
            out.bool(isRequest);
        }
        return out.toByteArray();
    }
}
