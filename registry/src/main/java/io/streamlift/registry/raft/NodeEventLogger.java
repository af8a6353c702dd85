package io.streamlift.registry.raft;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the leader log which nodes come and go, so that one log tells what happened to the cluster. */
final class NodeEventLogger {
    private static final Logger LOG = LoggerFactory.getLogger(NodeEventLogger.class);

    private @Nullable ClusterView last;

    /** A zone that fails at once takes one line. */
    void observe(ClusterView view) {
        ClusterView before = last;
        last = view;
        if (before == null || before.version() == view.version()) {
            return;
        }
        namesOfNew(NodeInfo.State.DOWN, before, view)
                .ifPresent(names -> LOG.warn(
                        "Down: {}. Start what has stopped; for a machine that is gone for good, 'streamlift node retire'",
                        names));
        namesOfNew(NodeInfo.State.RETIRED, before, view)
                .ifPresent(names -> LOG.warn(
                        "Retired: {}. Repair replaces the copies; 'streamlift stream list --lost --waiting' names any that it cannot",
                        names));
        namesOfNew(NodeInfo.State.UP, before, view).ifPresent(names -> LOG.info("Up: {}", names));
    }

    private static Optional<String> namesOfNew(NodeInfo.State state, ClusterView before, ClusterView now) {
        return now.nodes().stream()
                .filter(node -> {
                    NodeInfo old = before.node(node.id());
                    return node.state() == state && (old == null || old.state() != state);
                })
                .map(NodeInfo::name)
                .reduce((names, name) -> names + ", " + name);
    }
}
