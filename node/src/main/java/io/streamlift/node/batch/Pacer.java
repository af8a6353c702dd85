package io.streamlift.node.batch;

import io.streamlift.node.host.Host;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Admits copy work by bytes, at a rate set by feedback: it rises while this shard and the peers it copies to are at
 * ease, and is cut when they are strained. The floor ends every wave, however busy the node.
 */
public final class Pacer {
    private static final double FLOOR_BYTES_PER_SECOND = 1 << 20;
    private static final double START_BYTES_PER_SECOND = 8 << 20;
    private static final double UNPACED_BYTES_PER_SECOND = 1L << 40;
    private static final long STRAINED_FLUSH_NANOS = 8_000_000;

    /** The most that may be saved up, as time at the present rate. Bursts are what appends notice. */
    private static final double BURST_SECONDS = 0.002;

    private final Host host;
    private final Turn turn;
    private final Stats stats;
    private final ArrayDeque<Runnable> urgent = new ArrayDeque<>();
    private final ArrayDeque<Runnable> copies = new ArrayDeque<>();
    private final ArrayDeque<Runnable> starts = new ArrayDeque<>();
    private double bytesPerSecond = START_BYTES_PER_SECOND;
    private long capBytesPerSecond;
    private boolean paced = true;
    private double budgetBytes;
    private long refilledNanos;
    private boolean scheduled;
    private boolean startIsDue;
    private boolean limited;
    private boolean slowFlush;
    private boolean peerStrained;
    private boolean strained;

    public Pacer(Host host, Turn turn, Stats stats) {
        this.host = host;
        this.turn = turn;
        this.stats = stats;
        this.refilledNanos = host.nanoTime();
    }

    /**
     * Runs one step of a copy when there is budget; the step then calls {@link #charge}. Each copy has at most one step
     * waiting and goes to the back for its next, so a giant holds up nobody.
     */
    public void admitCopy(Runnable step, boolean isUrgent) {
        admit(isUrgent ? urgent : copies, step);
    }

    /** As {@link #admitCopy}, for the start of a move. Starts and copies take turns. */
    public void admitStart(Runnable step, boolean isUrgent) {
        admit(isUrgent ? urgent : starts, step);
    }

    public void charge(long bytes) {
        budgetBytes -= bytes;
    }

    /** Takes the operator's limits. A cap of 0 is none. */
    public void limit(long cap, boolean byFeedback) {
        capBytesPerSecond = cap;
        paced = byFeedback;
    }

    public void observeFlush(long nanos) {
        slowFlush |= nanos > STRAINED_FLUSH_NANOS;
    }

    /** Notes that a peer which is being copied to says it is strained. */
    public void observeStrainedPeer() {
        peerStrained = true;
    }

    public boolean isStrained() {
        return strained;
    }

    public void tick() {
        strained = slowFlush;
        if (limited && (strained || peerStrained)) {
            bytesPerSecond = Math.max(FLOOR_BYTES_PER_SECOND, bytesPerSecond * 0.8);
            stats.count(Stat.PACER_CUTS);
        } else if (limited && rate() == bytesPerSecond) {
            bytesPerSecond *= 1.1;
        }
        limited = false;
        slowFlush = false;
        peerStrained = false;
        stats.set(Stat.COPY_BUDGET_BYTES_PER_SECOND, (long) rate());
    }

    private void admit(ArrayDeque<Runnable> queue, Runnable step) {
        queue.add(step);
        if (!scheduled) {
            scheduled = true;
            turn.defer(this::drain);
        }
    }

    private void drain() {
        long now = host.nanoTime();
        budgetBytes = Math.min(rate() * BURST_SECONDS, budgetBytes + rate() * (now - refilledNanos) / 1e9);
        refilledNanos = now;
        while (budgetBytes > 0) {
            Runnable step = next();
            if (step == null) {
                scheduled = false;
                return;
            }
            step.run();
        }
        limited = true;
        host.schedule(Math.clamp((long) (-budgetBytes * 1000 / rate()), 1, 50), this::drain);
    }

    private @Nullable Runnable next() {
        if (!urgent.isEmpty()) {
            return urgent.poll();
        }
        startIsDue = !startIsDue;
        return (startIsDue && !starts.isEmpty()) || copies.isEmpty() ? starts.poll() : copies.poll();
    }

    private double rate() {
        double rate = paced ? bytesPerSecond : UNPACED_BYTES_PER_SECOND;
        return capBytesPerSecond > 0 && urgent.isEmpty() ? Math.min(rate, (double) capBytesPerSecond) : rate;
    }
}
