package io.streamlift.workload.measure;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The streams that had a faulted node in their quorum, and when. They become known only after the fault began. */
public final class Exposure {
    private final long start;
    private volatile long end = Long.MAX_VALUE;
    private volatile @Nullable BitSet streams;

    public Exposure(long start) {
        this.start = start;
    }

    /** Adds streams by index. For one thread at a time. */
    public void include(BitSet more) {
        BitSet all = (BitSet) more.clone();
        BitSet earlier = streams;
        if (earlier != null) {
            all.or(earlier);
        }
        streams = all;
    }

    public void endAt(long time) {
        end = time;
    }

    public boolean hasEnded() {
        return end != Long.MAX_VALUE;
    }

    public boolean isKnown() {
        return streams != null;
    }

    boolean touches(int stream, long scheduledAt, long finishedAt) {
        BitSet known = streams;
        return finishedAt >= start && scheduledAt < end && known != null && known.get(stream);
    }
}
