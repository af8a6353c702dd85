package io.streamlift.cli.backup;

import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.GenerationWriter;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.format.SegmentWriter;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.run.Workers;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.Salvage;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a backup from the directories of a cluster's stopped nodes, with no registry. An append or a deletion is acknowledged only once a
 * majority of the stream's quorum has it on disk. So unless a majority is missing, the latest record and the best log among the directories
 * hold every one of them.
 */
final class OfflineBackup {
    private static final int STREAMS_IN_SEGMENT = 10_000;
    private static final int SEGMENTS_AT_ONCE = 4;
    private static final int STREAMS_AT_ONCE_IN_SEGMENT = 16;

    private record Found(StreamName stream, List<StoppedNode> holders) {}

    private final List<StoppedNode> nodes;
    private final Set<Integer> presentIds;
    private final Progress progress;

    OfflineBackup(List<StoppedNode> nodes, Progress progress) {
        this.nodes = nodes;
        this.progress = progress;
        presentIds = nodes.stream().map(StoppedNode::id).collect(Collectors.toSet());
    }

    void writeTo(GenerationWriter writer) {
        AtomicInteger segments = new AtomicInteger();
        try (Workers workers = new Workers(SEGMENTS_AT_ONCE)) {
            Stream.iterate(next(), Optional::isPresent, _ -> next())
                    .map(Optional::orElseThrow)
                    .gather(Gatherers.windowFixed(STREAMS_IN_SEGMENT))
                    .forEach(streams -> {
                        int number = segments.getAndIncrement();
                        workers.start(() -> writer.writeSegment(number, segment -> save(streams, segment)));
                    });
        }
        new UnaccountedNodes(nodes).reportTo(progress);
    }

    private Optional<Found> next() {
        return nodes.stream()
                .flatMap(node -> node.peek().stream())
                .min(Comparator.naturalOrder())
                .map(stream -> new Found(
                        stream, nodes.stream().filter(node -> node.take(stream)).toList()));
    }

    private void save(List<Found> streams, SegmentWriter segment) {
        try (Workers workers = new Workers(STREAMS_AT_ONCE_IN_SEGMENT)) {
            for (Found found : streams) {
                workers.start(() -> {
                    SavedStream saved = save(found, segment);
                    segment.add(found.stream, () -> saved);
                    if (saved.problem().isEmpty()) {
                        progress.streamDone();
                    } else {
                        progress.streamFailed(found.stream.toString(), saved.problem());
                    }
                });
            }
        }
    }

    private SavedStream save(Found found, SegmentWriter segment) {
        List<ReplicaState> states = found.holders.stream()
                .flatMap(node -> Stream.ofNullable(node.salvage().stateOf(found.stream)))
                .toList();
        StreamRecord record = states.stream()
                .map(ReplicaState::record)
                .max(Comparator.comparingInt(StreamRecord::epoch))
                .orElse(StreamRecord.NONE);
        if (!record.exists()) {
            return new SavedStream(
                    found.stream,
                    1,
                    Retention.EVERYTHING,
                    0,
                    0,
                    List.of(),
                    null,
                    "damage hides which of its events had been deleted, so none is saved");
        }
        int recoveryEpoch = record.recovery().epoch();
        if (record.retention().deleted()) {
            return new SavedStream(
                    found.stream,
                    record.factor(),
                    record.retention(),
                    record.retention().firstPosition(),
                    recoveryEpoch,
                    List.of(),
                    null,
                    "");
        }
        RecoveryPlan<StoppedNode> plan = RecoveryPlan.of(
                record,
                found.holders.stream()
                        .flatMap(node -> node.salvage().copiesOf(found.stream, node, Salvage.PART_BYTES).stream())
                        .toList());
        long first = Math.max(plan.firstPosition(), Math.min(plan.end(), expiredBelow(states, record)));
        return new SavedStream(
                found.stream,
                record.factor(),
                record.retention().from(first),
                record.retention().firstPosition(),
                recoveryEpoch,
                copy(plan, first, segment),
                null,
                problemOf(found, record, plan));
    }

    private static long expiredBelow(List<ReplicaState> states, StreamRecord record) {
        return states.stream()
                .filter(state -> state.copyEpoch() == record.epoch())
                .mapToLong(ReplicaState::expiredInOwnLog)
                .max()
                .orElse(0);
    }

    private List<Extent> copy(RecoveryPlan<StoppedNode> plan, long firstKept, SegmentWriter segment) {
        List<Extent> extents = new ArrayList<>();
        plan.read((position, events, _) -> {
            int gone = Math.clamp(firstKept - position, 0, events.count());
            if (gone < events.count()) {
                EventBlock kept = events.slice(gone, events.count());
                extents.add(segment.write(position + gone, kept));
                progress.copied(kept);
            }
        });
        return extents;
    }

    private String problemOf(Found found, StreamRecord record, RecoveryPlan<StoppedNode> plan) {
        long unidentified = found.holders.stream()
                .filter(node ->
                        node.id() == NodeList.NOBODY && isMember(node.salvage().stateOf(found.stream), record))
                .count();
        // A move may have been promoted without the old quorum's hearing of it.
        if (lacksMajority(record.quorum(), unidentified) || lacksMajority(record.next(), 0)) {
            return "the directories of most of its nodes are missing, and may have later events or deletions";
        }
        return plan.isDamaged()
                ? "damage may hide events; those from position " + plan.firstPosition() + " and below " + plan.end()
                        + " are saved"
                : "";
    }

    private boolean lacksMajority(NodeList quorum, long unidentifiedMembers) {
        return 2 * (quorum.count(id -> !presentIds.contains(id)) - unidentifiedMembers) > quorum.size();
    }

    /** Only a member has a copy in use under a settled record. */
    private static boolean isMember(@Nullable ReplicaState state, StreamRecord record) {
        return state != null
                && !record.isMoving()
                && state.copyEpoch() == record.epoch()
                && !state.log().last().equals(Point.START);
    }
}
