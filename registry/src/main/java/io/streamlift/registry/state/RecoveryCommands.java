package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;
import static java.util.stream.Collectors.joining;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.rebuild.SkippedEpochs;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.ConfirmReset;
import io.streamlift.protocol.registry.AdminRequest.ListAwaitingReset;
import io.streamlift.protocol.registry.AdminRequest.Recover;
import io.streamlift.protocol.registry.NodeRequest.CheckedRecovery;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.RecoveryWait;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.nodes.UnfencedQuorum;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.RestoredPrefixes;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Forced recoveries of lost streams, and the operator's word that their subscribers were reset. */
final class RecoveryCommands {
    private final Tables tables;
    private final NodeTable nodes;
    private final RecordChanges changes;

    RecoveryCommands(Tables tables, RecordChanges changes) {
        this.tables = tables;
        this.changes = changes;
        nodes = tables.nodes;
    }

    RegistryReply recover(CheckedRecovery checked) {
        return recover(checked.recovery(), checked);
    }

    /** A recovery that no node has checked. The logs of the first release have only such. */
    RegistryReply recover(Recover request) {
        return recover(
                request,
                tables.globals.replays(OldRule.RECOVERIES_UNCHECKED) ? null : new CheckedRecovery(request, 0, 0, 0));
    }

    private RegistryReply recover(Recover request, @Nullable CheckedRecovery checked) {
        StreamName stream = request.stream();
        NodeEntry node = Rejection.requireUnretiredNode(nodes, request.node());
        Row row = tables.records.current(stream);
        StreamRecord record = row.record();
        require(record.exists(), "there is no stream '" + stream + "'");
        ForcedRecovery last = record.recovery();
        ForcedRecovery next = last.then(request.epoch() + 1, request.source(), request.end());
        if (record.equals(recovered(record, request, node, next.withCuts(last.cut(), last.unconfirmedCut())))) {
            return new Records(List.of(record));
        }

        NodeList quorum = record.quorum();
        require(nodes.needsRecovery(quorum), "stream '" + stream + "' is not lost");
        require(
                record.epoch() == request.epoch(),
                "stream '" + stream + "' is at epoch " + record.epoch() + ", not " + request.epoch());
        // A stream can need a recovery though a majority remains, and those nodes stop only once they hear of that.
        require(
                !quorum.majority(
                        id -> !nodes.get(id).isRetired() && !nodes.get(id).mayBeRunning(tables.globals.nowMillis)),
                "a majority of the nodes of stream '" + stream + "' is out of touch with the registry,"
                        + " and may still serve it; start them or retire them first");
        // That its heartbeats arrive does not show that the answers do.
        if (quorum.majority(
                id -> !nodes.get(id).isRetired() && nodes.get(id).knownViewVersion < lossViewVersion(quorum))) {
            return new RegistryReply.Unavailable("a majority of the nodes of stream '" + stream
                    + "' has yet to report that it has stopped serving it");
        }
        RegistryReply obstacle =
                tables.globals.replays(OldRule.RETIRED_NODES_FORGOTTEN) ? null : obstacleFromOldNodes(stream);
        if (obstacle != null) {
            return obstacle;
        }
        // In another boot it may have lost the copy, or been given another.
        require(
                request.boot() == 0 || (node.isUp() && node.id() == request.nodeId() && node.boot == request.boot()),
                "node '" + node.name() + "' is down, or has restarted since its copy was inspected");

        int owedFactor = 0;
        if (checked != null) {
            requireRetriesOver(checked, quorum);
            long cut = cutOf(checked, record);
            next = keepsCuts(last, cut)
                    ? next.withCuts(last.cut(), last.unconfirmedCut())
                    : next.withCuts(
                            cut, request.isWhole() ? last.unconfirmedCut() : Math.min(cut, last.unconfirmedCut()));
            owedFactor = Math.max(record.factor(), row.owedFactor());
        }
        StreamRecord recovered = recovered(record, request, node, next);
        if (nodes.needsRetiredDisk(quorum)) {
            // From now on that wait is all that keeps the old members from forking the stream.
            quorum.stream().forEach(id -> nodes.edit(id).disk.vouchCanStandIn = false);
        }
        changes.installRecovered(stream, row, recovered, owedFactor, request.end());
        return new Records(List.of(recovered));
    }

    /** Whether the positions from that cut on are still owed to a mirror or a restore, so that no application may take them. */
    private boolean keepsCuts(ForcedRecovery last, long cut) {
        return tables.globals.hasFifthVersion()
                && switch (last.modeAt(cut)) {
                    case StreamMode.Standby _ -> true;
                    case StreamMode.Restoring _ -> last.hasCutsOfRestore();
                    case StreamMode.Open _, StreamMode.AwaitingReset _ -> false;
                };
    }

