package io.streamlift.node.pacing;

import io.streamlift.node.peer.Connectivity;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.Fitness;

/**
 * Judges one shard's load from the delay that the node itself adds: how late the loop runs a task, and how long the disk
 * keeps it waiting. Two verdicts follow, the window that clients are granted and the shard's {@link Fitness}.
 *
 * <p>The window keeps the loop's delay short whatever clients offer, so overload makes a node only busy. It is slow when
 * the delay lasts all the same. Only the shard's loop ticks it, and any loop may read it. See journal/overload.md.
 */
public final class LoadMonitor {
    /** An append passes through a loop four to six times. */
    private static final double WANTED_LOOP_MILLIS = 15;

    /**
     * On a disk that is given more than it can write, each flush is longer than the last, and at a second the node is taken for dead. A
     * disk that is only slow to answer needs a wide window, so this is well above {@link #LATE_MILLIS}.
     */
    static final double TOLERATED_DISK_MILLIS = 300;

    /** With fewer requests open than this, clients are not what makes the loop late, and a smaller window would not help. */
    private static final int CROWD = 512;

    /**
     * A loop that is late with no crowd is short of processor time, and no window would make it prompt. A crowd may add this many times
     * as much, since such a loop gets more done in longer turns. See journal/bugs/window-cut-on-a-starved-host.md.
     */
    private static final double TIMES_OWN_LATENESS = 3;

    private static final double OWN_LATENESS_MILLIS = 1_000;

    /** While it cannot be measured it fades, so that a host that has recovered is held to the usual delay again. */
    private static final double UNMEASURED_LATENESS_MILLIS = 30_000;

    /** The same as {@link #CROWD} for the disk. One hot stream keeps nearly this many open on a disk that is slow for other reasons. */
    private static final int DISK_CROWD = 4_096;

    /**
     * A queue makes every tick late. A loop that is prompt at one in this many is being stalled, as on a crowded host, and a smaller
     * window would only starve its busiest connections. See journal/bugs/window-cut-for-stalls.md.
     */
    private static final int STANDING_TICKS = 5;

    /** A hot stream gathers this many in 0.4 s. More are taken for a queue at once, since even an overloaded loop has prompt ticks. */
    private static final int STALL_CROWD = 2_048;

    private static final double DEEPEST_CUT = 0.5;
    private static final double CUT_FOR_REFUSALS = 0.8;
    private static final double GROWTH = 1.15;

    /** A queue in the sockets shows only a second after the window that caused it, so for a while after one the window grows slowly. */
    private static final double WARY_GROWTH = 1.02;

    private static final long WARY_MILLIS = 10_000;

    /** A loop that has kept nothing waiting for this long has time to spare, and need not be wary for as long as that lasts. */
    private static final long UNHURRIED_MILLIS = 1_000;

    /**
     * All that waited for a lost peer arrives at once. That passes by itself, and a cut window would only keep its tails waiting. A peer
     * that keeps getting lost must not switch flow control off, so this is granted only so often. See journal/takeover-patience.md.
     */
    private static final long FAILOVER_MILLIS = 2_000;

    private static final long BETWEEN_FAILOVERS_MILLIS = 10_000;

    /** Writers are remembered for about this long. None has an append open while leaders have resigned. */
    private static final double WRITERS_MILLIS = 10_000;

    private static final long LATE_MILLIS = 100;

    /** One stall counts for no more than this, however long it was. It makes the shard busy, and it takes three to be slow. */
    private static final long STALL_MILLIS = 500;

    private static final long SLOW_MILLIS = 1_500;
    private static final long MOST_LATE_MILLIS = 2_000;

    /** A window that has been held down for this long means that clients are queueing. */
    private static final long LIMITED_MILLIS = 1_000;

    /** How long it must be calm to be fit. A node may be calm only because it has shed its streams, so a relapse doubles it. */
    private static final long LEAST_CALM_MILLIS = 2_000;

    private static final long MOST_CALM_MILLIS = 32_000;
    private static final long RELAPSE_MILLIS = 60_000;

    /**
     * What a shard saw since its last tick.
     *
     * @param mostOpenCalls leaves out those that only wait their turn, or for the registry
     * @param refused whether it turned requests away for want of room
     * @param slowCalls whether more than a few requests have been kept waiting, for whatever reason
     */
    public record Sample(
            long elapsedMillis,
            long loopMillis,
            long diskMillis,
            int mostOpenCalls,
            boolean refused,
            boolean slowCalls,
            Input input) {}

