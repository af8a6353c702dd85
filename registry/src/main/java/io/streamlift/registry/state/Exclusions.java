package io.streamlift.registry.state;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RecordChange.Exclude;
import io.streamlift.protocol.registry.RecordChange.MayFree;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.nodes.NodeRegistration;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Tables;
import org.jspecify.annotations.Nullable;

/**
 * The registry's part in excluding a stream's absent members after a vouch, and in keeping their copies from being freed unsaved. It keeps
 * each stream's {@link LastExclusion}. Modelled in testing/spec/model/stayers.pml.
 */
final class Exclusions {
    private final Tables tables;
    private final NodeRegistration boots;

    Exclusions(Tables tables, NodeRegistration boots) {
        this.tables = tables;
        this.boots = boots;
    }

    /** The record without the absent members, or the present one if the change is refused. */
    StreamRecord outcome(Exclude change, Row row) {
        StreamRecord record = row.record();
        NodeList staying =
                record.quorum().filter(id -> change.staying().stream().anyMatch(disk -> disk.node() == id));
        if (tables.globals.replays(OldRule.NO_EXCLUSIONS)
                || change.exclusion().epoch() != record.epoch() + 1
                || !(record.isMoving() ? record.factor() == 1 && !staying.isEmpty() : mayStay(staying, change, row))
                || tables.nodes.needsRecovery(record.quorum())
                || !change.staying().stream().allMatch(boots::isCurrentAndNotOld)) {
            return record;
        }
        // A disk from before its promise could elect a leader in the old epoch.
        for (DiskWatermark disk : change.staying()) {
            boots.witness(disk);
        }
        return record.movedTo(staying, NodeList.EMPTY);
    }

    private boolean mayStay(NodeList staying, Exclude change, Row row) {
        int factor = row.record().factor();
        LastExclusion last = row.lastExclusion();
        int formerFactor =
                tables.globals.hasFifthVersion() && !last.isCoveredBy(change.markEpoch()) ? last.formerFactor() : 0;
        return staying.size() < factor
                && 2 * staying.size() > Math.max(formerFactor, factor + countExcludedSince(change, row));
    }

    /** All that the fourth version knew of an earlier exclusion. It misses members that have been retired, before or since. */
    private int countExcludedSince(Exclude change, Row row) {
        return row.leftOn().count(node -> {
            Exclusion earlier = tables.drops.exclusionOf(node, change.stream());
            return earlier != null && earlier.epoch() > change.markEpoch();
        });
    }

    /** The stream's last exclusion once that change has been made. */
    static LastExclusion after(RecordChange change, Row row) {
        LastExclusion last = row.lastExclusion();
        return switch (change) {
            case Exclude exclude ->
                last.then(exclude.exclusion().epoch(), row.record().factor());
            case RecordChange.Promote _ -> last.withMarkCommitted();
            case RecordChange.MarkCommitted mark when last.isCoveredBy(mark.epoch()) -> last.withMarkCommitted();
            case RecordChange.AwaitsMark wait
            when wait.epoch() == row.record().epoch() && (row.recordedExclusion() == null || last.epoch() == 0) ->
                LastExclusion.assumed(row.record(), Limits.MAX_FACTOR);
            default -> last;
        };
    }

    /** Gives the stream's next row that last exclusion. A single member has all that the stream has. */
    Row recording(LastExclusion exclusion, StreamName stream, Row before, Row next) {
        if (!tables.globals.hasFifthVersion()) {
            return next;
        }
        Row after = next.withLastExclusion(next.record().factor() == 1 ? exclusion.withMarkCommitted() : exclusion);
        if (mayLackItsBestLog(before) && !after.lastExclusion().equals(before.lastExclusion())) {
            tables.drops.lowerExclusions(before.leftOn(), stream, Rank.LOWEST, Rank.LOWEST);
        }
        return after;
    }

    /** Has the excluded copies saved if they outrank the log with which a recovery, or another exclusion, lets the stream go on. */
    void goesOnWith(StreamName stream, Row row, Rank last, Rank committed) {
        if (tables.globals.hasFifthVersion()) {
            tables.drops.lowerExclusions(row.leftOn(), stream, last, committed);
        }
    }

    /** Whether the others may have gone on without a retired member, which may have been the only one with the best log that stayed. */
    private boolean mayLackItsBestLog(Row row) {
        NodeList quorum = row.record().quorum();
        return tables.globals.hasFifthVersion()
                && row.lastExclusion().awaitsMark()
                && quorum.size() > 2
                && quorum.count(id -> tables.nodes.get(id).isRetired()) > 0;
    }

    private @Nullable Exclusion exclusionOf(int node, StreamName stream, Row row) {
        Exclusion exclusion = tables.drops.exclusionOf(node, stream);
        return exclusion != null && mayLackItsBestLog(row) ? exclusion.loweredTo(Rank.LOWEST, Rank.LOWEST) : exclusion;
    }

    /** Whether the node's copy may have events that the stream has gone on without. */
    boolean mustSave(int node, MayFree question, Row row) {
        Exclusion exclusion =
                tables.globals.replays(OldRule.NO_EXCLUSIONS) ? null : exclusionOf(node, question.stream(), row);
        return exclusion != null
                && (!question.last().isKnown() || exclusion.isOutrankedBy(question.copyEpoch(), question.last()));
    }

    RegistryReply of(int node, StreamName stream) {
        Rejection.require(tables.nodes.exists(node), "no node has that id");
        Exclusion exclusion = exclusionOf(node, stream, tables.records.stored(stream));
        return exclusion == null
                ? new RegistryReply.Rejected("that copy was not excluded")
                : new RegistryReply.Excluded(exclusion);
    }
}
