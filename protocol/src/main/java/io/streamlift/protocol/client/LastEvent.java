package io.streamlift.protocol.client;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;

/**
 * Identifies the last event that a subscriber was given. The time tells it from the same event appended anew. It has nothing of the
 * event's content, which may be erased.
 */
public record LastEvent(long idHigh, long idLow, long timeMillis) {
    /** Stands for an event that had been deleted when the subscriber came to the position after it. No event has this time. */
    public static final LastEvent DELETED = new LastEvent(0, 0, Long.MIN_VALUE);

    public static LastEvent of(StoredEvent event) {
        UUID id = event.event().id();
        return new LastEvent(id.getMostSignificantBits(), id.getLeastSignificantBits(), event.timeMillis());
    }

    /** The last event of a block that is not empty. */
    public static LastEvent of(EventBlock events) {
        int offset = 0;
        for (int left = events.count(); left > 1; left--) {
            offset = events.after(offset);
        }
        return new LastEvent(events.idHigh(offset), events.idLow(offset), events.timeMillis(offset));
    }

    static LastEvent read(WireReader in) {
        return new LastEvent(in.fixed64(), in.fixed64(), in.fixed64());
    }

    void write(WireWriter out) {
        out.fixed64(idHigh);
        out.fixed64(idLow);
        out.fixed64(timeMillis);
    }
}