    /** Null if the stream's old nodes can acknowledge nothing any more. Those that are in touch are about to report as much. */
    private @Nullable RegistryReply obstacleFromOldNodes(StreamName stream) {
        UnfencedQuorum unfenced = new UnfencedQuorum(nodes, Shape.of(tables.records.stored(stream)));
        if (unfenced.among(_ -> true).isEmpty()) {
            return null;
        }
        NodeList silent = unfenced.among(id -> !nodes.get(id).mayBeRunning(tables.globals.nowMillis)
                || nodes.get(id).isUnanswered());
        if (silent.isEmpty()) {
            return new RegistryReply.Unavailable("the nodes and witnesses of stream '" + stream
                    + "' have yet to report that they have heard of its loss");
        }
        String names = silent.stream().mapToObj(id -> nodes.get(id).name()).collect(joining(", "));
        String retired = silent.stream()
                .filter(id -> nodes.get(id).isRetired())
                .mapToObj(Integer::toString)
                .collect(joining(" "));
        return new RegistryReply.Rejected(names + " " + RecoveryWait.MAY_STILL_SERVE + " stream '" + stream
                + "', since they may only be cut off. "
                + (retired.isEmpty()
                        ? "Let them reach the registry, or retire them"
                        : "Make sure that the processes of the retired ones have ended, and run `streamlift node confirm-stopped "
                                + retired + "`"));
    }

    private StreamRecord recovered(StreamRecord lost, Recover request, NodeEntry owner, ForcedRecovery recovery) {
        Retention retention = lost.retention();
        Retention left = retention.deleted() ? retention : retention.hidingBelow(request.firstPosition());
        return new StreamRecord(
                request.epoch() + 1,
                NodeList.of(owner.id()),
                NodeList.EMPTY,
                tables.globals.hasFifthVersion() ? left : left.withOnePosition(),
                recovery);
    }

    /**
     * Without the ids of deleted events, a retry would store them anew. So the stream stays lost until no append from before the
     * loss can be retried. The registry and a node must both have counted that time, since either's timer may run fast.
     */
    private void requireRetriesOver(CheckedRecovery checked, NodeList quorum) {
        long leftMillis = waitMillis(quorum);
        require(
                !checked.recovery().losesIds()
                        || (leftMillis == 0 && checked.agedViewVersion() >= lossViewVersion(quorum)),
                RecoveryWait.TOO_EARLY + " stream '" + checked.recovery().stream()
                        + "': the ids of deleted events are lost, so a retry could store them anew; try again "
                        + (leftMillis > 0
                                ? "in " + Math.ceilDiv(leftMillis, 1000) + " s"
                                : "once the node that you ask has known of the loss for four minutes"));
    }

    /** A later leader may have replaced the uncommitted end of a copy, unless the sole member wrote that in its last boot. */
    private long cutOf(CheckedRecovery checked, StreamRecord lost) {
        boolean isLastWord = lost.nodes().size() == 1
                && (checked.endBoot() == 0
                        || checked.endBoot() == nodes.get(lost.quorum().get(0)).boot);
        long certainEnd = isLastWord ? checked.ownedEnd() : checked.committedEnd();
        return Math.min(Math.max(certainEnd, checked.recovery().firstPosition()), Limits.MAX_POSITION);
    }

    RegistryReply mergeLateRecord(AdminRequest.MergeLateRecord request) {
        StreamName stream = request.stream();
        Row row = tables.records.current(stream);
        StreamRecord lost = row.record();
        require(lost.exists() && nodes.needsRecovery(lost.quorum()), "stream '" + stream + "' is not lost");
        StreamRecord merged = SkippedEpochs.merge(lost, request.found());
        if (merged.epoch() != lost.epoch()) {
            changes.install(stream, row, merged, row.mover());
            if (merged.retention().deleted()) {
                tables.metadata.remove(stream);
            } else if (!merged.retention().hasLimitsOf(lost.retention())) {
                changes.noteNewLimits(stream, merged);
            }
        }
        return new Records(List.of(merged));
    }

    RegistryReply waitOf(StreamName stream) {
        NodeList quorum = tables.records.stored(stream).record().quorum();
        RegistryReply obstacle = nodes.needsRecovery(quorum) ? obstacleFromOldNodes(stream) : null;
        return obstacle != null ? obstacle : new RecoveryWait(waitMillis(quorum));
    }

    /** A lost stream stores nothing, so every append that can be retried is older than the last retirement in its quorum. */
    private long waitMillis(NodeList quorum) {
        return quorum.stream()
                .mapToObj(nodes::get)
                .filter(NodeEntry::isRetired)
                .mapToLong(member -> member.downMillis + Limits.ID_MEMORY_MILLIS - tables.globals.nowMillis)
                .reduce(0, Math::max);
    }

