package io.streamlift.node.clock;

import io.streamlift.protocol.registry.ClusterTime;

/**
 * Doubts an agreement that would take this node's time back. If the machine of the registry's leader has stood still, the
 * votes from before then still look fresh to it, and agree on a time that is past. They lapse within seconds.
 */
public final class StaleVotes {
    private static final long CLOSE_MILLIS = 1_000;

    /** Votes that waited in a socket are taken a little after the leader goes on. */
    private static final long LAPSED_MILLIS = ClusterTime.VOTE_MILLIS + 2_000;

    private boolean behind;
    private long leader;
    private long gapMillis;

    /** Since when every answer has been behind, by that leader's timer. */
    private long sinceMillis;

    /** As {@link #mayBeBehind}, for a node that has kept an agreed time. Each sudden loss against that is doubted anew, since a timer only drifts. */
    boolean mayBeBehindKeptTime(ClusterTime time, long keptMillis) {
        long gap = keptMillis - time.latestMillis();
        behind &= gap - gapMillis <= CLOSE_MILLIS;
        gapMillis = gap;
        return mayBeBehind(time, keptMillis);
    }

    /** Takes each answer in turn, with what this machine's clock showed when it was asked for. */
    public boolean mayBeBehind(ClusterTime time, long ownMillis) {
        if (!behind || leader != time.leader()) {
            leader = time.leader();
            sinceMillis = time.registryMillis();
        }
        behind = time.agreed() && ownMillis - time.latestMillis() > CLOSE_MILLIS;
        return behind && time.registryMillis() - sinceMillis < LAPSED_MILLIS;
    }
}
