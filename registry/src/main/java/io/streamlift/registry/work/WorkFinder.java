package io.streamlift.registry.work;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.NodeRequest.FindWork;
import io.streamlift.protocol.registry.RegistryReply.Work;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.BesideCommands;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.RecordTable;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Answers one {@link FindWork} from a bounded stretch of the node's streams. Commands go on while it reads, and what one pass misses the next finds. */
public final class WorkFinder {
    private static final int MAX_ITEMS = 4096;

    /** Each of these costs a random read. */
    private static final int MAX_READS = 1024;

    private interface Choice {
        NodeList target(Targets among, StreamName stream, Shape shape);
    }

    private record LeftCopy(StreamName stream, StreamRecord record, boolean ripe, boolean untold) {}

    private final Tables tables;
    private final Waves waves;
    private final Targets targets;
    private final Targets preferred;
    private final Map<NodeList, Targets> withoutStragglers = new HashMap<>();
    private final FindWork request;
    private final BesideCommands beside;

    public WorkFinder(Tables tables, Waves waves, FindWork request, BesideCommands beside) {
        this.beside = beside;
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

        RecordTable.Visitor visitor = (stream, row) -> {
            StreamRecord record = row.record();
            if (inJob.test(stream, row) && targets.worker(record.quorum()) == request.node()) {
                NodeList target = record.isMoving() ? retreatOf(record) : choose(choice, stream, Shape.of(row));
                if (record.isMoving() || !target.isEmpty()) {
                    items.add(new WorkItem(stream, record, target));
                }
            }
            return items.size() < limit;
        };
        if (request.only().isEmpty()) {
            return new Work(items, fill(range, items, limit, visitor));
        }
        List<Map.Entry<StreamName, Row>> rows = beside.read(() -> request.only().stream()
                .filter(range::contains)
                .limit(MAX_READS)
                .map(stream -> Map.entry(stream, tables.records.stored(stream)))
                .toList());
        for (Map.Entry<StreamName, Row> row : rows) {
            if (row.getValue().record().exists()) {
                visitor.visit(row.getKey(), row.getValue());
            }
        }
        return new Work(items, null);
    }

    /** Reads on until the page is half full, each time as far as should fill it. Returns the last name visited, or null at the end. */
    private @Nullable StreamName fill(NameRange range, List<WorkItem> page, int limit, RecordTable.Visitor visitor) {
        int[] firsts = tables.records.firstsBeside(
                request.node(),
                first -> !tables.nodes.isUsable(first)
                        || !tables.nodes.cutFrom(first).isEmpty());
        StreamName last = request.after();
        int read = 0;
        while (read < RecordTable.SCAN_ROWS && 2 * page.size() < limit) {
            NameRange rest = range.after(last);
            int wanted = Math.min(RecordTable.SCAN_ROWS - read, (limit - page.size()) * (read + 1) / (page.size() + 1));
            List<Map.Entry<StreamName, Row>> rows = beside.read(() -> tables.records.readCopies(firsts, rest, wanted));
            for (Map.Entry<StreamName, Row> row : rows) {
                last = row.getKey();
                if (!visitor.visit(last, row.getValue())) {
                    return last;
                }
            }
            if (rows.size() < wanted) {
                return null;
            }
            read += wanted;
        }
        return last;
    }

    /** A slow node is better than none. */
    private NodeList choose(Choice choice, StreamName stream, Shape shape) {
        NodeList target = choice.target(preferred, stream, shape);
        if (target.isEmpty()) {
            return request.avoid().isEmpty() ? target : choice.target(targets, stream, shape);
        }
        return target.count(request.stragglers()::contains) == 0
                ? target
                : passOverStragglers(choice, stream, shape, target);
    }

    /** One at a time, since some may be the only nodes of their zones. */
    private NodeList passOverStragglers(Choice choice, StreamName stream, Shape shape, NodeList usual) {
        NodeList target = usual;
        NodeList passedOver = request.avoid();
        NodeList untried = request.stragglers().filter(id -> !shape.quorum().contains(id));
        for (int next = target.first(untried::contains);
                next != NodeList.NOBODY;
                next = target.first(untried::contains)) {
            int straggler = next;
            untried = untried.filter(id -> id != straggler);
            NodeList more = passedOver.union(NodeList.of(straggler));
            NodeList other = choice.target(
                    withoutStragglers.computeIfAbsent(more, _ -> new Targets(tables.nodes, waves, more)),
                    stream,
                    shape);
            if (other.size() == target.size() && zonesIn(other) >= zonesIn(target)) {
                target = other;
                passedOver = more;
            }
        }
        return target.count(request.stragglers()::contains) < usual.count(request.stragglers()::contains)
                ? target
                : usual;
    }

    private long zonesIn(NodeList nodes) {
        return nodes.stream()
                .mapToObj(id -> tables.nodes.get(id).info.zone())
                .distinct()
                .count();
    }

    /** A node stops when its disk is full, so a copy must not go on until then. See {@link WorkItem#target}. */
    private NodeList retreatOf(StreamRecord record) {
        NodeList roomy = record.nodes()
                .filter(id -> record.quorum().contains(id)
                        || (!tables.nodes.get(id).isNearlyFull() && tables.nodes.takesAppends(id)));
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

    /** A node is told at once that it has been left out, and later that it may free its copy. See also {@link FindWork#firstPass}. */
    private Work drops() {
        int limit = Math.clamp(request.limit(), 1, MAX_READS);
        long nowMillis = tables.globals.nowMillis;
        List<LeftCopy> due = new ArrayList<>();
        Optional<StreamName> last = beside.read(() ->
                Optional.ofNullable(tables.drops.scan(request.node(), request.after(), (stream, note) -> {
                    boolean ripe = nowMillis - note.sinceMillis() >= Limits.LEFT_COPY_MILLIS;
                    boolean untold = !note.learnt() || request.firstPass();
                    if (ripe || untold) {
                        due.add(new LeftCopy(
                                stream, tables.records.stored(stream).record(), ripe, untold));
                    }
                    return due.size() < limit;
                })));
        List<WorkItem> items = new ArrayList<>();
        for (LeftCopy copy : due) {
            NodeList quorum = copy.record().quorum();
            boolean mayFree = copy.ripe() && !tables.nodes.needsRecovery(quorum) && quorum.majority(tables.nodes::isUp);
            if (mayFree || copy.untold()) {
                items.add(new WorkItem(copy.stream(), copy.record(), mayFree ? quorum : NodeList.EMPTY));
            }
        }
        return new Work(items, last.orElse(null));
    }
}
