package io.streamlift.node.pacing;

import io.streamlift.node.pacing.DelaySignal.Cause;
import io.streamlift.node.pacing.DelaySignal.Late;
import io.streamlift.node.stats.Stats;
import io.streamlift.node.stats.Timing;

/**
 * The rate at which one shard accepts background work from each of its peers, and half of the most at which it sends its own. It is
 * steered by that shard's waits alone, so a strained node slows only the work that it takes part in.
 *
 * <p>The waits are those that clients see: how long the appends that it leads take, and for those that it follows, how long its
 * flushes take and how late its loop is. A 99th percentile is within a limit if under one wait in a hundred is over it. So this is an
 * integral controller on the logarithm of the rate, which is steady when that share is a little smaller.
 *
 * <p>A node times only about half of what a wave adds to an append, and the harm grows faster than the pace. So the whole margin is there
 * only to reach the {@linkplain #setAim aim}, and its own work passes that only while the waits have hardly risen, and it leads
 * few appends. Under load, the harm of going faster falls on its targets' appends as much as on its own.
 *
 * <p>Work at an even pace does harm that lasts, while a stall of the machine comes and goes at any pace. So the share is taken four
 * times a second, and counts in full only as far as it has lasted. See journal/pacing-by-latency.md and journal/even-waves.md.
 */
public final class RateController {
    /** The rate with which work begins, in bytes a second. It is also assumed of a node that has not been heard from. */
    static final double FIRST = 8 << 20;

    /** The least that a shard grants each sender, unless {@link Inflows} finds that they send too much together. */
    static final double FLOOR = 4 << 20;

    private static final int TICKS_PER_STEP = 5;

    /** The rate is steady when the work makes this many more waits in a thousand too long. */
    private static final double TOLERATED_PERMILLE = 6;

    /** The baseline is a 99th percentile, so more noise than this only means that it is still being learnt. */
    private static final double MOST_NOISE_PERMILLE = 10;

    private static final double NOISE_SMOOTHING = 0.025;
    /** Slow waits that have not lasted for three steps count for no more than this, however many they were. */
    private static final double MOST_PASSING_PERMILLE = 20;

    private static final double MOST_PERMILLE = 100;
    /** Storage that falls behind will delay appends some seconds later, and counts as if it did so now. */
    private static final double BEHIND_PERMILLE = 30;

    /** With no appends to protect, only a disk or a loop that is really struggling counts. */
    private static final double UNWATCHED_NANOS = 50_000_000;

    /** A full disk shows only seconds later, in spills and merges. With more gain the rate overshoots, and then falls to the floor. */
    private static final double GAIN = 0.05;
    /** Steps in a row with no strain show that the limit is far off. Each adds half to the gain, up to this many. */
    private static final int MOST_CALM_STEPS = 6;

    private static final double HEADROOM = 1.5;
    private static final double DECAY = 0.12;
    private static final double SMOOTHING = 0.5;

    /** A shard that leads this many appends a second is under load. */
    private static final double LOADED_APPENDS = 500;

    private static final int IDLE_STEPS = 4;
    private static final int LASTING_STEPS = 12;
    /** In a process's first seconds of work its code is still being compiled. The rate then starts at the floor, and no delay is learnt. */
    private static final int COLD_STEPS = 32;

    private DelaySignal appends = new DelaySignal();
    private DelaySignal flushes = new DelaySignal();
    private DelaySignal loop = new DelaySignal();
    private Inflows inflows = new Inflows();
    private double rate = FLOOR;
    private double ownFloor = 2 * FLOOR;
    private double aim = Double.MAX_VALUE;
    private double timesTheAim = 1;
    private double usedRate;
    private double appendRate;
    private double noisePermille;
    private double lastPermille;
    private double lastingPermille;
    private int idleSteps = IDLE_STEPS;
    private int stepsSinceAppend = IDLE_STEPS;
    private int flooredSteps;
    private int calmSteps;
    private int coldSteps = COLD_STEPS;

    // Of the step under way.
    private int ticks;
    private long stepMillis;
    private double sent;
    private boolean storageWasBehind;

    RateController(Stats stats) {
        stats.watch(Timing.APPEND_DURATION, nanos -> appends.observe(nanos));
        stats.watch(Timing.JOURNAL_FLUSH, nanos -> flushes.observe(nanos));
        stats.watch(Timing.LOOP_DELAY, nanos -> loop.observe(nanos));
    }

    /** Begins again at the floor, with nothing learnt. */
    void reset() {
        appends = new DelaySignal();
        flushes = new DelaySignal();
        loop = new DelaySignal();
        inflows = new Inflows();
        rate = FLOOR;
        ownFloor = 2 * FLOOR;
        aim = Double.MAX_VALUE;
        timesTheAim = 1;
        usedRate = 0;
        appendRate = 0;
        noisePermille = 0;
        lastPermille = 0;
        lastingPermille = 0;
        beginStep();
    }

    /** Notes that a client's append is passing through this shard as a follower. */
    public void observeAppend() {
        stepsSinceAppend = 0;
    }