    /** How many requests came in, by how long they had lain unread, and how many connections there are to send more. */
    public record Input(int prompt, int late, long mostUnreadMillis, int connections) {
        public static final Input NONE = new Input(0, 0, 0, 0);

        /** A quarter of the wait at which a change is refused as stale. */
        public static final long LATE_NANOS = Limits.MAX_UNREAD_MILLIS * 1_000_000 / 4;
    }

    private final DiskWindow forDisk = new DiskWindow();
    private volatile double window = Response.Window.LEAST;
    private volatile Fitness fitness = Fitness.BUSY;

    /** Rises with the time for which the shard is late, and falls half as fast. */
    private volatile long lateMillis;

    /** The verdict of the shard's {@code Peers}, kept here for the other loops to read. */
    volatile Connectivity connectivity = Connectivity.UNKNOWN;

    /** The same for its {@code AdmissionControl}. */
    volatile boolean keepsUp;

    private double latelyWriters;
    private int busiestConnection;

    /** The loop's mean delay at the ticks with no crowd. */
    private double ownLateMillis;

    private int lateTicks;
    private int unreadTicks;
    private long sinceCrowdedMillis = WARY_MILLIS;
    private long sinceLostPeerMillis = BETWEEN_FAILOVERS_MILLIS;
    private long unhurriedMillis;
    private volatile long limitedMillis;
    private long calmMillis;
    private long promptMillis;
    private long wantedCalmMillis = LEAST_CALM_MILLIS;
    private long sinceSlowMillis = RELAPSE_MILLIS;

    /** Gives the windows their first sizes again. */
    void reset() {
        forDisk.reset();
        window = Response.Window.LEAST;
        latelyWriters = 0;
        ownLateMillis = 0;
    }

    public void tick(Sample sample) {
        long millis = Math.min(sample.elapsedMillis(), STALL_MILLIS);
        boolean heldDown = steerWindow(sample);
        boolean late = Math.max(sample.loopMillis(), sample.diskMillis()) > LATE_MILLIS;
        long lateBefore = lateMillis;
        lateMillis = Math.clamp(lateBefore + (late ? millis : -millis / 2), 0, MOST_LATE_MILLIS);
        long limitedBefore = limitedMillis;
        limitedMillis = window < Response.Window.MOST && (heldDown || limitedBefore > 0) ? limitedBefore + millis : 0;
        boolean stalled = late && lateMillis >= STALL_MILLIS;
        boolean troubled = stalled || sample.slowCalls() || (heldDown && limitedMillis >= LIMITED_MILLIS);
        promptMillis = stalled ? 0 : promptMillis + millis;
        calmMillis = troubled ? 0 : calmMillis + millis;
        sinceSlowMillis += millis;
        if (isStruggling()) {
            becomeSlow();
        } else if (fitness == Fitness.SLOW && promptMillis >= wantedCalmMillis && calmMillis < wantedCalmMillis) {
            sinceSlowMillis = 0;
            fitness = Fitness.BUSY;
        } else if (troubled) {
            fitness = Fitness.BUSY.worse(fitness);
        } else if (calmMillis >= (fitness == Fitness.SLOW ? wantedCalmMillis : LEAST_CALM_MILLIS)) {
            sinceSlowMillis = fitness == Fitness.SLOW ? 0 : sinceSlowMillis;
            fitness = Fitness.FIT;
        }
    }

    /** Only connections that append can fill a disk, so idle ones do not lower the floor of its window. */
    void judgeDisk(DiskWindow.Sample sample, int shards, int writers) {
        latelyWriters = Math.max(writers, latelyWriters * StrictMath.exp(-sample.elapsedMillis() / WRITERS_MILLIS));
        busiestConnection = sample.busiestConnection();
        forDisk.tick(sample, shards, floorFor((int) latelyWriters));
    }

    /** The least window that still lets so many connections together keep the node busy. */
    private static int floorFor(int connections) {
        return Math.clamp(CROWD / Math.max(1, connections), 1, Response.Window.LEAST);
    }

    void noteLostPeer() {
        sinceLostPeerMillis = sinceLostPeerMillis < BETWEEN_FAILOVERS_MILLIS ? sinceLostPeerMillis : 0;
    }

    int window() {
        return (int) Math.min(window, forDisk.window());
    }

    Fitness fitness() {
        return fitness;
    }

