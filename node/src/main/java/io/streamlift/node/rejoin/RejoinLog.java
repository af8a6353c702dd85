package io.streamlift.node.rejoin;

import io.streamlift.node.outbox.Membership;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.registry.VouchAdvice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator, in the node's log, what a restart has left waiting and how to end that. */
public final class RejoinLog {
    private static final Logger LOG = LoggerFactory.getLogger(RejoinLog.class);
    private static final long REPEAT_MILLIS = 60_000;

    /** Witnesses that run hand their events back within this time, and the operator need do nothing. */
    private static final long HAND_BACK_MILLIS = 2_000;

    private final ShardContext home;
    private DiskStanding last;
    private long dueMillis = Long.MIN_VALUE;

    public RejoinLog(ShardContext home) {
        this.home = home;
        last = home.membership.disk().isVouchedFor() ? DiskStanding.ADMITTED : home.membership.disk();
        if (last == DiskStanding.AWAITS_WITNESSES) {
            LOG.info("This node has restarted, and its streams at factor 1 wait for more of its witnesses");
            dueMillis = home.nowMillis() + HAND_BACK_MILLIS;
        }
    }

    public void tick() {
        Membership membership = home.membership;
        if (membership.disk() != last && !last.isVouchedFor()) {
            last = membership.disk();
            LOG.info(
                    last.isVouchedFor()
                            ? "The operator has vouched for this disk, so its streams go on without the peers and witnesses that are absent"
                            : "The witnesses have confirmed this disk, so its streams at factor 1 serve");
        }
        if (home.nowMillis() < dueMillis || last.isVouchedFor()) {
            return;
        }
        NodeList absent = membership.uncompared().filter(peer -> {
            NodeInfo node = membership.view().node(peer);
            return node != null && node.state() == NodeInfo.State.DOWN;
        });
        if (last == DiskStanding.AWAITS_WITNESSES) {
            warn("its streams at factor 1 wait for more of its witnesses");
        }
        if (!absent.isEmpty()) {
            warn("the streams that it shares with " + membership.names(absent) + " may wait for them");
        }
    }

    private void warn(String consequence) {
        dueMillis = home.nowMillis() + REPEAT_MILLIS;
        LOG.warn(
                "This node cannot tell by itself that its disk is not an old copy, so {}. {}",
                consequence,
                VouchAdvice.WAY_OUT);
    }
}
