package io.streamlift.node.replication;

import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.StreamLog;

/**
 * When a member lacks too many committed events to lead. A candidate fetches what it lacks while its stream takes no appends, so one that
 * is far behind gives way to a better voter. By then it has deposed the leader, so it should not stand against a live one at all.
 */
public final class Lag {
    private static final long MOST_EVENTS = 1_000;
    private static final long MOST_BYTES = 8 << 20;

    private Lag() {}

    /** For a candidate that has just fetched this piece. It takes the events that are still to come to be as large as those. */
    static boolean isFarAfter(LogSlice piece) {
        long events = 0;
        for (Run run : piece.runs()) {
            events += run.events().count();
        }
        return isFar(piece.committed().position() - piece.end().position(), piece.sizeBytes(), events);
    }

    /** Whether a member whose log ends at that position is far behind this replica. */
    public static boolean isFar(ReplicaState own, long position) {
        StreamLog log = own.log();
        return isFar(
                log.committed().position() - Math.max(position, log.floor()),
                own.copyBytes(),
                log.last().position() - log.floor());
    }

    private static boolean isFar(long lacking, long sampleBytes, long sampleEvents) {
        return lacking > MOST_EVENTS || (sampleEvents > 0 && lacking * (sampleBytes / sampleEvents) > MOST_BYTES);
    }
}