    /** Notes background work that a peer has sent. */
    public void received(int node, double cost) {
        inflows.received(node, cost);
    }

    /** What each peer may send. */
    double rate() {
        return Math.max(rate, inflows.waveRate());
    }

    /** Most streams go to two nodes. */
    double ownRate() {
        return Math.max(ownFloor, Math.min(2 * rate, timesTheAim * aim));
    }

    /** Takes what the shard may send whatever the strain. */
    void setOwnFloor(double floor) {
        ownFloor = floor;
    }

    /** Takes the rate at which the shard would end its own work soon enough. */
    void setAim(double ownRate) {
        aim = ownRate;
    }

    public boolean isUnderLoad() {
        return appendRate >= LOADED_APPENDS;
    }

    /** Whether its appends wait so long anyway that they can bear a quicker wave. */
    boolean hasWideMargin() {
        return appends.hasWideMargin();
    }

    double repairRate() {
        return inflows.repairRate();
    }

    /** Takes what the shard has sent since the last call, and says whether the rate was cut. */
    boolean tick(long elapsedMillis, double sentCost, boolean storageIsBehind) {
        stepMillis += elapsedMillis;
        sent += sentCost;
        storageWasBehind |= storageIsBehind;
        if (++ticks < TICKS_PER_STEP) {
            return false;
        }
        appendRate += SMOOTHING * (appends.waits() * 1e3 / (double) stepMillis - appendRate);
        double received = inflows.step(stepMillis, rate());
        boolean cut = step(Math.max(received, sent / 2) * 1e3 / (double) stepMillis);
        beginStep();
        return cut;
    }

    private void beginStep() {
        ticks = 0;
        stepMillis = 0;
        sent = 0;
        storageWasBehind = false;
    }

    private boolean step(double used) {
        usedRate += SMOOTHING * (used - usedRate);
        idleSteps = used > 0 ? 0 : Math.min(IDLE_STEPS, idleSteps + 1);
        boolean idle = idleSteps == IDLE_STEPS;
        coldSteps = Math.max(0, coldSteps - (idle ? 0 : 1));
        Cause cause = idle
                ? Cause.NO_WORK
                : flooredSteps >= LASTING_STEPS && coldSteps == 0 ? Cause.LEAST_WORK : Cause.UNKNOWN;

        Late late = judgeWaits(cause);
        double permille = countedPermille(late);
        if (cause != Cause.UNKNOWN) {
            noisePermille = Math.min(MOST_NOISE_PERMILLE, noisePermille + NOISE_SMOOTHING * (permille - noisePermille));
        }
        double strain = (permille + (storageWasBehind ? BEHIND_PERMILLE : 0)) / (noisePermille + TOLERATED_PERMILLE);
        calmSteps = strain < 0.5 ? Math.min(MOST_CALM_STEPS, calmSteps + 1) : 0;
        double factor = factorFor(strain);

        // The rate never stays far ahead of what is used, or a cut would take many steps to bite.
        double first = coldSteps > 0 && stepsSinceAppend < IDLE_STEPS ? FLOOR : FIRST;
        double ceiling = Math.max(Math.max(first, HEADROOM * usedRate), rate * (1 - DECAY));
        // Below the floors a cut changes nothing, and would only delay the next rise.
        double least = Math.min(ownFloor / 2, inflows.waveRate());
        double before = rate;
        rate = Math.clamp(rate * (idle ? Math.max(1, factor) : factor), least, Math.max(least, ceiling));
        double spareStrain = Math.min(MOST_PASSING_PERMILLE, 1000 * late.overSpare()) / TOLERATED_PERMILLE;
        double mostTimes = isUnderLoad() ? 1 : 2 * rate / aim;
        timesTheAim = Math.max(1, Math.min(timesTheAim * factorFor(spareStrain), mostTimes));
        boolean floored = rate < 1.2 * least;
        flooredSteps = Math.clamp(flooredSteps + (floored ? 1 : -1), 0, LASTING_STEPS);
        return factor < 1 && rate < before;
    }

    private double factorFor(double strain) {
        return StrictMath.exp(GAIN * (1 + calmSteps / 2.0) * (1 - strain));
    }

    /** How many of this step's waits were too long, of the kind that did worst. */
    private Late judgeWaits(Cause cause) {
        stepsSinceAppend = appends.waits() > 0 ? 0 : Math.min(IDLE_STEPS, stepsSinceAppend + 1);
        double leastNanos = stepsSinceAppend < IDLE_STEPS ? 0 : UNWATCHED_NANOS;
        flushes.ruleOutNoiseIfMostAreLong();
        return appends.step(cause, 0).max(flushes.step(cause, leastNanos)).max(loop.step(cause, leastNanos));
    }

    /** How many in a thousand of those count. */
    private double countedPermille(Late late) {
        double permille = Math.min(MOST_PERMILLE, 1000 * late.overLimit());

        double counted = Math.min(permille, Math.max(MOST_PASSING_PERMILLE, lastingPermille));
        lastingPermille = Math.min(permille, lastPermille);
        lastPermille = permille;
        return counted;
    }
}
