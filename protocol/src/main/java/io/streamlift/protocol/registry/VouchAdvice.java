package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.NodeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the statuses, the console and the logs say while restarted processes wait for others to prove their disks. */
public final class VouchAdvice {
    public static final String WAY_OUT =
            "Start the machines that are down. If one will not be back soon, and no data directory has been"
                    + " restored from a backup or a snapshot, run `streamlift cluster vouch`.";

    /** What a node answers until it has booted. It cannot know why the registry keeps it waiting. */
    public static final String STARTING =
            "this node is starting. If the registry waits for a member that is gone, see `streamlift cluster vouch --help`";

    private static final int NODES_NAMED = 5;

    private VouchAdvice() {}

    /** Some sentences for the operator, or null if no stream waits for what a vouch would settle. */
    public static @Nullable String of(ClusterStatus status) {
        boolean anyDown = status.nodes().stream().anyMatch(node -> node.info().state() == NodeInfo.State.DOWN);
        List<String> unproven = status.nodes().stream()
                .filter(node -> node.info().state() == NodeInfo.State.UP
                        && !node.proven()
                        && (anyDown || node.lacksWitnesses()))
                .map(node -> node.info().name())
                .toList();
        if (unproven.isEmpty() || status.waiting() == 0) {
            return null;
        }
        return "Streams wait because "
                + (unproven.size() <= NODES_NAMED ? String.join(", ", unproven) : unproven.size() + " nodes")
                + " restarted, and the nodes that could show that no disk is an old copy are missing. " + WAY_OUT;
    }
}
