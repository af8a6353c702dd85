package io.streamlift.registry.rebuild;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Quorums;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.rebuild.Inventory;
import io.streamlift.protocol.rebuild.RegistryExport;
import io.streamlift.protocol.rebuild.SkippedEpochs;
import io.streamlift.protocol.registry.RebuildStep;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives each stream the highest record that any inventory or the export has, even one in mid-move. No ballot exists in an epoch that no
 * disk has stored, so the result is that of a run in which the registry's later commands never arrived. It reads each listing once, and
 * keeps one entry of each in memory. Modelled in testing/spec/model/rebuild.pml.
 */
final class RecordMerge {
    private record Held(int node, Inventory.Entry entry) {}

    /** The next entry of one listing. */
    private static final class Cursor<E> {
        final String label;
        final int node;
        private final Iterator<E> entries;
        private final Function<E, StreamName> nameOf;
        private @Nullable E next;

        Cursor(Listing<?, E> listing, int node, Function<E, StreamName> nameOf) {
            this.label = listing.label();
            this.node = node;
            this.nameOf = nameOf;
            entries = listing.entries().iterator();
            next = entries.hasNext() ? entries.next() : null;
        }

        boolean hasNext() {
            return next != null;
        }

        StreamName name() {
            return nameOf.apply(requireNonNull(next));
        }

        E take() {
            E taken = requireNonNull(next);
            next = entries.hasNext() ? entries.next() : null;
            if (hasNext() && name().compareTo(nameOf.apply(taken)) <= 0) {
                throw new IllegalArgumentException(label + " is not in name order");
            }
            return taken;
        }
    }

    private final Roster roster;
    private final PriorityQueue<Cursor<Inventory.Entry>> inventories =
            new PriorityQueue<>(Comparator.<Cursor<Inventory.Entry>, StreamName>comparing(Cursor::name)
                    .thenComparingInt(cursor -> cursor.node));
    private final @Nullable Cursor<RegistryExport.Entry> export;

    RecordMerge(Roster roster, @Nullable Listing<RegistryExport, RegistryExport.Entry> export) {
        this.roster = roster;
        this.export = export == null ? null : new Cursor<>(export, NodeList.NOBODY, RegistryExport.Entry::stream);
        roster.sources().stream()
                .map(each -> new Cursor<>(each, each.head().node(), Inventory.Entry::stream))
                .filter(Cursor::hasNext)
                .forEach(inventories::add);
    }

    /** Gives each stream to one of the two. */
    void forEach(Consumer<RebuildStep.Stream> usual, Consumer<RebuildStep.CatchingUp> catchingUp) {
        List<Held> copies = new ArrayList<>();
        for (StreamName stream = lowestName(); stream != null; stream = lowestName()) {
            copies.clear();
            while (!inventories.isEmpty() && inventories.element().name().equals(stream)) {
                Cursor<Inventory.Entry> cursor = inventories.remove();
                copies.add(new Held(cursor.node, cursor.take()));
                if (cursor.hasNext()) {
                    inventories.add(cursor);
                }
            }
            RegistryExport.Entry exported =
                    export != null && export.hasNext() && export.name().equals(stream) ? export.take() : null;
            StreamRecord highest = highestOf(stream, copies, exported);
            if (highest.exists()) {
                var merged = rebuilt(stream, pastMissingEpochs(unlessOvertaken(highest, copies)), copies, exported);
                if (isCatchingUp(merged.record(), copies)) {
                    catchingUp.accept(new RebuildStep.CatchingUp(merged));
                } else {
                    usual.accept(merged);
                }
            }
        }
    }

    /** At the highest factor, only an exclusion that broke off can have made a member wait. */
    private static boolean isCatchingUp(StreamRecord record, List<Held> copies) {
        return record.factor() < Limits.MAX_FACTOR
                && copies.stream()
                        .anyMatch(copy ->
                                copy.entry.awaitsStayers() && record.quorum().contains(copy.node));
    }

    private @Nullable StreamName lowestName() {
        StreamName held = inventories.isEmpty() ? null : inventories.element().name();
        return export != null
                        && export.hasNext()
                        && (held == null || export.name().compareTo(held) < 0)
                ? export.name()
                : held;
    }

