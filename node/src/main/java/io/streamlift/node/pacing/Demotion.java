package io.streamlift.node.pacing;

import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Decides whether a node is demoted: whether its {@link Jitter} is so far above its peers' that its streams are better led by them.
 * It compares, so a cluster that is evenly slow demotes nobody. One loop judges, and any may read. See journal/demotion.md.
 *
 * <p>A demoted node's streams make its peers later, and it grows calm without them. So it counts as the latest of all when another node
 * compares itself, and a node stands out only from all but a few of its peers. That keeps the demoted to about a sixth of a large cluster.
 *
 * <p>A node that holds its clients back is having appends refused, and cannot wait for that. It goes by its last second, and need only be
 * half as late again as most of its peers. See journal/starved-leaders.md.
 *
 * <p>Transitions: a node is demoted once it has stood out for two seconds. It is restored when it no longer stands out by half as
 * much, but not within a minute. A node may be calm only because it leads nothing, so a relapse doubles that minute.
 */
public final class Demotion {
    private static final int JITTERY_PER_MILLE = 50;
    private static final int TIMES_THE_PEERS = 3;

    /** Two loops that are equally late differ by this much by chance. */
    private static final int CHANCE_PER_MILLE = 20;

    private static final int RECENT_CHANCE_PER_MILLE = 100;

    /** A comparison with fewer says nothing of which end is at fault. */
    private static final int LEAST_PEERS = 2;

    /** A node need not stand out from its latest peers: two of them, or one in six. */
    private static final int LEAST_PEERS_LEFT_OUT = 2;

    private static final int PEERS_FOR_ONE_LEFT_OUT = 6;

    /** More than any jitter. */
    private static final int LATEST_PER_MILLE = 1_000;

    /** A node that holds its clients back with less is overloaded, and its machine is sound. */
    private static final int STARVED_PER_MILLE = 333;

    private static final long STANDING_OUT_MILLIS = 2_000;

    /** A new process is late while it compiles its code. */
    private static final long WARM_UP_MILLIS = 30_000;

    private static final long LEAST_STAY_MILLIS = 60_000;
    private static final long MOST_STAY_MILLIS = 16 * LEAST_STAY_MILLIS;
    private static final long RELAPSE_MILLIS = 60_000;

    /** What a peer has just said of itself. */
    public record Reading(int jitterPerMille, boolean demoted) {}

    private final List<Jitter> loops;
    private volatile boolean inForce;
    private volatile boolean holdsClientsBack;
    private boolean demoted;
    private long nowMillis;
    private long likeItsPeersMillis;
    private long changedMillis = -RELAPSE_MILLIS;
    private long stayMillis;

    public Demotion(int loops) {
        this.loops = Stream.generate(Jitter::new).limit(loops).toList();
    }

    /** Notes how late a loop's tick was. */
    public void ticked(int loop, long lateNanos) {
        loops.get(loop).ticked(lateNanos);
    }

    /** That of the median loop. A slow machine delays them all, whereas a hot stream would delay one on any machine. */
    public int jitterPerMille() {
        int usual = ofMedianLoop(Jitter::perMille);
        return holdsClientsBack ? Math.max(usual, ofMedianLoop(Jitter::recentPerMille)) : usual;
    }

    /** Notes whether the node's window is cut because its loops are late. */
    void setHoldsClientsBack(boolean holds) {
        holdsClientsBack = holds;
    }

    private int ofMedianLoop(ToIntFunction<Jitter> measure) {
        int[] sorted = loops.stream().mapToInt(measure).sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    /** Whether the node is late often enough for a comparison to matter. */
    public boolean needsComparing() {
        return 2 * jitterPerMille() >= JITTERY_PER_MILLE;
    }

    /**
     * Compares the node with its peers.
     *
     * @param peers those that have just been heard
     * @param allowed whether the outcome may have any effect
     */
    public void judge(long elapsedMillis, List<Reading> peers, boolean allowed) {
        nowMillis += elapsedMillis;
        int own = ofMedianLoop(Jitter::perMille);
        ToIntFunction<Reading> lateness = peer -> peer.demoted() ? LATEST_PER_MILLE : peer.jitterPerMille();
        boolean starved = holdsClientsBack && jitterPerMille() >= barOfStarvation(peers, lateness);
        if ((own < barAmong(peers, lateness) && !starved) || nowMillis < WARM_UP_MILLIS) {
            likeItsPeersMillis = nowMillis;
        }
        long sinceChangeMillis = nowMillis - changedMillis;
        if (!demoted && nowMillis - likeItsPeersMillis >= STANDING_OUT_MILLIS) {
            stayMillis =
                    sinceChangeMillis < RELAPSE_MILLIS ? Math.min(2 * stayMillis, MOST_STAY_MILLIS) : LEAST_STAY_MILLIS;
            demoted = true;
            changedMillis = nowMillis;
        } else if (demoted && sinceChangeMillis >= stayMillis && 2 * own < barAmong(peers, Reading::jitterPerMille)) {
            demoted = false;
            changedMillis = nowMillis;
        }
        inForce = demoted && allowed;
    }

    public boolean isInForce() {
        return inForce;
    }

    private static int barOfStarvation(List<Reading> peers, ToIntFunction<Reading> jitter) {
        if (peers.size() < LEAST_PEERS) {
            return Integer.MAX_VALUE;
        }
        int median = peers.stream().mapToInt(jitter).sorted().toArray()[peers.size() / 2];
        return Math.max(STARVED_PER_MILLE, median * 3 / 2 + RECENT_CHANCE_PER_MILLE);
    }

    /** The jitter at which a node stands out. Fewer than half are left out, so one of three must stand out from both others. */
    private static int barAmong(List<Reading> peers, ToIntFunction<Reading> jitter) {
        int count = peers.size();
        if (count < LEAST_PEERS) {
            return Integer.MAX_VALUE;
        }
        int leftOut = Math.min((count - 1) / 2, Math.max(LEAST_PEERS_LEFT_OUT, count / PEERS_FOR_ONE_LEFT_OUT));
        int latest = peers.stream().mapToInt(jitter).sorted().toArray()[count - 1 - leftOut];
        return Math.max(JITTERY_PER_MILLE, TIMES_THE_PEERS * latest + CHANCE_PER_MILLE);
    }
}
