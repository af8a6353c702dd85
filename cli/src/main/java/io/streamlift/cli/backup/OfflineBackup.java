package io.streamlift.cli.backup;

import static java.util.Objects.requireNonNull;

import io.streamlift.backup.Backup;
import io.streamlift.backup.Listing;
import io.streamlift.backup.format.BackupClocks;
import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.GenerationWriter;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.format.SegmentWriter;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.run.Workers;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.StreamRun;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.Salvage;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.WitnessStatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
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
    private final Set<StoppedNode> old = new HashSet<>();
    private final AtomicInteger highestListed = new AtomicInteger();
    private final Progress progress;
    private final Consumer<String> gaps;

    /** This machine's clock may be the slow one that stamped some of the events. */
    private final LongSupplier timeOfDay;

    /** {@code gaps} is told of whatever may hide streams that cannot be named. */
    OfflineBackup(List<StoppedNode> nodes, Progress progress, Consumer<String> gaps) {
        this.nodes = nodes;
        this.progress = progress;
        this.gaps = gaps;
        timeOfDay = Backup.laterOf(System::currentTimeMillis, lastWallMillis());
    }

    void writeTo(GenerationWriter writer) {
        if (lastWallMillis() > 0) {
            writer.setClocks(BackupClocks.of(System.currentTimeMillis(), lastWallMillis()));
        }
        hearWitnesses();
        AtomicInteger segments = new AtomicInteger();
        Workers.run(SEGMENTS_AT_ONCE, workers -> {
            Stream.iterate(next(), Optional::isPresent, _ -> next())
                    .map(Optional::orElseThrow)
                    .filter(found -> Listing.isOfApplications(found.stream()))
                    .gather(Gatherers.windowFixed(STREAMS_IN_SEGMENT))
                    .forEach(streams -> {
                        int number = segments.getAndIncrement();
                        workers.start(() -> writer.writeSegment(number, segment -> save(streams, segment)));
                    });
        });
        new UnaccountedNodes(nodes).reportTo(gaps, highestListed.get());
    }

    private long lastWallMillis() {
        return nodes.stream().mapToLong(StoppedNode::lastWallMillis).max().orElse(0);
    }

    /** Does for each directory what its node's start would: takes back the events that witnesses hold, and sees whether it is old. */
    private void hearWitnesses() {
        List<WitnessStatement> statements = nodes.stream()
                .flatMap(StoppedNode::statements)
                .sorted(Comparator.comparingLong(WitnessStatement::serial))
                .toList();
        List<DiskWatermark> heard = nodes.stream().flatMap(StoppedNode::heard).toList();
        for (StoppedNode node : nodes) {
            if (heard.stream().anyMatch(node::isBehind)) {
                old.add(node);
            }
            for (WitnessStatement statement : statements) {
                if (node.isBehind(statement.reached())) {
                    old.add(node);
                } else if (statement.disk().node() == node.id()) {
                    StreamRun.readAll(statement.events()).forEach(node.salvage()::takeBack);
                }
            }
        }
        nodes.stream()
                .filter(node -> old.contains(node)
                        && nodes.stream().noneMatch(other -> other.id() == node.id() && !old.contains(other)))
                .forEach(
                        node -> gaps.accept(
                                node.path()
                                        + ": it is an old copy, or has lost the end of its journal, since other nodes saw that come further. Streams that it held alone may be missing"));
    }

    private Optional<Found> next() {
        return nodes.stream()
                .flatMap(node -> node.peek().stream())
                .min(Comparator.naturalOrder())
                .map(stream -> new Found(
                        stream, nodes.stream().filter(node -> node.take(stream)).toList()));
    }

    private void save(List<Found> streams, SegmentWriter segment) {
        Workers.run(STREAMS_AT_ONCE_IN_SEGMENT, workers -> {
            for (Found found : streams) {
                workers.start(() -> {
                    SavedStream saved = save(found, segment);
                    segment.add(found.stream, () -> saved);
                    progress.streamEnded(found.stream.toString(), saved.shortfall());
                });
            }
        });
    }

    private SavedStream save(Found found, SegmentWriter segment) {
        StreamRecord record = found.holders.stream()
                .map(node -> node.salvage().lastKnownRecord(found.stream))
                .max(Comparator.comparingInt(StreamRecord::epoch))
                .orElse(StreamRecord.NONE);
        record.nodes().stream().forEach(id -> highestListed.accumulateAndGet(id, Math::max));
        SavedStream saved = SavedStream.of(found.stream, factorOf(found, record), record);
        if (record.retention().deleted()) {
            return saved;
        }
        RecoveryPlan<StoppedNode> plan = RecoveryPlan.ofSalvage(
                record,
                this::wasExcluded,
                found.holders.stream()
                        .flatMap(node -> node.salvage().copiesOf(found.stream, node, Salvage.PART_BYTES).stream())
                        .sorted(SalvagedBirths.LONGEST_MEASURED_FIRST)
                        .toList());
        long first = Math.max(plan.firstPosition(), Math.min(plan.end(), plan.expiredBelow()));
        AtomicReference<GoneIds> goneIds = new AtomicReference<>(GoneIds.NONE);
        List<Extent> extents = copy(
                plan,
                first,
                segment,
                gone -> goneIds.updateAndGet(ids -> ids.withRecent(gone, System.currentTimeMillis())));
        return saved.withGoneIds(requireNonNull(goneIds.get()))
                .withEvents(first, extents, SalvagedBirths.of(plan, timeOfDay.getAsLong()))
                .withProblem(problemOf(found, record, plan));
    }

    private boolean wasExcluded(StoppedNode holder) {
        return nodes.stream()
                .map(StoppedNode::excluded)
                .anyMatch(ids -> holder.id() == NodeList.NOBODY ? !ids.isEmpty() : ids.contains(holder.id()));
    }

    /** Repair may have had yet to grow a recovered stream. */
    private static int factorOf(Found found, StreamRecord record) {
        return found.holders.stream()
                .filter(node -> record.quorum().contains(node.id()))
                .flatMap(node -> Stream.ofNullable(node.salvage().stateOf(found.stream)))
                .filter(state -> state.record().quorum().equals(record.quorum()))
                .mapToInt(ReplicaState::owedFactor)
                .reduce(Math.max(1, record.factor()), Math::max);
    }

    private List<Extent> copy(
            RecoveryPlan<StoppedNode> plan, long firstKept, SegmentWriter segment, Consumer<EventBlock> goneEvents) {
        List<Extent> extents = new ArrayList<>();
        plan.read((part, _) -> {
            long position = part.firstPosition();
            EventBlock events = part.events();
            int gone = Math.clamp(firstKept - position, 0, events.count());
            goneEvents.accept(events.slice(0, gone));
            if (gone < events.count()) {
                EventBlock kept = events.slice(gone, events.count());
                extents.add(segment.write(position + gone, kept));
                progress.copied(kept);
            }
        });
        return extents;
    }

    private String problemOf(Found found, StreamRecord record, RecoveryPlan<StoppedNode> plan) {
        if (!record.exists()) {
            return "damage hides its factor, its limits and which of its events had been deleted";
        }
        long unidentified = found.holders.stream()
                .filter(node ->
                        node.id() == NodeList.NOBODY && isMember(node.salvage().stateOf(found.stream), record))
                .count();
        if (lacksMajority(record, unidentified, _ -> true)) {
            return "the directories of most of its nodes are missing, and may have later events or deletions";
        }
        if (plan.isDamaged()) {
            return "damage may hide events or deletions; the events from position " + plan.firstPosition()
                    + " and below " + plan.end() + " are saved";
        }
        return lacksMajority(
                        record,
                        unidentified,
                        node -> !old.contains(node) && !node.salvage().mayHideChanges(found.stream))
                ? "the directories of most of its nodes are old, damaged or missing, so it may have had later events or deletions"
                : "";
    }

    private boolean lacksMajority(StreamRecord record, long unidentifiedMembers, Predicate<StoppedNode> counts) {
        IntPredicate missing = id -> nodes.stream().noneMatch(node -> node.id() == id && counts.test(node));
        // A move may have been promoted without the old quorum's hearing of it.
        return 2 * (record.quorum().count(missing) - unidentifiedMembers) > record.factor()
                || 2 * record.next().count(missing) > record.next().size();
    }

    /** Only a member has a copy in use under a settled record. */
    private static boolean isMember(@Nullable ReplicaState state, StreamRecord record) {
        return state != null
                && !record.isMoving()
                && state.copyEpoch() == record.epoch()
                && !state.log().last().equals(Point.START);
    }
}
