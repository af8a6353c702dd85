package io.streamlift.node.leader;

import io.streamlift.node.log.Point;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.stream.EventBlock;

/**
 * Finds the birth of a stream's last event, for an import. An old event proves all before it old, so an imported one must count as no older
 * than that, or it would expire events that it has nothing to do with.
 */
final class LastBirth {
    /** The stream stores no event. */
    static final long NONE = Long.MIN_VALUE;

    /** The last events are being read. The task is run once they have been. */
    static final long PENDING = Long.MAX_VALUE;

    private static final int READ_BYTES = 16 << 10;

    private final LeaderContext shard;
    private final Replica replica;
    private final Runnable found;

    /** The last events that were read from storage, as only the position and the stamp of the last with a date. */
    private Point readAt = Point.START;

    private long datedPosition;
    private long datedMillis;
    private boolean reading;

    LastBirth(LeaderContext shard, Replica replica, Runnable found) {
        this.shard = shard;
        this.replica = replica;
        this.found = found;
    }

    /**
     * Gives a reading of the age clock that is no earlier than that birth. It reads no event unless that could show it to be later than
     * {@code wantedMillis}.
     *
     * @param latestMillis the latest stamp in the stream
     */
    long find(long wantedMillis, long latestMillis) {
        StreamLog log = replica.log();
        long end = log.last().position();
        if (end <= log.floor()) {
            return NONE;
        }
        long boundMillis = birthOf(replica.state().births().lastDatedBelow(end), latestMillis);
        if (boundMillis <= wantedMillis) {
            return boundMillis;
        }
        long from = Math.max(log.floor(), log.memoryStart());
        if (!readAt.equals(log.last()) && end > from) {
            take(log.last(), log.events(from, end, true, READ_BYTES), latestMillis);
        } else if (!readAt.equals(log.last())) {
            read(log, latestMillis);
        }
        return readAt.equals(log.last()) ? birthOf(datedPosition, datedMillis) : PENDING;
    }

    private long birthOf(long position, long stampMillis) {
        return Math.min(shard.birthOf(replica, position, stampMillis), shard.clock.now());
    }

    private void read(StreamLog log, long latestMillis) {
        if (reading) {
            return;
        }
        reading = true;
        Point last = log.last();
        shard.history.events(replica, log.floor(), last.position(), true, READ_BYTES, () -> true, events -> {
            reading = false;
            take(last, events, latestMillis);
            shard.host.execute(found);
        });
    }

    /** If none of them has a date, or they cannot be read, the latest stamp stands in. Undated events mostly went by that. */
    private void take(Point last, EventBlock events, long latestMillis) {
        readAt = last;
        long position = last.position() - events.count();
        datedPosition = replica.state().births().lastDatedBelow(last.position());
        datedMillis = latestMillis;
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
            if (!events.isUndated(offset)) {
                datedPosition = position;
                datedMillis = events.timeMillis(offset);
            }
        }
    }
}
