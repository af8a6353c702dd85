package io.streamlift.registry.work;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.RegistryReply.Estimate;
import io.streamlift.protocol.registry.RegistryReply.WaveAppends;
import io.streamlift.protocol.registry.SampledAppend;
import io.streamlift.protocol.registry.WaveEstimate;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.BesideCommands;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.RecordTable;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator is told of a wave, real or imagined. Changes nothing. */
public final class WaveReports {
    private static final int NAMES_SHOWN = 5;

    private static final String UNSAVED =
            " copies from before a vouch (if this lasts, see that it can write to its saved-copies/)";

    /** Each of these may cost a random read. They put a share within five points, nineteen times in twenty. */
    private static final int MAX_APPENDS_JUDGED = 400;

    private final Tables tables;
    private final Waves waves;
    private final NodeTable nodes;

    public WaveReports(Tables tables, Waves waves) {
        this.tables = tables;
        this.waves = waves;
        nodes = tables.nodes;
    }

    public WaveStatus status(Wave wave) {
        long left = wave.isActive() ? waves.backlog.shortOfGoal(wave) : wave.shortAtEnd;
        long lost = wave.isActive() ? countIfAnyRetired(wave, shape -> nodes.isLost(shape.quorum())) : wave.lostAtEnd;
        long selected = Math.max(wave.selected, left);
        List<String> obstacles = wave.isActive() ? obstacles(wave) : new ArrayList<>();
        long overruled = wave.state == WaveStatus.State.OVERRULED
                ? left - lost
                : wave.overruled.sum(shape -> !nodes.isLost(shape.quorum()));
        if (overruled > 0) {
            obstacles.add(overruled + " streams are short of its goal, and " + WaveStatus.TAKEN_OVER);
        }
        long unsaved = wave.kind == WaveStatus.Kind.DRAIN && wave.state != WaveStatus.State.CANCELLED
                ? tables.drops.countExcluded(wave.drained)
                : 0;
        if (unsaved > 0) {
            obstacles.add("the disk of " + nodes.get(wave.drained).name()
                    + " is still needed, since it has yet to save and free " + unsaved + UNSAVED);
        }
        if (lost > 0) {
            obstacles.add(lost + " streams are lost and were left out");
        }
        return new WaveStatus(
                wave.id,
                wave.kind,
                wave.spec,
                wave.state,
                wave.counted,
                selected,
                selected - left,
                lost,
                wave.startedMillis,
                wave.endedMillis,
                String.join("; ", obstacles));
    }

    /** Judges the latest of the sampled appends that went to the wave's streams. A drain's are not told from others once they have moved. */
    public WaveAppends appends(Wave wave, List<SampledAppend> latestFirst, BesideCommands beside) {
        if (!wave.isActive() || wave.kind == WaveStatus.Kind.DRAIN) {
            return WaveAppends.NONE;
        }
        List<SampledAppend> inRange = latestFirst.stream()
                .filter(append -> wave.range.contains(append.stream()))
                .limit(MAX_APPENDS_JUDGED)
                .toList();
        List<Row> rows = beside.read(() -> inRange.stream()
                .map(append -> tables.records.stored(append.stream()))
                .toList());
        int sampled = 0;
        long all = 0;
        long atGoal = 0;
        for (int i = 0; i < rows.size(); i++) {
            SampledAppend append = inRange.get(i);
            Row row = rows.get(i);
            if (row.record().exists() && wave.selects(append.stream(), row)) {
                sampled++;
                all += append.weight();
                atGoal += wave.isShort(append.stream(), row.record()) ? 0 : append.weight();
            }
        }
        return new WaveAppends(sampled, (int) (1000 * atGoal / Math.max(1, all)));
    }

    /** One page of a dry run. */
    public Estimate estimate(WaveSpec spec, @Nullable StreamName after) {
        Wave wave = new Wave(Long.MAX_VALUE, new UUID(0, 0), WaveStatus.Kind.UPGRADE, spec, NodeList.NOBODY, 0, tables);
        DryRun run = new DryRun(wave);
        StreamName last = tables.records.scan(wave.range.after(after), run);
        return new Estimate(new WaveEstimate(run.selected, run.toMove, run.bytes, run.copies), last);
    }

