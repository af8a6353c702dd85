package io.streamlift.registry.work;

import io.streamlift.protocol.registry.WaveStatus.Kind;
import io.streamlift.protocol.registry.WaveStatus.State;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.function.BiPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** What an active wave has left to do, from its counters and the census. Changes nothing. */
final class WaveBacklog {
    private final Tables tables;
    private final Waves waves;

    WaveBacklog(Tables tables, Waves waves) {
        this.tables = tables;
        this.waves = waves;
    }

    /** Visits the shapes of an active wave's streams that are short of its goal. */
    void forEachPending(Wave wave, ObjLongConsumer<Shape> action) {
        if (wave.kind != Kind.DRAIN) {
            wave.pending.forEach(action);
            return;
        }
        tables.census.forEach((shape, count) -> {
            if (shape.lists(wave.drained)) {
                action.accept(shape, count);
            }
        });
    }

    long remaining(Wave wave, Predicate<Shape> test) {
        return wave.kind == Kind.DRAIN
                ? tables.census.sum(shape -> shape.lists(wave.drained) && test.test(shape))
                : wave.pending.sum(test);
    }

    long remaining(Wave wave) {
        return wave.kind == Kind.DRAIN ? remaining(wave, _ -> true) : wave.pending.total();
    }

    boolean hasAnyAlive(Wave wave) {
        return wave.kind == Kind.DRAIN ? remaining(wave, this::isAlive) > 0 : wave.pending.any(this::isAlive);
    }

    /** {@link #shortOfGoal} of every shape, in one pass over them. */
    long shortOfGoal(Wave wave) {
        return remaining(wave) + wave.overruled.total() + wave.reached.sum(awaitsRepair(wave));
    }

    /** Besides the streams that the wave has yet to move, counts those that it must leave to a later wave or to repair. */
    long shortOfGoal(Wave wave, Predicate<Shape> test) {
        return remaining(wave, test)
                + wave.overruled.sum(test)
                + wave.reached.sum(awaitsRepair(wave).and(test));
    }

    /** A drain cannot tell the streams that it has moved from others on the same nodes, so it waits for those too. */
    long awaitingRepair(Wave wave) {
        return awaitingRepair(wave, _ -> true);
    }

    long awaitingRepair(Wave wave, Predicate<Shape> test) {
        return wave.retiredMeanwhile.isEmpty()
                ? wave.reached.sum(awaitsRepair(wave).and(test))
                : tables.census.sum(shape -> isOnNodeRetiredMeanwhile(wave, shape) && test.test(shape));
    }

    /** Tells the streams that {@link #awaitingRepair} counts. */
    BiPredicate<StreamName, Row> isAwaitingRepair(Wave wave) {
        if (!wave.retiredMeanwhile.isEmpty()) {
            return (_, row) -> isOnNodeRetiredMeanwhile(wave, Shape.of(row));
        }
        Predicate<Shape> awaitsRepair = awaitsRepair(wave);
        return (stream, row) -> wave.kind != Kind.DRAIN
                && awaitsRepair.test(Shape.of(row))
                && wave.selects(stream, row)
                && !wave.isShort(stream, row.record());
    }

    private boolean isOnNodeRetiredMeanwhile(Wave drain, Shape shape) {
        return isAlive(shape)
                && !shape.lists(drain.drained)
                && shape.quorum().count(drain.retiredMeanwhile::contains) > 0;
    }

    /** Repair spreads no stream over the zones during a rebalance, so that cannot wait for it. */
    private Predicate<Shape> awaitsRepair(Wave wave) {
        Zones zones = new Zones(tables.nodes, waves);
        boolean anyRetired = isAnyNodeRetired();
        return shape ->
                ((anyRetired && shape.quorum().count(id -> tables.nodes.get(id).isRetired()) > 0)
                                || (wave.kind == Kind.UPGRADE && zones.isCrowded(shape)))
                        && isAlive(shape);
    }

    /** Whether a later upgrade is taking streams that it took over to the factor that the earlier one wanted, and has the nodes for it. */
    boolean mayFinish(Wave later, Wave earlier) {
        Targets targets = new Targets(tables.nodes, waves);
        return later.id > earlier.id
                && later.kind == Kind.UPGRADE
                && later.state == State.RUNNING
                && later.spec.factor() == earlier.spec.factor()
                && !later.range.intersect(earlier.range).isEmpty()
                && remaining(
                                later,
                                shape -> isAlive(shape)
                                        && !shape.isMoving()
                                        && !targets.canAdvance(later, shape.quorum()))
                        == 0;
    }

    boolean isAlive(Shape shape) {
        return !tables.nodes.isLost(shape.quorum());
    }

    /** If none is, no stream is lost or needs a recovery. */
    boolean isAnyNodeRetired() {
        return tables.nodes.all().stream().anyMatch(NodeEntry::isRetired);
    }
}
