package io.streamlift.node.pacing;

import io.streamlift.node.peer.Connectivity;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.Fitness;
import java.util.List;

/** The verdicts of all of a node's {@link LoadMonitor}s, as one shard last read them. The worst shard speaks for the node. */
public final class NodeLoad {
    /** What a shard opens in a fraction of a second. The connections that have subscriptions share it equally. */
    private static final int OPENING_PER_SHARD = 1_024;

    /** What a shard opens in a quarter of a second while it yields to appends. */
    private static final int OPENING_PER_YIELDING_SHARD = 128;

    /** What is known of the subscriptions that are arriving. */
    public enum Openings {
        USUAL,
        /** They are new, and the shard makes them wait for the sake of appends. */
        YIELDING,
        /** They were open before, and may be owed events. So a cut window of requests does not hold them back. */
        RESUMING,
        /** They have lost their leaders, and most need only be held. Some are owed events, and their clients cannot tell which. */
        CHEAP
    }

    public final Demotion demotion;
    private final List<LoadMonitor> shards;
    private Response.Window window = Response.Window.FIRST;
    private int subscribers;
    private boolean holdsClientsBack;
    private boolean inMaintenance;
    private Openings openings = Openings.USUAL;
    private Fitness fitness = Fitness.BUSY;
    private Connectivity connectivity = Connectivity.UNKNOWN;

    public NodeLoad(List<LoadMonitor> shards, Demotion demotion) {
        this.demotion = demotion;
        this.shards = shards;
    }

    public void tick(int shard, LoadMonitor.Sample sample) {
        shards.get(shard).tick(sample);
        fitness = shards.stream().map(LoadMonitor::fitness).reduce(Fitness.FIT, Fitness::worse);
        holdsClientsBack = shards.stream().anyMatch(LoadMonitor::isLimited);
        demotion.setHoldsClientsBack(holdsClientsBack);
        int requests = shards.stream().mapToInt(LoadMonitor::window).min().orElseThrow();
        window = new Response.Window(
                requests,
                subscriptionWindow(requests),
                shards.stream().anyMatch(LoadMonitor::isStruggling),
                demotion.isInForce());
    }

    /** Follows a failure in judging that shard. */
    public void reset(int shard) {
        shards.get(shard).reset();
    }

    public void judgeLinks(int shard, Connectivity verdict) {
        shards.get(shard).connectivity = verdict;
        connectivity = verdict;
        for (LoadMonitor other : shards) {
            Connectivity theirs = other.connectivity;
            connectivity = theirs.compareTo(connectivity) > 0 ? theirs : connectivity;
        }
    }

    /** Takes effect at the next {@link #tick}. */
    public void judgeDisk(int shard, DiskWindow.Sample sample, int writers) {
        shards.get(shard).judgeDisk(sample, shards.size(), writers);
    }

    /** The shard is about to take a peer's streams over. */
    public void noteLostPeer(int shard) {
        shards.get(shard).noteLostPeer();
    }

    public void judgeCalls(int shard, boolean keepsUp) {
        shards.get(shard).keepsUp = keepsUp;
    }

    /** Whether every shard has long answered all its requests in time, though the node is not fit. */
    public boolean keepsUp() {
        return shards.stream().allMatch(shard -> shard.keepsUp);
    }

    public Connectivity connectivity() {
        return connectivity;
    }

    /** Whether a window was cut, and has not grown back. */
    boolean holdsClientsBack() {
        return holdsClientsBack;
    }

    /** Whether some loop or disk of the node has just been late. */
    public boolean isLate() {
        return shards.stream().anyMatch(LoadMonitor::isLate);
    }

    /** Counts the connections that have subscriptions on this shard. A crowd arrives between two ticks, so it acts at once. */
    public void countSubscribers(int change) {
        subscribers += change;
        window = new Response.Window(
                window.requests(), subscriptionWindow(window.requests()), window.slow(), window.demoted());
    }

    /** Takes effect at the next {@link #tick}. */
    public void allowFor(Openings arriving) {
        openings = arriving;
    }

    /** A power of two, so that it seldom changes. It shrinks with the window of requests, so that tails yield to appends. */
    private int subscriptionWindow(int requests) {
        int least = Math.clamp(requests / 4, 1, Response.Window.LEAST_SUBSCRIPTIONS);
        return Integer.highestOneBit(
                switch (openings) {
                    case USUAL -> Math.max(least, Math.min(shareOf(OPENING_PER_SHARD), requests / 8));
                    case YIELDING -> Math.max(1, Math.min(shareOf(OPENING_PER_YIELDING_SHARD), requests / 8));
                    case RESUMING -> Math.max(Response.Window.LEAST_SUBSCRIPTIONS, shareOf(OPENING_PER_SHARD));
                    case CHEAP -> Math.max(Response.Window.LEAST_SUBSCRIPTIONS, shareOf(2 * OPENING_PER_SHARD));
                });
    }

    private int shareOf(int perShard) {
        return perShard * shards.size() / Math.max(1, subscribers);
    }

    public Response.Window window() {
        return window;
    }

    /** Whether a connection that takes this much room on one shard may have used up its window, which spans all of them. */
    public boolean mayFillWindow(int roomOnOneShard) {
        return (long) roomOnOneShard * shards.size() >= window.requests();
    }

    public Fitness fitness() {
        return fitness;
    }

    /** Takes the registry's word on whether an operator is about to stop the node. */
    public void setInMaintenance(boolean inMaintenance) {
        this.inMaintenance = inMaintenance;
    }

    /** What peers are told. They give no stream back to a busy node, but go on sending it events and copies at full speed. */
    public Fitness fitnessToLead() {
        return inMaintenance ? fitness.worse(Fitness.BUSY) : fitness;
    }

    /** Whether the node should give away the streams that it leads. */
    public boolean isStruggling() {
        return window.slow() || connectivity == Connectivity.LOSSY || inMaintenance;
    }
}