    private StreamRecord highestOf(StreamName stream, List<Held> copies, RegistryExport.@Nullable Entry exported) {
        StreamRecord highest = exported == null ? StreamRecord.NONE : inFull(exported.record(), copies);
        for (Held copy : copies) {
            StreamRecord record = copy.entry.record();
            if (copy.entry.damaged()) {
                roster.noteDamage(copy.node);
            }
            if (record.epoch() > highest.epoch()) {
                highest = record;
            } else if (record.epoch() == highest.epoch() && !record.equals(highest)) {
                throw new IllegalArgumentException("stream '" + stream + "' has two different records of epoch "
                        + record.epoch() + ", so these files are not all of one registry");
            }
        }
        return highest;
    }

    /** The command line of 0.4.0 is sent only one of a retention's two positions, so its export may lack what an inventory has. */
    private static StreamRecord inFull(StreamRecord exported, List<Held> copies) {
        if (!exported.retention().hasTwoPositions()) {
            for (Held copy : copies) {
                StreamRecord own = copy.entry.record();
                if (own.retention().hasTwoPositions() && exported.equals(withOnePosition(own))) {
                    return own;
                }
            }
        }
        return exported;
    }

    private static StreamRecord withOnePosition(StreamRecord record) {
        return new StreamRecord(
                record.epoch(),
                record.quorum(),
                record.next(),
                record.retention().withOnePosition(),
                record.recovery());
    }

    /**
     * Nodes that do not go on may have been promoted unheard, and may then have acknowledged events. The stream then gets the promoted
     * record, and so is lost. That took a joint promise from a majority of the quorum, and without one such a stream is safe or lost anyway.
     */
    private StreamRecord unlessOvertaken(StreamRecord record, List<Held> copies) {
        IntPredicate gone = id -> !roster.goesOn(id);
        boolean overtaken = record.next().majority(gone)
                && copies.stream()
                        .anyMatch(copy -> copy.entry.promisedJoint()
                                && copy.entry.record().epoch() == record.epoch());
        return overtaken ? record.movedTo(record.next(), NodeList.EMPTY) : record;
    }

    /** A lost stream may be recovered from a directory that turns up later, and must then begin above every ballot in that. */
    private StreamRecord pastMissingEpochs(StreamRecord record) {
        return Quorums.isLost(record.quorum(), id -> !roster.goesOn(id)) ? SkippedEpochs.skip(record) : record;
    }

    private RebuildStep.Stream rebuilt(
            StreamName stream, StreamRecord record, List<Held> copies, RegistryExport.@Nullable Entry exported) {
        int owedFactor = exported != null && exported.record().quorum().equals(record.quorum())
                ? exported.factor()
                : copies.stream()
                        .filter(copy -> record.quorum().contains(copy.node)
                                && copy.entry.record().quorum().equals(record.quorum()))
                        .mapToInt(copy -> copy.entry.owedFactor())
                        .reduce(0, Math::max);
        NodeList leftOn = NodeList.EMPTY;
        for (Held copy : copies) {
            StreamRecord own = copy.entry.record();
            if (roster.goesOn(copy.node)
                    && copy.entry.holdsCopy()
                    && !record.quorum().contains(copy.node)) {
                leftOn = leftOn.union(NodeList.of(copy.node));
            }
            if (roster.wasExcluded(copy.node)
                    && !own.isMoving()
                    && own.lists(copy.node)
                    && record.quorum().all(own::lists)) {
                owedFactor = Math.max(owedFactor, own.factor());
            }
        }
        return new RebuildStep.Stream(
                stream,
                record,
                owedFactor > record.factor() ? owedFactor : 0,
                leftOn,
                leftOn.filter(roster::wasExcluded),
                exported == null ? null : metadataOf(exported, record.retention()));
    }

    /** Limits that have changed since the export make a new revision, as they did then. */
    private static @Nullable StreamMetadata metadataOf(RegistryExport.Entry exported, Retention retention) {
        StreamMetadata metadata = exported.metadata();
        if (metadata == null || retention.deleted()) {
            return null;
        }
        return retention.hasLimitsOf(exported.record().retention())
                ? metadata
                : metadata.afterNewLimits(new StreamMetadata.NewLimits(retention.maxAgeMillis(), retention.maxCount()));
    }
}
