package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest.Inherit;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Makes the streams of a cluster whose registry is gone into lost streams of a new one. No node, boot, token or message of the
 * former cluster counts in the new one, so nothing that its registry had forgotten can be given out a second time.
 */
final class FormerCluster {
    private final UUID id;
    private final Session session;
    private final Output output;
    private boolean nameIsTaken;

    FormerCluster(UUID id, Session session, Output output) {
        this.id = id;
        this.session = session;
        this.output = output;
    }

    /** Nodes take appends without their registry. One that has been stopped cannot start again without it. */
    static void requireStopped(Path directory) {
        if (SetAsideDirectory.holdsStore(directory) && SetAsideDirectory.isInUse(directory)) {
            throw new IllegalStateException(
                    "a node is still running on " + directory + "; stop every node of the former cluster first");
        }
    }

    /** Enters every stream that the directory knows of. Says whether damage has hidden none. */
    boolean inherit(OldDirectory directory) {
        boolean complete = directory.forEachRecord(RequestLimits.MAX_INHERITED, this::inherit);
        if (!complete) {
            output.warn("Damage in " + directory.path() + " may hide streams, or their latest deletions.");
        }
        return complete;
    }

    /** Whether some stream could not be entered, since the new cluster has one of that name. */
    boolean isAnyNameTaken() {
        return nameIsTaken;
    }

    /** The quorum of the streams that have been entered and not yet recovered. */
    NodeList quorumIn(ClusterStatus status) {
        return NodeList.of(status.nodes().stream()
                .map(ClusterStatus.NodeStatus::info)
                .filter(node -> node.name().equals(Inherit.nodeName(id)))
                .mapToInt(NodeInfo::id)
                .limit(1)
                .toArray());
    }

    private void inherit(List<StreamEntry> streams) {
        List<StreamRecord> records = session.ask(new Inherit(id, streams), RegistryReply.Records.class)
                .records();
        NodeList former = quorumIn(session.status());
        for (int i = 0; i < streams.size(); i++) {
            StreamEntry entry = streams.get(i);
            StreamRecord record = records.get(i);
            boolean recoveredEarlier =
                    record.recovery().epoch() > entry.record().epoch() + 1;
            if (!record.quorum().equals(former) && !recoveredEarlier) {
                nameIsTaken = true;
                output.warn(entry.stream()
                        + " is left out: it was created anew in this cluster, or recovered without its latest copy.");
            }
        }
    }
}
