package io.streamlift.node.outbox;

import io.streamlift.node.pacing.NodeLoad;
import io.streamlift.node.peer.Connectivity;

/**
 * Judges from the {@link Stalls} of one shard's links whether this node loses packets. A link has two ends, so its stalls count against
 * this node only if the peer has a clean link elsewhere. Neither one bad link nor a network that is bad for all makes a node lossy.
 * A node counts as lossy too if it is far from such peers, and has no clean link.
 */
final class PacketLossDetector {
    /** One link, as the {@link FailureDetector} sees it. */
    interface Link {
        Stalls stalls();

        boolean isDown();

        boolean wasHeardLately(long nowMillis);

        /** What the peer says of its own links. */
        Connectivity connectivity();
    }

    /**
     * A node that has stood still saw no stall, but has caused one at the other end of each link. So for this long it does not call itself
     * sound, which tells its peers to excuse those.
     */
    private static final long UNSOUND_MILLIS = 2_000;

    private final NodeLoad load;
    private final int shard;
    private long lateAt = -Stalls.MEMORY_MILLIS;
    private boolean lossy;

    PacketLossDetector(NodeLoad load, int shard) {
        this.load = load;
        this.shard = shard;
    }

    /**
     * Publishes a verdict. Returns whether some link has stalled or is far, so that others should be pinged for comparison.
     *
     * @param peersExcuse false while some may run the last release, which holds a stall against itself for as long as it remembers it
     */
    boolean judge(Iterable<? extends Link> links, long nowMillis, boolean peersExcuse) {
        boolean late = load.isLate();
        lateAt = late ? nowMillis : lateAt;
        boolean inDoubt = false;
        int clean = 0;
        int bad = 0;
        int far = 0;
        for (Link link : links) {
            if (late) {
                link.stalls().excuse(nowMillis);
            }
            boolean repeated = link.stalls().areRepeated(nowMillis);
            boolean stillBad = lossy && link.stalls().areRecent(nowMillis) && link.wasHeardLately(nowMillis);
            boolean isFar = link.stalls().isFar() && link.wasHeardLately(nowMillis);
            inDoubt |= isFar || (!link.isDown() && link.stalls().areRecent(nowMillis));
            far += isFar && link.connectivity() == Connectivity.SOUND ? 1 : 0;
            clean += link.stalls().isClean(nowMillis) ? 1 : 0;
            bad += (repeated && link.connectivity() == Connectivity.SOUND)
                            || (stillBad && link.connectivity() != Connectivity.LOSSY)
                    ? 1
                    : 0;
        }
        lossy = (bad >= 2 && bad > clean) || (far >= 2 && clean == 0);
        boolean sound = clean > 0 && nowMillis - lateAt >= (peersExcuse ? UNSOUND_MILLIS : Stalls.MEMORY_MILLIS);
        load.judgeLinks(shard, lossy ? Connectivity.LOSSY : sound ? Connectivity.SOUND : Connectivity.UNKNOWN);
        return inDoubt;
    }
}