    private final class DryRun implements RecordTable.Visitor {
        private final Wave wave;
        private final Targets targets = new Targets(nodes, waves);
        private final long[] replicas = new long[nodes.all().size() + 1];
        private final Map<String, Long> copies = new TreeMap<>();
        private long selected;
        private long toMove;
        private long bytes;

        DryRun(Wave wave) {
            this.wave = wave;
            tables.census.forEach((shape, count) -> shape.quorum().stream().forEach(id -> replicas[id] += count));
        }

        @Override
        public boolean visit(StreamName stream, Row row) {
            if (!wave.selects(stream, row)) {
                return true;
            }
            selected++;
            if (wave.isShort(stream, row.record())) {
                toMove++;
                NodeList quorum = row.record().quorum();
                long meanBytes = nodes.get(quorum.get(0)).usedBytes / replicas[quorum.get(0)];
                targets.forWave(wave, stream, quorum).filter(id -> !quorum.contains(id)).stream()
                        .forEach(id -> {
                            copies.merge(nodes.get(id).name(), 1L, Long::sum);
                            bytes = Math.min(bytes, Long.MAX_VALUE - meanBytes) + meanBytes;
                        });
            }
            return true;
        }
    }

    private List<String> obstacles(Wave wave) {
        List<String> obstacles = new ArrayList<>();
        if (wave.state == WaveStatus.State.PAUSED) {
            obstacles.add("it is paused");
        }
        Targets targets = new Targets(nodes, waves);
        Predicate<Shape> waits =
                shape -> targets.worker(shape.quorum()) == NodeList.NOBODY && !nodes.needsRecovery(shape.quorum());
        long unverified = nodes.all().stream().noneMatch(NodeEntry::awaitsTestimony)
                ? 0
                : waves.backlog.remaining(
                        wave,
                        shape -> nodes.awaitsTestimony(shape.quorum())
                                && shape.quorum().all(nodes::isUp));
        if (unverified > 0) {
            obstacles.add(unverified + " streams wait for the witnesses of "
                    + names(nodes, node -> node.isUp() && node.awaitsTestimony())
                    + ", or for `streamlift cluster vouch`");
        }
        long waiting = waves.backlog.remaining(wave, waits) - unverified;
        if (waiting > 0) {
            String cutOff = names(nodes, node -> node.isUp() && !nodes.isUsable(node.id()));
            obstacles.add(waiting + " streams wait for nodes that are down"
                    + (cutOff.isEmpty() ? ": " : " or cut off from their peers: ")
                    + names(nodes, node -> !nodes.isUsable(node.id())));
        }
        long unplaced = waves.backlog.remaining(
                wave,
                shape -> targets.worker(shape.quorum()) != NodeList.NOBODY
                        && !shape.isMoving()
                        && !targets.canAdvance(wave, shape.quorum()));
        String unable = names(
                nodes, node -> wave.allows(node.id()) && !nodes.placement().accepts(node.id()));
        if (unplaced > 0) {
            obstacles.add(unplaced + " streams have too few nodes to go to"
                    + (unable.isEmpty() ? "" : "; down, draining or nearly full: " + unable));
        }
        nodes.all().stream()
                .filter(node -> node.isUp() && !nodes.cutFrom(node.id()).isEmpty())
                .flatMap(node -> {
                    long held = waves.backlog.remaining(wave, shape -> targets.worker(shape.quorum()) == node.id());
                    return held == 0
                            ? Stream.empty()
                            : Stream.of(held + " streams may wait, since " + cutLinks(nodes, node.id()));
                })
                .limit(NAMES_SHOWN)
                .forEach(obstacles::add);
        long slowed = nodes.replays(OldRule.WAVES_KEEP_NO_ACCOUNT) ? 0 : countNeedingSlowNodes(wave, targets);
        if (slowed > 0) {
            obstacles.add(slowed + " streams may wait while they are written, since they need a node that is slow: "
                    + names(nodes, node -> isSlowTarget(wave, node)));
        }

        obstacles.addAll(unsavedCopiesOnTargets(wave));

        String looping = names(nodes, node -> node.restarts.isLoop());
        if (waiting + unplaced > 0 && !looping.isEmpty()) {
            obstacles.add("these count as down, since they crash soon after each start: " + looping);
        }

        long stranded = countIfAnyRetired(wave, shape -> nodes.needsRetiredDisk(shape.quorum()));
        if (stranded > 0) {
            obstacles.add(
                    stranded + " streams need the disk of a retired node, and wait for `streamlift stream recover`");
        }
        long degraded = waves.backlog.awaitingRepair(wave);
        if (degraded > 0) {
            long stuck = waves.backlog.awaitingRepair(
                    wave, shape -> !shape.isMoving() && targets.needsRepair(shape) && !targets.canRepair(shape));
            obstacles.add(degraded + " streams have a retired node or span too few zones, and wait for repair"
                    + (stuck == 0 ? "" : ", which has too few nodes for " + stuck + " of them"));
        }
        String awaited =
                names(nodes, node -> !node.draining && !nodes.placement().accepts(node.id()));
        if (wave.kind == WaveStatus.Kind.REBALANCE && !awaited.isEmpty()) {
            obstacles.add("streams that belong on these nodes wait until they are up and have room: " + awaited);
        }
        return obstacles;
    }

