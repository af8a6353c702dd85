package io.streamlift.backup;

import io.streamlift.protocol.stream.EventBlock;

/** Finds where appends end among stored events. A page of a read may end anywhere, but a stream must not. */
public final class AppendEnds {
    private AppendEnds() {}

    /** How many of the first events make up whole appends of at most that size together. */
    public static int within(EventBlock events, int maxBytes) {
        int whole = 0;
        for (int offset = 0, count = 1;
                offset < events.sizeBytes() && events.after(offset) <= maxBytes;
                offset = events.after(offset), count++) {
            whole = EventBlock.isContinued(events.bytes(), offset) ? whole : count;
        }
        return whole;
    }

    static int last(EventBlock events) {
        return within(events, Integer.MAX_VALUE);
    }
}