    /** Whether it is slow at this moment, and not only waiting to be trusted again. */
    boolean isStruggling() {
        return lateMillis >= SLOW_MILLIS;
    }

    /** Whether its window was cut, and has not grown back. */
    boolean isLimited() {
        return limitedMillis > 0;
    }

    boolean isLate() {
        return lateMillis > 0;
    }

    private void becomeSlow() {
        if (fitness != Fitness.SLOW) {
            wantedCalmMillis = sinceSlowMillis < RELAPSE_MILLIS
                    ? Math.min(2 * wantedCalmMillis, MOST_CALM_MILLIS)
                    : LEAST_CALM_MILLIS;
        }
        calmMillis = 0;
        promptMillis = 0;
        fitness = Fitness.SLOW;
    }

    /** Returns whether the window was cut, or kept from growing. */
    private boolean steerWindow(Sample sample) {
        double wantedMillis = wantedLoopMillis(sample);
        lateTicks = sample.loopMillis() > wantedMillis ? Math.min(lateTicks + 1, STANDING_TICKS) : 0;
        sinceCrowdedMillis += sample.elapsedMillis();
        boolean prompt = Math.max(sample.loopMillis(), sample.input().mostUnreadMillis()) <= WANTED_LOOP_MILLIS;
        unhurriedMillis = prompt ? unhurriedMillis + sample.elapsedMillis() : 0;
        double factor = sinceCrowdedMillis < WARY_MILLIS && unhurriedMillis < UNHURRIED_MILLIS ? WARY_GROWTH : GROWTH;
        sinceLostPeerMillis += sample.elapsedMillis();
        boolean failingOver = sinceLostPeerMillis < FAILOVER_MILLIS;
        if (sample.mostOpenCalls() >= CROWD && !failingOver) {
            double least = lateTicks < STANDING_TICKS && sample.mostOpenCalls() < STALL_CROWD ? 1 : DEEPEST_CUT;
            factor = Math.clamp(Math.sqrt(wantedMillis / Math.max(1, sample.loopMillis())), least, factor);
            factor = Math.max(factor, deepestUsefulCut(sample));
        }
        if (sample.mostOpenCalls() >= DISK_CROWD) {
            factor = Math.clamp(TOLERATED_DISK_MILLIS / Math.max(1, sample.diskMillis()), DEEPEST_CUT, factor);
        }
        if (sample.refused() && !failingOver) {
            factor = Math.min(factor, CUT_FOR_REFUSALS);
        }
        double floor = Math.min(window, Response.Window.LEAST);
        if (hasQueueInSockets(sample.input())) {
            // Many connections can keep such a queue standing with the least window each, until every request is stale.
            factor = DEEPEST_CUT;
            floor = Math.min(floor, floorFor(sample.input().connections()));
            sinceCrowdedMillis = floor < Response.Window.LEAST ? 0 : sinceCrowdedMillis;
        }
        window = Math.clamp(window * factor, floor, Response.Window.MOST);
        return factor <= 1;
    }

    /**
     * The factor that leaves less than a crowd open, if the busiest connection keeps its share. A queue takes some ticks to drain, and
     * cutting on meanwhile would leave a hot stream's connection a fraction of what the node can serve.
     */
    private double deepestUsefulCut(Sample sample) {
        double share = Math.min(1, busiestConnection / Math.max(1.0, sample.mostOpenCalls()));
        return Math.min(1, CROWD * share / window);
    }

    private double wantedLoopMillis(Sample sample) {
        long millis = Math.min(sample.elapsedMillis(), LATE_MILLIS);
        if (sample.mostOpenCalls() < CROWD) {
            long delayMillis = Math.clamp(sample.loopMillis(), 0, LATE_MILLIS);
            ownLateMillis += (delayMillis - ownLateMillis) * millis / OWN_LATENESS_MILLIS;
        } else {
            ownLateMillis -= ownLateMillis * millis / UNMEASURED_LATENESS_MILLIS;
        }
        return Math.clamp(TIMES_OWN_LATENESS * ownLateMillis, WANTED_LOOP_MILLIS, LATE_MILLIS);
    }

    /** Such requests are not open yet, and never will be once they are stale. What a pause has left is read within a few ticks. */
    private boolean hasQueueInSockets(Input input) {
        boolean late = input.late() > input.prompt();
        if (late || input.prompt() > 0) {
            unreadTicks = late ? Math.min(unreadTicks + 1, STANDING_TICKS) : 0;
        }
        return late && unreadTicks == STANDING_TICKS;
    }
}