    /** Commands wait for a report, so it leaves out each pass over the shapes that can find nothing. */
    private long countIfAnyRetired(Wave wave, Predicate<Shape> test) {
        return waves.backlog.isAnyNodeRetired() ? waves.backlog.shortOfGoal(wave, test) : 0;
    }

    /** A node can take no new copy of a stream beside one that has left. */
    private List<String> unsavedCopiesOnTargets(Wave wave) {
        List<NodeEntry> holders = nodes.all().stream()
                .filter(node -> node.isUp()
                        && !node.draining
                        && wave.allows(node.id())
                        && tables.drops.countExcluded(node.id()) > 0)
                .toList();
        if (holders.isEmpty()) {
            return List.of();
        }
        Set<NodeList> pending = new HashSet<>();
        waves.backlog.forEachPending(wave, (shape, _) -> pending.add(shape.quorum()));
        return holders.stream()
                .flatMap(node -> {
                    long copies = tables.drops.countExcluded(node.id(), pending::contains);
                    return copies == 0
                            ? Stream.empty()
                            : Stream.of(
                                    "streams may wait for " + node.name() + " to save and free " + copies + UNSAVED);
                })
                .limit(NAMES_SHOWN)
                .toList();
    }

    /** The streams that keep a slow member, are moving to one, or have no other node to go to. */
    private long countNeedingSlowNodes(Wave wave, Targets targets) {
        NodeList slow = NodeList.of(nodes.all().stream()
                .filter(node -> isSlowTarget(wave, node))
                .mapToInt(NodeEntry::id)
                .toArray());
        if (slow.isEmpty()) {
            return 0;
        }
        Targets others = new Targets(nodes, waves, slow);
        return waves.backlog.remaining(
                wave,
                shape -> shape.isMoving()
                        ? shape.next().count(slow::contains) > 0
                        : targets.canAdvance(wave, shape.quorum())
                                && (shape.quorum().count(slow::contains) > 0
                                        || !others.canAdvance(wave, shape.quorum())));
    }

    private boolean isSlowTarget(Wave wave, NodeEntry node) {
        return node.isUp() && !node.draining && wave.allows(node.id()) && node.wasSlowLately(tables.globals.nowMillis);
    }

    static String cutLinks(NodeTable nodes, int id) {
        NodeList cut = nodes.cutFrom(id);
        return nodes.get(id).name() + " cannot reach " + names(nodes, peer -> cut.contains(peer.id()));
    }

    static String names(NodeTable nodes, Predicate<NodeEntry> test) {
        List<String> names = nodes.all().stream()
                .filter(node -> !node.isRetired() && test.test(node))
                .map(NodeEntry::name)
                .toList();
        return names.size() <= NAMES_SHOWN
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, NAMES_SHOWN)) + " and " + (names.size() - NAMES_SHOWN) + " more";
    }
}
