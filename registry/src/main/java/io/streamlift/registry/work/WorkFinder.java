package io.streamlift.registry.work;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.NodeRequest.FindWork;
import io.streamlift.protocol.registry.RegistryReply.Work;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.RecordTable;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/** Answers one {@link FindWork} from a bounded stretch of the node's streams. */
public final class WorkFinder {
    private static final int MAX_ITEMS = 4096;

    /** Each of these costs a random read. */
    private static final int MAX_READS = 1024;

    private interface Choice {
        NodeList target(Targets among, StreamName stream, Shape shape);
    }

    private final Tables tables;
    private final Waves waves;
    private final Targets targets;
    private final Targets preferred;
    private final FindWork request;

    public WorkFinder(Tables tables, Waves waves, FindWork request) {
        this.tables = tables;
        this.waves = waves;
        this.request = request;
        targets = new Targets(tables.nodes, waves);
        preferred = new Targets(tables.nodes, waves, request.avoid());
    }

    public Work find() {
        if (request.job() == JobBoard.DROP) {
            return drops();
        }
        if (request.job() == JobBoard.REPAIR) {
            return scan(NameRange.ALL, (_, row) -> targets.needsRepair(Shape.of(row)), Targets::forRepair);
        }
        Wave wave = waves.get(request.job());
        if (wave == null && request.job() != JobBoard.FINISH) {
            return new Work(List.of(), null);
        }
        if (wave == null || wave.state != WaveStatus.State.RUNNING) {
            return scan(wave == null ? NameRange.ALL : wave.range, this::isLeftToFinish, (_, _, _) -> NodeList.EMPTY);
        }
        return scan(
                wave.range,
                (stream, row) -> waves.isPending(wave, stream, row) || isLeftToFinish(stream, row),
                (among, stream, shape) -> among.forWave(wave, stream, shape.quorum()));
    }

    private Work scan(NameRange range, BiPredicate<StreamName, Row> inJob, Choice choice) {
        int limit = Math.clamp(request.limit(), 1, MAX_ITEMS);
        List<WorkItem> items = new ArrayList<>();
        IntPredicate isAway = first -> !tables.nodes.isUsable(first);
        RecordTable.Visitor visitor = (stream, row) -> {
            StreamRecord record = row.record();
            if (targets.worker(record.quorum()) == request.node() && inJob.test(stream, row)) {
                NodeList target = record.isMoving() ? retreatOf(record) : choose(choice, stream, Shape.of(row));
                if (record.isMoving() || !target.isEmpty()) {
                    items.add(new WorkItem(stream, record, target));
                }
            }
            return items.size() < limit;
        };
        if (request.only().isEmpty()) {
            // A query holds up the next command, and what one pass misses the next finds.
            return new Work(
                    items,
                    tables.records.scanNodeWithoutWaiting(
                            request.node(), isAway, range.after(request.after()), visitor));
        }
        for (StreamName stream :
                request.only().subList(0, Math.min(MAX_READS, request.only().size()))) {
            Row row = tables.records.stored(stream);
            if (row.record().exists()) {
                visitor.visit(stream, row);
            }
        }
        return new Work(items, null);
    }

    /** A slow node is better than none. */
    private NodeList choose(Choice choice, StreamName stream, Shape shape) {
        NodeList target = choice.target(preferred, stream, shape);
        return target.isEmpty() && !request.avoid().isEmpty() ? choice.target(targets, stream, shape) : target;
    }

    /** A node stops when its disk is full, so a copy must not go on until then. See {@link WorkItem#target}. */
    private NodeList retreatOf(StreamRecord record) {
        NodeList roomy = record.nodes()
                .filter(id ->
                        record.quorum().contains(id) || !tables.nodes.get(id).isNearlyFull());
        return roomy.size() < record.nodes().size() ? roomy : NodeList.EMPTY;
    }

    private boolean isLeftToFinish(StreamName stream, Row row) {
        return row.record().isMoving()
                && waves.finisherOf(Shape.of(row)) == request.job()
                && !targets.needsRepair(Shape.of(row))
                && waves.active().stream()
                        .noneMatch(
                                wave -> wave.state == WaveStatus.State.RUNNING && waves.isPending(wave, stream, row));
    }

    /**
     * A node is told at once that it has been left out, and later that it may free its copy. After a start it is asked about every copy
     * for a while, since its last process may have freed one and not lived to say so.
     */
    private Work drops() {
        boolean justStarted =
                tables.globals.nowMillis - tables.nodes.get(request.node()).bootedMillis < 2 * Limits.LEFT_COPY_MILLIS;
        int limit = Math.clamp(request.limit(), 1, MAX_READS);
        List<WorkItem> items = new ArrayList<>();
        int[] reads = {0};
        StreamName last = tables.drops.scan(request.node(), request.after(), (stream, note) -> {
            boolean ripe = tables.globals.nowMillis - note.sinceMillis() >= Limits.LEFT_COPY_MILLIS;
            if (ripe || !note.learnt()) {
                reads[0]++;
                StreamRecord record = tables.records.stored(stream).record();
                NodeList quorum = record.quorum();
                boolean mayFree = ripe && !tables.nodes.needsRecovery(quorum) && quorum.majority(tables.nodes::isUp);
                if (mayFree || !note.learnt() || justStarted) {
                    items.add(new WorkItem(stream, record, mayFree ? quorum : NodeList.EMPTY));
                }
            }
            return reads[0] < limit;
        });
        return new Work(items, last);
    }
}
