package io.streamlift.workload.measure;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The streams that had a faulted node in their quorum, and when. They become known only after the fault began. */
public final class Exposure {
    private static final long FIRST_SECOND_NANOS = 1_000_000_000L;

    private static final class Wait {
        long firstDue = Long.MAX_VALUE;
        long firstAcknowledged = Long.MAX_VALUE;
    }

    private final long start;
    private final Failover failover = Failover.none();

    /** By stream. Only the recorder's thread touches it. */
    private final Map<Integer, Wait> waits = new HashMap<>();

    private volatile long tookHold = Long.MAX_VALUE;
    private volatile BitSet led = new BitSet();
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

    /** Names the streams whose failover is timed. To be called before the first {@link #include}. */
    public void setLed(BitSet streams) {
        led = streams;
    }

    /** Until this time the victim may still have answered, so no answer before it shows a failover. The earliest counts. */
    public void tookHoldAt(long time) {
        tookHold = Math.min(tookHold, time);
    }

    /** To be read only once the recorder is closed. */
    public Failover failover() {
        return failover;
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

    void appended(int stream, long scheduledAt, long finishedAt, boolean acknowledged) {
        if (scheduledAt >= start && scheduledAt < end && finishedAt >= tookHold && led.get(stream)) {
            Wait wait = waits.computeIfAbsent(stream, _ -> new Wait());
            wait.firstDue = Math.min(wait.firstDue, scheduledAt);
            wait.firstAcknowledged = Math.min(wait.firstAcknowledged, acknowledged ? finishedAt : Long.MAX_VALUE);
        }
    }

    /** There will be no more samples. */
    void finish() {
        for (Wait wait : waits.values()) {
            long nanos = wait.firstAcknowledged == Long.MAX_VALUE
                    ? Latencies.FAILED
                    : wait.firstAcknowledged - wait.firstDue;
            failover.wholeFault().record(nanos);
            if (wait.firstDue - start < FIRST_SECOND_NANOS) {
                failover.firstSecond().record(nanos);
            }
        }
    }

    boolean touches(int stream, long scheduledAt, long finishedAt) {
        BitSet known = streams;
        return finishedAt >= start && scheduledAt < end && known != null && known.get(stream);
    }
}