    private long lossViewVersion(NodeList quorum) {
        return UnfencedQuorum.lossViewVersionOf(nodes, quorum);
    }

    RegistryReply confirmReset(ConfirmReset request) {
        StreamName stream = request.stream();
        Row row = tables.records.current(stream);
        StreamRecord record = row.record();
        ForcedRecovery last = record.recovery();
        require(last.epoch() != 0, "stream '" + stream + "' was never recovered");
        require(
                last.epoch() == request.recoveryEpoch(),
                "the last recovery of stream '" + stream + "' is that of epoch " + last.epoch());
        if (!last.awaitsReset()) {
            return new Records(List.of(record));
        }
        return remember(stream, row, last.withCuts(last.cut(), ForcedRecovery.NO_CUT));
    }

    RegistryReply markRestored(String prefix) {
        requireRestoresRecorded();
        require(
                mark(tables.restoredPrefixes, prefix),
                "too many restored prefixes await `streamlift stream confirm-reset --all`");
        return new RegistryReply.Done("");
    }

    RegistryReply markRestoring(AdminRequest.MarkSalvage mark) {
        if (mark.isUnderWay()) {
            require(mark(tables.restoringPrefixes, mark.prefix()), "too many restores have not ended");
        } else {
            tables.restoringPrefixes.remove(mark.prefix());
        }
        return new RegistryReply.Done("");
    }

    /** A tenant that has filled the table gets one mark for its whole prefix instead, which only makes its own streams more cautious. */
    private boolean mark(RestoredPrefixes marks, String prefix) {
        if (marks.add(prefix)) {
            return true;
        }
        String crowding = tables.globals.hasFifthVersion() ? tables.tokens.grantCrowding(marks.all()) : "";
        return !crowding.isEmpty() && marks.add(crowding) && marks.add(prefix);
    }

    RegistryReply noteUnfinished(AdminRequest.NoteUnfinished note) {
        require(tables.globals.hasFifthVersion(), "half-restored streams are counted only after 'cluster finalize'");
        for (StreamName stream : note.streams()) {
            Row row = tables.records.current(stream);
            if (row.record().exists() && row.isBeingRestored() != note.areUnfinished()) {
                changes.amend(stream, row, row.withBeingRestored(note.areUnfinished()));
            }
        }
        return new RegistryReply.Done("");
    }

    RegistryReply unmarkRestored() {
        requireRestoresRecorded();
        tables.restoredPrefixes.clear();
        tables.restoringPrefixes.remove("");
        return new RegistryReply.Done("");
    }

    RegistryReply recordRestore(AdminRequest.RecordRestore request) {
        requireRestoresRecorded();
        ForcedRecovery restore = request.restore();
        Row row = tables.records.current(request.stream());
        StreamRecord record = row.record();
        require(record.exists(), "stream '" + request.stream() + "' does not exist");
        if (record.epoch() != request.epoch()) {
            return new Records(List.of(record));
        }
        require(
                restore.equals(restore.restoredInPlace())
                        || (record.recovery().mayGiveWayTo(restore)
                                && (record.recovery().isRestore() || tables.globals.hasFifthVersion())),
                "a stream that exists takes only a restore of its first epoch");
        ForcedRecovery next = record.recovery().taking(restore);
        return record.recovery().equals(next) ? new Records(List.of(record)) : remember(request.stream(), row, next);
    }

    private void requireRestoresRecorded() {
        require(!tables.globals.replays(OldRule.RESTORES_UNRECORDED), "this needs cluster version 3");
    }

    /** The new epoch keeps the quorum, as a change of retention does. A move is left for its leader to end. */
    private RegistryReply remember(StreamName stream, Row row, ForcedRecovery recovery) {
        StreamRecord record = row.record();
        require(!nodes.needsRecovery(record.quorum()), "stream '" + stream + "' needs another recovery");
        if (record.isMoving()) {
            return new RegistryReply.Unavailable(
                    "stream '" + stream + "' is being moved; try again when that has ended");
        }
        StreamRecord next =
                new StreamRecord(record.epoch() + 1, record.quorum(), NodeList.EMPTY, record.retention(), recovery);
        changes.install(stream, row, next, 0);
        return new Records(List.of(next));
    }

    RegistryReply.Streams list(ListAwaitingReset request) {
        require(request.limit() >= 1, "the limit must be at least 1");
        List<StreamEntry> found = new ArrayList<>();
        StreamName last = tables.records.scan(NameRange.ALL.after(request.after()), (stream, row) -> {
            if (row.record().recovery().awaitsReset()) {
                found.add(new StreamEntry(stream, row.record()));
            }
            return found.size() < request.limit();
        });
        return new RegistryReply.Streams(found, last);
    }
}
