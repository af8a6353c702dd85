package io.streamlift.backup;

import io.streamlift.backup.format.Birth;
import io.streamlift.protocol.stream.EventBlock;
import java.util.List;

/**
 * Stores one stream's saved events so that they keep their measured ages. A leader counts an imported event's age from the latest time
 * in the stream so far, less a lag that is the same for a whole request. So a request ends where another lag is needed.
 */
final class AgedSender {
    /** By how much an event may count as younger for sharing a request. */
    private static final long SLACK_MILLIS = 500;

    private final TargetStream target;
    private final List<Birth> births;
    private long latestTimeMillis;

    AgedSender(TargetStream target, List<Birth> births) {
        this.target = target;
        this.births = births;
    }

    /** Takes note of events that the stream has already. */
    void skip(EventBlock events) {
        latestTimeMillis = Math.max(latestTimeMillis, events.latestTimeMillis());
    }

    void send(long position, EventBlock events) {
        int from = 0;
        long leastLag = 0;
        long mostLag = 0;
        boolean beginsAppend = true;
        for (int index = 0, offset = 0; index < events.count(); index++, offset = events.after(offset)) {
            latestTimeMillis = Math.max(latestTimeMillis, events.timeMillis(offset));
            long lag =
                    Math.max(0, Birth.millisOf(births, position + index, events.timeMillis(offset)) - latestTimeMillis);
            if (index > from && beginsAppend && Math.max(mostLag, lag) - Math.min(leastLag, lag) > SLACK_MILLIS) {
                target.put(position + from, events.slice(from, index), mostLag);
                from = index;
            }
            leastLag = index == from ? lag : Math.min(leastLag, lag);
            mostLag = index == from ? lag : Math.max(mostLag, lag);
            beginsAppend = !EventBlock.isContinued(events.bytes(), offset);
        }
        target.put(position + from, events.slice(from, events.count()), mostLag);
    }
}
