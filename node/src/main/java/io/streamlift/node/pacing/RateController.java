package io.streamlift.node.pacing;

import io.streamlift.node.pacing.DelaySignal.Cause;
import io.streamlift.node.stats.Stats;
import io.streamlift.node.stats.Timing;

/**
 * The rate at which one shard accepts background work from each of its peers, and half of that at which it sends its own. It is
 * steered by that shard's waits alone, so a strained node slows only the work that it takes part in.
 *
 * <p>The waits are those that clients see: how long the appends that it leads take, and for those that it follows, how long its
 * flushes take and how late its loop is. A 99th percentile is within a limit if under one wait in a hundred is over it. So this is an
 * integral controller on the logarithm of the rate, which is steady when that share is a little smaller. Good and bad ticks weigh the
 * same, so over a whole wave the share comes out as it should. See journal/pacing-by-latency.md.
 */
public final class RateController {
    /** The rate with which work begins, in bytes a second. It is also assumed of a node that has not been heard from. */
    static final double FIRST = 8 << 20;

    /** It ends every wave, however busy the node. */
    static final double FLOOR = 4 << 20;

    /** The floors of all who send to the shard come to no more than this. */
    static final double SHARED_FLOOR = 16 << 20;

    private static final double LEAST = 64 << 10;

    /** The rate is steady when the work makes this many more waits in a thousand too long. */
    private static final double TOLERATED_PERMILLE = 6;

    /** The baseline is a 99th percentile, so more noise than this only means that it is still being learnt. */
    private static final double MOST_NOISE_PERMILLE = 10;

    private static final double NOISE_SMOOTHING = 0.005;

    /** One stall counts for no more than this, however long it was. */
    private static final double MOST_PERMILLE = 200;

    /** Storage that falls behind will delay appends some seconds later, and counts as if it did so now. */
    private static final double BEHIND_PERMILLE = 30;

    /** With no appends to protect, only a disk or a loop that is really struggling counts. */
    private static final double UNWATCHED_NANOS = 50_000_000;

    /** A full disk shows only seconds later, in spills and merges. With more gain the rate overshoots, and then falls to the floor. */
    private static final double GAIN_PER_TICK = 0.01;

    private static final double HEADROOM = 1.5;
    private static final double DECAY_PER_TICK = 0.025;
    private static final double SMOOTHING = 0.1;
    private static final int IDLE_TICKS = 20;
    private static final int LASTING_TICKS = 40;

    /** In a process's first seconds of work its code is still being compiled. The rate then starts at the floor, and no delay is learnt. */
    private static final int COLD_TICKS = 160;

    private final DelaySignal appends = new DelaySignal();
    private final DelaySignal flushes = new DelaySignal();
    private final DelaySignal loop = new DelaySignal();
    private final Inflows inflows = new Inflows();
    private double rate = FLOOR;
    private double usedRate;
    private double noisePermille;
    private int idleTicks = IDLE_TICKS;
    private int ticksSinceAppend = IDLE_TICKS;
    private int flooredTicks;
    private int coldTicks = COLD_TICKS;

    RateController(Stats stats) {
        stats.watch(Timing.APPEND_DURATION, appends::observe);
        stats.watch(Timing.JOURNAL_FLUSH, flushes::observe);
        stats.watch(Timing.LOOP_DELAY, loop::observe);
    }

    /** Notes that a client's append is passing through this shard as a follower. */
    public void observeAppend() {
        ticksSinceAppend = 0;
    }

    /** Notes background work that a peer has sent. */
    public void received(int node, double cost) {
        inflows.received(node, cost);
    }

    double rate() {
        return rate;
    }

    /** Most streams go to two nodes. */
    double ownRate() {
        return 2 * Math.max(FLOOR, rate);
    }

    double repairRate() {
        return inflows.repairRate();
    }

    /** Takes what the shard has sent since the last call, and says whether the rate was cut. */
    boolean tick(long elapsedMillis, double sentCost, boolean storageIsBehind) {
        double used = Math.max(inflows.tick(elapsedMillis), sentCost / 2);
        usedRate += SMOOTHING * (used * 1e3 / (double) elapsedMillis - usedRate);
        idleTicks = used > 0 ? 0 : Math.min(IDLE_TICKS, idleTicks + 1);
        boolean idle = idleTicks == IDLE_TICKS;
        coldTicks = Math.max(0, coldTicks - (idle ? 0 : 1));
        Cause cause = idle
                ? Cause.NO_WORK
                : flooredTicks >= LASTING_TICKS && coldTicks == 0 ? Cause.LEAST_WORK : Cause.UNKNOWN;
        double permille = slowPermille(cause);
        if (cause != Cause.UNKNOWN) {
            noisePermille = Math.min(MOST_NOISE_PERMILLE, noisePermille + NOISE_SMOOTHING * (permille - noisePermille));
        }
        double strain = (permille + (storageIsBehind ? BEHIND_PERMILLE : 0)) / (noisePermille + TOLERATED_PERMILLE);
        double factor = StrictMath.exp(GAIN_PER_TICK * (1 - strain));
        // The rate never stays far ahead of what is used, or a cut would take many ticks to bite.
        double first = coldTicks > 0 && ticksSinceAppend < IDLE_TICKS ? FLOOR : FIRST;
        double ceiling = Math.max(Math.max(first, HEADROOM * usedRate), rate * (1 - DECAY_PER_TICK));
        double floor = Math.clamp(SHARED_FLOOR / inflows.senders(), LEAST, FLOOR);
        double before = rate;
        rate = Math.clamp(rate * (idle ? Math.max(1, factor) : factor), floor, ceiling);
        flooredTicks = Math.clamp(flooredTicks + (rate < 1.5 * FLOOR ? 1 : -1), 0, LASTING_TICKS);
        return factor < 1 && rate < before;
    }

    /** How many in a thousand of this tick's waits were too long, of the kind that did worst. */
    private double slowPermille(Cause cause) {
        ticksSinceAppend = appends.hasWaits() ? 0 : Math.min(IDLE_TICKS, ticksSinceAppend + 1);
        double leastNanos = ticksSinceAppend < IDLE_TICKS ? 0 : UNWATCHED_NANOS;
        double following = Math.max(flushes.tick(cause, leastNanos), loop.tick(cause, leastNanos));
        return Math.min(MOST_PERMILLE, 1000 * Math.max(appends.tick(cause, 0), following));
    }
}
