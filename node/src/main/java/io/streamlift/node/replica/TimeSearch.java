package io.streamlift.node.replica;

import io.streamlift.node.log.StreamLog;
import io.streamlift.protocol.stream.EventBlock;
import java.util.function.Consumer;

/** Finds where a stream's committed events reach a time. Times never fall within a stream, so it halves the range. */
public final class TimeSearch {
    private static final int PROBE_BYTES = 16 << 10;

    /**
     * Every event below the position is older than was asked.
     *
     * @param timeMillis no event from the position on is older than this
     * @param blocked whether history could not be read, so that some from the position on may be older too
     */
    public record Found(long position, long timeMillis, boolean blocked) {}

    private final History history;
    private final Replica replica;
    private final StreamLog log;
    private final long sinceMillis;
    private final Consumer<Found> done;
    private long low;
    private long high;
    private long highMillis;

    private TimeSearch(History history, Replica replica, long from, long sinceMillis, Consumer<Found> done) {
        this.history = history;
        this.replica = replica;
        this.log = replica.log();
        this.sinceMillis = sinceMillis;
        this.done = done;
        high = log.committed().position();
        low = Math.min(high, Math.max(from, log.floor()));
    }

    /** Looks for the first event from that position on that is not older than the time. */
    public static void run(History history, Replica replica, long from, long sinceMillis, Consumer<Found> done) {
        TimeSearch search = new TimeSearch(history, replica, from, sinceMillis, done);
        // The last search has usually left it close.
        search.probe(search.low);
    }

    private void probe(long position) {
        if (low >= high) {
            done.accept(new Found(high, highMillis, false));
        } else {
            history.events(replica, position, high, false, PROBE_BYTES, () -> true, events -> narrow(position, events));
        }
    }

    private void narrow(long position, EventBlock events) {
        if (events.count() == 0 || !log.equals(replica.log())) {
            done.accept(new Found(low, 0, true));
            return;
        }
        long at = position;
        for (int offset = 0; offset < events.sizeBytes() && at < high; offset = events.after(offset), at++) {
            if (events.timeMillis(offset) < sinceMillis) {
                low = at + 1;
            } else {
                high = at;
                highMillis = events.timeMillis(offset);
            }
        }
        probe((low + high) >>> 1);
    }
}
