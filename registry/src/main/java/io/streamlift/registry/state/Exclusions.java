package io.streamlift.registry.state;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.registry.RecordChange.Exclude;
import io.streamlift.protocol.registry.RecordChange.MayFree;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.nodes.NodeRegistration;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Tables;

/** The registry's part in excluding a stream's absent members after a vouch, and in keeping their copies from being freed unsaved. */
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
        if (!tables.globals.hasFourthVersion()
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
        return staying.size() < factor && 2 * staying.size() > factor + countExcludedSince(change, row);
    }

    /** Until a log has a mark from after an exclusion, what was committed is only known to be on a majority of the quorum before it. */
    private int countExcludedSince(Exclude change, Row row) {
        return row.leftOn().count(node -> {
            Exclusion earlier = tables.drops.exclusionOf(node, change.stream());
            return earlier != null && earlier.epoch() > change.markEpoch();
        });
    }

    /** Whether the node's copy may have events that the stream has gone on without. */
    boolean mustSave(int node, MayFree question) {
        Exclusion exclusion =
                tables.globals.hasFourthVersion() ? tables.drops.exclusionOf(node, question.stream()) : null;
        return exclusion != null
                && (!question.last().isKnown() || exclusion.isOutrankedBy(question.copyEpoch(), question.last()));
    }

    RegistryReply of(int node, StreamName stream) {
        Rejection.require(tables.nodes.exists(node), "no node has that id");
        Exclusion exclusion = tables.drops.exclusionOf(node, stream);
        return exclusion == null
                ? new RegistryReply.Rejected("that copy was not excluded")
                : new RegistryReply.Excluded(exclusion);
    }
}
