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
    private static final double FLOOR_BYTES_PER_SECOND = 4 << 20;

    private static final double START_BYTES_PER_SECOND = 16 << 20;
    private static final double UNPACED_BYTES_PER_SECOND = 1L << 40;

    /** The rate is steady when this many appends in a thousand are slower than they should be. */
    private static final double TOLERATED_PERMILLE = 8;

    private static final double GAIN_PER_TICK = 0.05;
    private static final double DEEPEST_CUT = 0.75;

    /** The most that may be saved up, as time at the present rate. Bursts are what appends notice. */
    private static final double BURST_SECONDS = 0.002;

    private final Host host;
    private final Turn turn;
    private final Stats stats;
    private final ArrayDeque<Runnable> urgent = new ArrayDeque<>();
    private final ArrayDeque<Runnable> firstPieces = new ArrayDeque<>();
    private final ArrayDeque<Runnable> copies = new ArrayDeque<>();
    private final ArrayDeque<Runnable> starts = new ArrayDeque<>();
    private double bytesPerSecond = START_BYTES_PER_SECOND;
    private long capBytesPerSecond;
    private boolean paced = true;
    private double budgetBytes;
    private long refilledNanos;
    private boolean scheduled;
    private boolean startIsDue;
    private long usedBytes;
    private boolean limited;
    private int worstPeerPermille;

    public Pacer(Host host, Turn turn, Stats stats) {
        this.host = host;
        this.turn = turn;
        this.stats = stats;
        this.refilledNanos = host.nanoTime();
    }

    /**
     * Runs one step of a copy when there is budget; the step then calls {@link #charge}. Each copy has at most one step
     * waiting and goes to the back for its next, so a giant holds up nobody. Most copies are one piece, so first pieces
     * go ahead of new moves: otherwise moves would be opened faster than they could be finished.
     */
    public void admitCopy(Runnable step, boolean isFirst, boolean isUrgent) {
        admit(isUrgent ? urgent : isFirst ? firstPieces : copies, step);
    }

    /** As {@link #admitCopy}, for the start of a move. Starts and copies take turns. */
    public void admitStart(Runnable step, boolean isUrgent) {
        admit(isUrgent ? urgent : starts, step);
    }

    public void charge(long bytes) {
        budgetBytes -= bytes;
        usedBytes += bytes;
    }

    /** Takes the operator's limits. A cap of 0 is none. */
    public void limit(long cap, boolean byFeedback) {
        capBytesPerSecond = cap;
        paced = byFeedback;
    }

    /** Notes the {@link Strain} of a peer that is being copied to. */
    public void observePeer(int permille) {
        worstPeerPermille = Math.max(worstPeerPermille, permille);
    }

    public void tick(long elapsedMillis, int ownPermille) {
        int permille = Math.max(ownPermille, worstPeerPermille);
        double factor = Math.max(DEEPEST_CUT, 1 + GAIN_PER_TICK * (1 - permille / TOLERATED_PERMILLE));
        // The rate never runs far ahead of what is used, or a cut would take many ticks to bite.
        double ceiling = Math.max(START_BYTES_PER_SECOND, 2e3 * usedBytes / elapsedMillis);
        if (factor < 1 && usedBytes > 0) {
            bytesPerSecond = Math.max(FLOOR_BYTES_PER_SECOND, Math.min(bytesPerSecond, ceiling) * factor);
            stats.count(Stat.PACER_CUTS);
        } else if (factor > 1 && limited && bytesPerSecond < ceiling) {
            bytesPerSecond *= factor;
        }
        usedBytes = 0;
        limited = false;
        worstPeerPermille = 0;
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
        if (!firstPieces.isEmpty()) {
            return firstPieces.poll();
        }
        startIsDue = !startIsDue;
        return (startIsDue && !starts.isEmpty()) || copies.isEmpty() ? starts.poll() : copies.poll();
    }

    private double rate() {
        double rate = paced ? bytesPerSecond : UNPACED_BYTES_PER_SECOND;
        return capBytesPerSecond > 0 && urgent.isEmpty() ? Math.min(rate, (double) capBytesPerSecond) : rate;
    }
}
