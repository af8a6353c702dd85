package io.streamlift.node.agent;

import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Reach;
import io.streamlift.protocol.registry.PeerCut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Finds out whether this node is cut off from peers that are alive. A dead peer is listed as down within six seconds, so only those
 * that are silent for longer and still listed as up count. To learn whether it is on the smaller side of the cut, the node then pings a sample of the
 * cluster. While all is well it sends nothing.
 */
final class PeerCutDetector {
    private static final long LASTING_MILLIS = 7_000;
    /** For the first pings to the sample to be answered or missed. */
    private static final long SAMPLING_MILLIS = 1_000;

    private static final int SAMPLE_SIZE = 32;

    private final ShardContext home;
    private long cutMillis;

    PeerCutDetector(ShardContext home) {
        this.home = home;
    }

    /** {@code unreachable} are the peers that any of the node's loops has lost. */
    PeerCut tick(long elapsedMillis, NodeList unreachable) {
        if (unreachable.count(this::isListedUp) < 2 || home.registryClient.isLongOutOfTouch()) {
            cutMillis = 0;
        } else if (!home.registryClient.isOutOfTouch()) {
            cutMillis += elapsedMillis;
        }
        if (cutMillis < LASTING_MILLIS) {
            return PeerCut.NONE;
        }
        List<Integer> sample = sample();
        long reached = sample.stream().filter(home.peers::answers).count();
        if (cutMillis < LASTING_MILLIS + SAMPLING_MILLIS) {
            return PeerCut.NONE;
        }
        return reached + 1 < sample.size() - reached ? PeerCut.ISOLATED : PeerCut.PARTIAL;
    }

    /** Given the last result of {@link #tick}, which speaks only while the registry answers. Otherwise asking causes pings. */
    Reach reach(PeerCut cut) {
        if (!home.registryClient.isLongOutOfTouch()) {
            return cut == PeerCut.ISOLATED ? Reach.ISOLATED : Reach.ENOUGH;
        }
        List<Integer> sample = sample();
        long reached = sample.stream().filter(home.peers::answers).count();
        if (reached + 1 > sample.size() - reached) {
            return Reach.ENOUGH;
        }
        return reached == 0 ? Reach.NOBODY : Reach.MINORITY;
    }

    /** The same peers each time, and different ones for each node. */
    private List<Integer> sample() {
        List<NodeInfo> nodes = new ArrayList<>(home.membership.view().nodes());
        Collections.shuffle(nodes, new SplittableRandom(home.self()));
        return nodes.stream()
                .map(NodeInfo::id)
                .filter(id -> id != home.self() && isListedUp(id))
                .limit(SAMPLE_SIZE)
                .toList();
    }

    private boolean isListedUp(int id) {
        NodeInfo node = home.membership.view().node(id);
        return node != null && node.state() == NodeInfo.State.UP;
    }
}
