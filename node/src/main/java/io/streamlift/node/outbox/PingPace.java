package io.streamlift.node.outbox;

/**
 * How long one shard leaves between its pings to a peer. Repair scatters a node's streams over many peers, and pinging a hundred can take all
 * of a small machine. So many peers share the pings of a few, and among few peers every gap is the shortest. See journal/few-peers.md.
 */
final class PingPace {
    static final long SHORTEST_MILLIS = 150;
    private static final long LONGEST_MILLIS = 1_000;
    private static final int LIVE_PEERS_AT_FULL_PACE = 24;

    /** Each of their pings is a full packet, and may dial anew. */
    private static final int DOWN_PEERS_AT_FULL_PACE = 4;

    private long restingMillis = SHORTEST_MILLIS;
    private long neededMillis = SHORTEST_MILLIS;
    private long downMillis = SHORTEST_MILLIS;

    /** Takes how many peers are being pinged, and the factor of {@link Slowness}. */
    void set(int live, int down, double slowness) {
        restingMillis = shared(live, LIVE_PEERS_AT_FULL_PACE);
        neededMillis = Math.min(restingMillis, (long) (SHORTEST_MILLIS * slowness));
        downMillis = shared(down, DOWN_PEERS_AT_FULL_PACE);
    }

    /** A live peer rests unless it has been asked about since its last ping, or has yet to answer that. One that is down rests until it speaks. */
    long gapMillis(Peer peer) {
        if (peer.down) {
            return peer.frameAt >= peer.pingedAt ? neededMillis : downMillis;
        }
        return peer.askedAbout || peer.unansweredSince >= 0 ? neededMillis : restingMillis;
    }

    private static long shared(int peers, int atFullPace) {
        return Math.clamp(SHORTEST_MILLIS * peers / atFullPace, SHORTEST_MILLIS, LONGEST_MILLIS);
    }
}
