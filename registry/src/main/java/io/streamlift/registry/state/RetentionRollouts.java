package io.streamlift.registry.state;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.InternalStreams;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionRollout;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.RecordTable;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Tells nodes which streams have yet to get their prefix's limits, and finds out when none is left. Each stream's leader makes the change,
 * as it does a client's, since a write to the registry fences nobody and only the leader knows what the old limits have taken.
 * It then restates the limits, which shows that they are in force.
 *
 * <p>A stream that needs nothing more of a rollout never will again. So one pass that waits at each stream that does shows the end.
 */
final class RetentionRollouts {
    private static final int PAGE = 512;

    private final Tables tables;

    RetentionRollouts(Tables tables) {
        this.tables = tables;
    }

    void tick() {
        List<RetentionRollout> all = tables.retentionDefaults.unfinishedRollouts();
        all.forEach(rollout -> check(rollout, RecordTable.SCAN_ROWS / all.size()));
    }

    RegistryReply.OwedLimits find(NodeRequest.FindOwedLimits request) {
        Finder finder = new Finder(request.node(), request.helps());
        byte[] passed = NameRange.ALL.from();
        for (NameRange range : ranges()) {
            if (Arrays.compareUnsigned(range.from(), passed) >= 0) {
                passed = range.toExclusive();
                StreamName last = tables.records.scanNode(
                        request.node(),
                        first -> finder.helps || !tables.nodes.isUp(first),
                        range.after(request.after()),
                        finder);
                if (last != null) {
                    return new RegistryReply.OwedLimits(finder.found, last);
                }
            }
        }
        return new RegistryReply.OwedLimits(finder.found, null);
    }

    private void check(RetentionRollout rollout, int maxRows) {
        int[] passed = {0};
        StreamName next =
                tables.records.scan(NameRange.ofPrefix(rollout.prefix()).startingAt(rollout.next()), (stream, row) -> {
                    boolean goesOn = passed[0] + 1 < maxRows && tables.retentionDefaults.owedTo(stream, row) == null;
                    passed[0] += goesOn ? 1 : 0;
                    return goesOn;
                });
        if (next == null || !next.equals(rollout.next())) {
            tables.retentionDefaults.putRollout(new RetentionRollout(
                    rollout.prefix(), rollout.number(), rollout.checked() + passed[0], next, next == null));
        }
    }

    /** In the order of names, so a range that lies within another follows it. */
    private List<NameRange> ranges() {
        return tables.retentionDefaults.unfinishedRollouts().stream()
                .map(rollout -> NameRange.ofPrefix(rollout.prefix()))
                .sorted(Comparator.comparing(NameRange::from, Arrays::compareUnsigned))
                .toList();
    }

    private final class Finder implements RecordTable.Visitor {
        final int node;
        final boolean helps;
        final List<RecordChange.Retain> found = new ArrayList<>();
        int rows;

        Finder(int node, boolean helps) {
            this.node = node;
            this.helps = helps;
        }

        @Override
        public boolean visit(StreamName stream, Row row) {
            StreamRecord record = row.record();
            Retention owed = tables.retentionDefaults.owedTo(stream, row);
            // The change would make a move start again. Before the fifth version, a rollout waits for the internal
            // streams until then.
            if (owed != null
                    && !record.isMoving()
                    && !InternalStreams.contains(stream)
                    && (helps || record.quorum().first(tables.nodes::isUp) == node)) {
                found.add(new RecordChange.Retain(stream, record.epoch(), owed));
            }
            return ++rows < RecordTable.SCAN_ROWS && found.size() < PAGE;
        }
    }
}
