package io.streamlift.workload.measure;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The streams that had a faulted node in their quorum, and when. They become known only after the fault began. */
public final class Exposure {
    private static final long FIRST_SECOND_NANOS = 1_000_000_000L;
    private static final long AFTERMATH_NANOS = 60_000_000_000L;
    private static final long NEVER = Long.MAX_VALUE;

    private static final class Wait {
        long firstDue = Long.MAX_VALUE;
        long endedAt = NEVER;
    }

    private record Listing(long since, BitSet streams) {}

    private final long start;
    private final Failover failover = Failover.none();
    private final Failover deliveryFailover = Failover.none();
    private final List<Listing> faultTolerant = new CopyOnWriteArrayList<>();

    /** By stream. Only the recorder's thread touches these two. */
    private final Map<Integer, Wait> appendWaits = new HashMap<>();

    private final Map<Integer, Wait> deliveryWaits = new HashMap<>();

    private volatile long tookHold = Long.MAX_VALUE;
    private volatile BitSet led = new BitSet();
    private volatile BitSet hitTwice = new BitSet();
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

    /** Names the streams that have more than one victim in their quorum. */
    public void setHitTwice(BitSet streams) {
        hitTwice = streams;
    }

    /**
     * Names the victims' streams that were found at factor 3 or more by this time. Those named before the first
     * {@link #include} are taken to have been so when the fault began.
     */
    public void addFaultTolerant(BitSet more, long time) {
        faultTolerant.add(new Listing(isKnown() ? time : Long.MIN_VALUE, more));
    }

    /** Until this time the victim may still have answered, so no answer before it shows a failover. The earliest counts. */
    public void tookHoldAt(long time) {
        tookHold = Math.min(tookHold, time);
    }

    /** To be read only once the recorder is closed. */
    public Failover failover() {
        return failover;
    }

    /** The same for deliveries: until the stream's first event under the fault had reached all of its tails. */
    public Failover deliveryFailover() {
        return deliveryFailover;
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
        if (showsFailover(stream, scheduledAt, finishedAt)) {
            Wait wait = appendWaits.computeIfAbsent(stream, _ -> new Wait());
            wait.firstDue = Math.min(wait.firstDue, scheduledAt);
            wait.endedAt = Math.min(wait.endedAt, acknowledged ? finishedAt : NEVER);
        }
    }

    /** Keeps the slowest delivery of the event that was due first, so that one quick tail cannot hide the others. */
    void delivered(int stream, long scheduledAt, long finishedAt, boolean inTime) {
        if (showsFailover(stream, scheduledAt, finishedAt)) {
            Wait wait = deliveryWaits.computeIfAbsent(stream, _ -> new Wait());
            long endedAt = inTime ? finishedAt : NEVER;
            if (scheduledAt <= wait.firstDue) {
                wait.endedAt = scheduledAt < wait.firstDue ? endedAt : Math.max(wait.endedAt, endedAt);
                wait.firstDue = scheduledAt;
            }
        }
    }

    /** There will be no more samples. */
    void finish() {
        appendWaits.values().forEach(wait -> file(wait, failover));
        deliveryWaits.values().forEach(wait -> file(wait, deliveryFailover));
    }

    /** How many of the stream's nodes were under this fault while the operation was open. Any more than one count as two. */
    int victimsOf(int stream, long scheduledAt, long finishedAt) {
        BitSet known = streams;
        if (finishedAt < start || scheduledAt >= end || known == null || !known.get(stream)) {
            return 0;
        }
        return hitTwice.get(stream) ? 2 : 1;
    }

    /** Whether the operation was open under this fault or within a minute of it, on a victim's stream of factor 3 or more. */
    boolean isToBeTolerated(int stream, long scheduledAt, long finishedAt) {
        if (finishedAt >= start && scheduledAt - AFTERMATH_NANOS < end) {
            for (Listing listing : faultTolerant) {
                if (scheduledAt >= listing.since && listing.streams.get(stream)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean showsFailover(int stream, long scheduledAt, long finishedAt) {
        return scheduledAt >= start && scheduledAt < end && finishedAt >= tookHold && led.get(stream);
    }

    private void file(Wait wait, Failover into) {
        long nanos = wait.endedAt == NEVER ? Latencies.FAILED : wait.endedAt - wait.firstDue;
        into.wholeFault().record(nanos);
        if (wait.firstDue - start < FIRST_SECOND_NANOS) {
            into.firstSecond().record(nanos);
        }
    }
}
