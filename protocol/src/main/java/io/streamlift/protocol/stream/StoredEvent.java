package io.streamlift.protocol.stream;

import java.util.List;
import java.util.stream.LongStream;

/** An event with the position and the time that the stream's leader gave it. */
public record StoredEvent(long position, long timeMillis, Event event, Kind kind) {
    /** What an event has to do with erasing. No append can choose it. */
    public enum Kind {
        ORDINARY,
        /** It has kept its id and its type, and has no data or metadata any more. */
        ERASED,
        /** It has erased earlier events, whose positions {@link #erases} gives. */
        ERASURE
    }

    public StoredEvent(long position, long timeMillis, Event event) {
        this(position, timeMillis, event, Kind.ORDINARY);
    }

    public boolean erased() {
        return kind == Kind.ERASED;
    }

    /** The positions that this event has erased, in rising order. There are none unless it is an erasure. */
    public List<Long> erases() {
        return kind == Kind.ERASURE
                ? LongStream.of(Erasure.positionsIn(event)).boxed().toList()
                : List.of();
    }
}
