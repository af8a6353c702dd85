package io.streamlift.node.pacing;

import java.util.HashMap;
import java.util.Map;

/**
 * The rate at which one shard accepts background work from each of its peers, and half of that at which it sends its own. It is
 * steered by the shard's own {@link CongestionSignal} alone, so a strained node slows only the work that it takes part in.
 *
 * <p>It is an integral controller on the logarithm of the rate. Good and bad ticks weigh the same, so noise that the work does not
 * cause moves it up as much as down. If the strain outlasts a cut to the floor, the work was not its cause, and it is learnt.
 */
public final class RateController {
    /** What is assumed of a node until it has been heard from, in bytes a second. */
    static final double FIRST = 8 << 20;

    /** It ends every wave, however busy the node. */
    static final double FLOOR = 4 << 20;

    /** The floors of all who send to the shard come to no more than this. */
    static final double SHARED_FLOOR = 16 << 20;

    private static final double LEAST = 64 << 10;

    /** The rate is steady when the work makes this many more appends in a thousand slower than they should be. */
    private static final double TOLERATED_PERMILLE = 6;

    /** The baseline is a 99th percentile, so more noise than this only means that it is still being learnt. */
    private static final double MOST_NOISE_PERMILLE = 10;

    private static final double NOISE_SMOOTHING = 0.005;

    /** A full disk shows only seconds later, in spills and merges. With more gain the rate overshoots, and then falls to the floor. */
    private static final double GAIN_PER_TICK = 0.01;

    private static final double HEADROOM = 1.5;
    private static final double DECAY_PER_TICK = 0.025;
    private static final double SMOOTHING = 0.1;
    private static final int IDLE_TICKS = 20;
    private static final int LASTING_TICKS = 40;

    private final CongestionSignal congestion = new CongestionSignal();
    private final Map<Integer, Double> inflows = new HashMap<>();
    private double rate = FIRST;
    private double usedRate;
    private double senders;
    private double noisePermille;
    private int idleTicks = IDLE_TICKS;
    private int flooredTicks;

    public void observeFlush(long nanos) {
        congestion.observeFlush(nanos);
    }

    /** Notes that a client's append is passing through. */
    public void observeAppend() {
        congestion.observeAppend();
    }

    /** Notes background work that a peer has sent. */
    public void received(int node, double cost) {
        inflows.merge(node, cost, Double::sum);
    }

    double rate() {
        return rate;
    }

    /** Takes what the shard has sent since the last call, and says whether the rate was cut. */
    boolean tick(long elapsedMillis, double sentCost) {
        double used = inflows.values().stream().reduce(sentCost / 2, Math::max);
        usedRate += SMOOTHING * (used * 1e3 / elapsedMillis - usedRate);
        senders += SMOOTHING * (inflows.size() - senders);
        inflows.clear();
        idleTicks = used > 0 ? 0 : Math.min(IDLE_TICKS, idleTicks + 1);
        boolean idle = idleTicks == IDLE_TICKS;
        boolean undisturbed = idle || flooredTicks >= LASTING_TICKS;
        double permille = congestion.tick(elapsedMillis, undisturbed);
        if (undisturbed) {
            noisePermille = Math.min(MOST_NOISE_PERMILLE, noisePermille + NOISE_SMOOTHING * (permille - noisePermille));
        }
        double factor = StrictMath.exp(GAIN_PER_TICK * (1 - permille / (noisePermille + TOLERATED_PERMILLE)));
        // The rate never stays far ahead of what is used, or a cut would take many ticks to bite.
        double ceiling = Math.max(Math.max(FIRST, HEADROOM * usedRate), rate * (1 - DECAY_PER_TICK));
        double floor = Math.clamp(SHARED_FLOOR / Math.max(1, senders), LEAST, FLOOR);
        double before = rate;
        rate = Math.clamp(rate * (idle ? Math.max(1, factor) : factor), floor, ceiling);
        flooredTicks = Math.clamp(flooredTicks + (rate < 1.5 * FLOOR ? 1 : -1), 0, LASTING_TICKS);
        return factor < 1 && rate < before;
    }
}
