package io.streamlift.registry.work;

import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveStatus.Kind;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.RecordCounts;
import io.streamlift.registry.table.RecordTable;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Tables;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Counts the streams of upgrades and rebalances, and keeps the counts exact while records change.
 *
 * <p>A sweep counts in name order, a few thousand records to a tick. A change to a stream that it has passed corrects the counters
 * itself, and one that it has not is left to the sweep. An upgrade of one node's streams sweeps only the copies under that node and
 * its peers. One of all streams needs no sweep, since the census has the same shapes.
 */
final class WaveCounter {
    private final Tables tables;
    private final Waves waves;

    WaveCounter(Tables tables, Waves waves) {
        this.tables = tables;
        this.waves = waves;
    }

    /** Takes an upgrade that has just become the latest. */
    void begin(Wave upgrade) {
        if (tables.globals.replays(OldRule.WAVES_SWEPT_IN_ORDER)) {
            return;
        }
        upgrade.sweepsNode = upgrade.spec.selection().node() != null;

        if (upgrade.spec.selection().equals(Selection.EVERYTHING) && !sparesAny(upgrade) && !wouldAmendAny(upgrade)) {
            tables.census.forEach((shape, count) ->
                    (upgrade.isShortOfUpgrade(shape) ? upgrade.pending : upgrade.reached).add(shape, count));
            upgrade.selected = tables.census.total();
            upgrade.counted = true;
        }
    }

    /** Corrects the counts of the earlier upgrades that a new one overlaps. One that it takes over whole needs no sweep for that. */
    void makeWayFor(Wave upgrade) {
        Predicate<Wave> isTakenOver = earlier -> !tables.globals.replays(OldRule.OVERRULED_WAVES_SWEPT)
                && upgrade.spec.selection().node() == null
                && !sparesAny(upgrade)
                && upgrade.range.covers(earlier.range);
        for (Wave earlier : waves.active()) {
            if (earlier.kind == Kind.UPGRADE && isTakenOver.test(earlier)) {
                earlier.pending.forEach(earlier.overruled::add);
                earlier.pending.clear();
                waves.touch(earlier);
            }
        }
        recount(earlier -> earlier.kind == Kind.UPGRADE
                && !isTakenOver.test(earlier)
                && !earlier.range.intersect(upgrade.range).isEmpty());
    }

    private boolean sparesAny(Wave upgrade) {
        return (upgrade.sparesTheFeed() && tables.feed.setting().id() != 0)
                || (upgrade.sparesTheStandby()
                        && Standby.STREAMS.stream()
                                .anyMatch(each ->
                                        tables.records.current(each).record().exists()));
    }

    /** Has the active waves that pass the test count afresh. */
    void recount(Predicate<Wave> affected) {
        for (Wave wave : waves.active()) {
            if (affected.test(wave)) {
                wave.tallies().forEach(RecordCounts::clear);
                wave.selected = 0;
                wave.counted = false;
                wave.sweptTo = null;
                // By now it may have moved streams off its node.
                wave.sweepsNode = false;
                waves.touch(wave);
            }
        }
    }

    /** Sweeps a little further. Waves take turns, so that a new one need not wait for a long count. */
    void tick() {
        List<Wave> due = waves.active().stream().filter(wave -> !wave.counted).toList();
        if (!due.isEmpty()) {
            sweep(
                    tables.globals.replays(OldRule.WAVES_SWEPT_IN_ORDER)
                            ? due.getFirst()
                            : due.get(new SplittableRandom(tables.globals.position).nextInt(due.size())));
        }
    }

    /** {@code before} is {@link Row#NONE} for a new stream. */
    void changed(StreamName stream, Row before, Row after) {
        for (Wave wave : waves.active()) {
            if (wave.moved != Wave.UNCOUNTED && arrives(wave, stream, before, after)) {
                wave.moved++;
                waves.touch(wave);
            }
            if (wave.kind != Kind.DRAIN) {
                if (before.record().exists() && !wave.awaitsSweep(stream, before)) {
                    count(wave, stream, before, -1);
                }
                if (!wave.awaitsSweep(stream, after)) {
                    count(wave, stream, after, 1);
                }
            }
        }
    }

    /** Whether the change is a promotion that takes one of the wave's streams to its goal. */
    private boolean arrives(Wave wave, StreamName stream, Row before, Row after) {
        return before.record().isMoving()
                && after.record().quorum().equals(before.record().next())
                && waves.isPending(wave, stream, before)
                && !wave.isShort(stream, after.record());
    }

    private void sweep(Wave wave) {
        NameRange rest = wave.range.after(wave.sweptTo);
        RecordTable.Visitor visitor = (stream, row) -> {
            if (wave.awaitsSweep(stream, row)) {
                // A stream that is where a wave wants it has no change of record at which to note that wave's
                // decisions.
                count(wave, stream, waves.amend(stream, row, row), 1);
            }
            return true;
        };
        wave.sweptTo = wave.sweepsNode
                ? tables.records.scanCopies(firstsBeside(wave), rest, visitor)
                : tables.records.scan(rest, visitor);
        wave.counted = wave.sweptTo == null;
        waves.touch(wave);
    }

    /** The first nodes of the quorums that list the wave's node. The census gives every member the same, and so the same page. */
    private int[] firstsBeside(Wave wave) {
        BitSet firsts = new BitSet();
        tables.census.forEach((shape, _) -> {
            if (wave.listsItsNode(shape.quorum())) {
                firsts.set(shape.quorum().get(0));
            }
        });
        return firsts.stream().toArray();
    }

    /** Whether {@link Waves#amend} may change a row, if the upgrade has every stream. */
    private boolean wouldAmendAny(Wave upgrade) {
        return tables.census.sum(shape ->
                        shape.owedFactor() != 0 || shape.chosen() != waves.choiceFor(upgrade.chosen, shape.quorum()))
                > 0;
    }

    private void count(Wave wave, StreamName stream, Row row, int sign) {
        if (wave.selects(stream, row)) {
            wave.selected += sign;
            if (waves.isPending(wave, stream, row)) {
                wave.pending.add(row, sign);
            } else {
                (wave.isShort(stream, row.record()) ? wave.overruled : wave.reached).add(row, sign);
            }
            waves.touch(wave);
        }
    }
}
