package io.streamlift.cli.stream;

import io.streamlift.cli.session.Session;
import io.streamlift.client.BlockingClient;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.rebuild.SkippedEpochs;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The records in directories that a rebuild of the registry did without. They may have deletions and limits that the registry lacks. */
final class LateRecords {
    private final Session session;
    private final List<OldDirectory> fromBeforeRebuild;

    LateRecords(Session session, List<OldDirectory> directories) {
        this.session = session;
        UUID cluster = BlockingClient.await(session.client().view()).cluster();
        boolean wasRebuilt = !directories.isEmpty() && session.clusterIds().size() > 1;
        fromBeforeRebuild = directories.stream()
                .filter(directory -> wasRebuilt
                        && directory.identity().stream().noneMatch(identity -> cluster.equals(identity.cluster())))
                .toList();
    }

    /**
     * The lost stream with its latest record, or empty if the registry cannot take that yet.
     *
     * @param tellsRegistry if not, it is only what the record would be
     */
    Optional<StreamEntry> merge(StreamEntry lost, boolean tellsRegistry) {
        StreamRecord found = fromBeforeRebuild.stream()
                .map(directory -> directory.salvage().lastKnownRecord(lost.stream()))
                .max(Comparator.comparingInt(StreamRecord::epoch))
                .orElse(StreamRecord.NONE);
        StreamRecord merged = SkippedEpochs.merge(lost.record(), found);
        if (merged.retention().equals(lost.record().retention())
                && merged.recovery().equals(lost.record().recovery())) {
            return Optional.of(lost);
        }
        if (BlockingClient.await(session.client().admin().versions()).cluster() < ClusterVersion.FIFTH) {
            return Optional.empty();
        }
        if (tellsRegistry) {
            merged = session.ask(new AdminRequest.MergeLateRecord(lost.stream(), found), RegistryReply.Records.class)
                    .records()
                    .getFirst();
        }
        return Optional.of(new StreamEntry(lost.stream(), merged));
    }
}
