package io.streamlift.cli.stream;

import io.streamlift.cli.session.Session;
import io.streamlift.client.BlockingClient;
import io.streamlift.node.recovery.LiveCopy;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.server.inspect.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Finds and reads the surviving copies of lost streams, on running nodes and in old directories. Any thread may use it. */
final class CopyFinder {
    /** Where a copy is. */
    sealed interface Holder {
        String name();

        default String where() {
            return (this instanceof OnNode ? "on " : "in ") + name();
        }
    }

    record OnNode(String name) implements Holder {}

    record InDirectory(OldDirectory directory) implements Holder {
        @Override
        public String name() {
            return directory.path().toString();
        }
    }

    /**
     * What is left of one stream.
     *
     * @param survivors the running nodes that hold a copy
     * @param restsOnUnfinished whether every copy is empty, or may not have caught up with a move
     * @param neverHadAnEvent whether the disks of all its members show that
     * @param hasLatestCopy whether enough of its members run or have disks here that are not known to be old
     * @param hasAllAcknowledged see {@link CopyFinder#hasAllAcknowledged}
     * @param oldHolders the directories and nodes whose copies the stream's members are known to have outlived
     */
    record Found(
            RecoveryPlan<Holder> plan,
            NodeList survivors,
            boolean restsOnUnfinished,
            boolean neverHadAnEvent,
            boolean hasLatestCopy,
            boolean hasAllAcknowledged,
            List<Holder> oldHolders) {}

    private final Session session;
    private final ClusterStatus status;
    private final List<OldDirectory> directories;
    private final Consumer<String> warnings;
    private final LastDisks lastDisks;
    private final int clusterVersion;
    private final Map<Integer, Long> witnessedPositions = new ConcurrentHashMap<>();
    private final Set<Integer> warnedOf = ConcurrentHashMap.newKeySet();

    CopyFinder(Session session, ClusterStatus status, List<OldDirectory> directories, Consumer<String> warnings) {
        this.session = session;
        this.status = status;
        this.directories = directories;
        this.warnings = warnings;
        lastDisks = new LastDisks(session, status, directories, warnings);
        clusterVersion = session.ask(new AdminRequest.GetVersions(), RegistryReply.Versions.class)
                .versions()
                .cluster();
    }

    /** Whether a directory here is shown to have all that the node acknowledged alone. */
    boolean hasAllOf(int node) {
        return hasAllAcknowledged(NodeList.of(node), 0);
    }

    /** Whether {@link Found#hasAllAcknowledged} may hold of the stream, once the members that are not retired have compared their disks. */
    boolean mayComeToHaveAll(NodeList quorum) {
        return LastExclusion.suffice(countWhole(quorum, _ -> true), quorum.size(), 0);
    }

    /** Whether one of any majority runs, or has a directory here, and is shown to have forgotten nothing. */
    private boolean hasAllAcknowledged(NodeList quorum, int formerFactor) {
        return LastExclusion.suffice(
                countWhole(quorum, id -> !mayHaveForgotten(id, quorum)), quorum.size(), formerFactor);
    }

    private int countWhole(NodeList quorum, IntPredicate isProven) {
        NodeList retired = quorum.filter(id -> ReplicaReport.infoOf(status, id).state() == NodeInfo.State.RETIRED);
        return quorum.count(id -> !lastDisks.wasLeftUnproven(id, retired)
                && (retired.contains(id) ? lastDisks.hasAllOf(id, quorum) : isProven.test(id)));
    }

    Found find(StreamEntry stream) {
        NodeList survivors = stream.record()
                .nodes()
                .filter(id -> ReplicaReport.infoOf(status, id).state() != NodeInfo.State.RETIRED)
                .union(formerHolders(stream));
        List<Copy<Holder>> copies = read(stream, survivors);
        Optional<LastExclusion> recorded = lastExclusionOf(stream);
        RecoveryPlan<Holder> plan = plan(stream, recorded.orElse(LastExclusion.NONE), copies);
        LastExclusion exclusion = recorded.orElseGet(() -> LastExclusion.assumed(stream.record(), Limits.MAX_FACTOR));
        // No exclusion begins a stream's first epoch.
        int formerFactor = exclusion.epoch() == 1 || plan.covers(exclusion) ? 0 : exclusion.formerFactor();
        List<Holder> holders = copies.stream().map(Copy::holder).distinct().toList();
        NodeList quorum = stream.record().quorum();
        boolean hasAllAcknowledged = hasAllAcknowledged(quorum, formerFactor);
        int latest = quorum.count(
                id -> !mayHaveForgotten(id, quorum) && holders.stream().anyMatch(holder -> mayBeLatestOf(id, holder)));
        return new Found(
                plan,
                survivors,
                plan.restsOnUnfinishedCopies(holder -> mayBeSyncNode(holder, stream)),
                plan.showsNoEvent()
                        && hasAllAcknowledged
                        && quorum.all(id -> survivors.contains(id) || hasLastDiskOf(id)),
                LastExclusion.suffice(latest, quorum.size(), formerFactor),
                hasAllAcknowledged,
                holders.stream()
                        .filter(holder -> quorum.all(id -> !mayBeLatestOf(id, holder)) && !isUnknown(holder))
                        .toList());
    }

    /** Empty before {@code cluster finalize}, when the registry does not keep it. */
    private Optional<LastExclusion> lastExclusionOf(StreamEntry stream) {
        return clusterVersion < ClusterVersion.FIFTH
                ? Optional.empty()
                : Optional.of(session.ask(
                                new AdminRequest.GetLastExclusion(stream.stream()), RegistryReply.ExcludedLast.class)
                        .exclusion());
    }

    /** Whether the member runs on a disk that nobody has shown to be its latest. */
    private boolean mayHaveForgotten(int member, NodeList quorum) {
        ClusterStatus.NodeStatus node = status.nodes().get(member - 1);
        return node.info().state() != NodeInfo.State.RETIRED
                && (!node.proven()
                        || quorum.count(id ->
                                        status.nodes().get(id - 1).unvouched().contains(member))
                                > 0);
    }

    /** Whether a directory is that node's, and not an old state of it, which might predate the stream or its first event. */
    private boolean hasLastDiskOf(int node) {
        return directories.stream()
                .anyMatch(directory -> directory.isOf(status.nodes().get(node - 1)) && reachesEndOf(node, directory));
    }

    /** A registry that was rebuilt without a node's inventory knows nothing of its directory. */
    private boolean isUnknown(Holder holder) {
        return holder instanceof InDirectory(OldDirectory directory)
                && directory.identity().isPresent()
                && status.nodes().stream().noneMatch(directory::isOf);
    }

    /** A directory whose identity is damaged is judged by its journal alone. */
    private boolean mayBeLatestOf(int member, Holder holder) {
        ClusterStatus.NodeStatus node = status.nodes().get(member - 1);
        return switch (holder) {
            case OnNode(String name) ->
                node.info().state() != NodeInfo.State.RETIRED
                        && node.info().name().equals(name);
            case InDirectory(OldDirectory directory) ->
                (directory.isOf(node) || directory.identity().isEmpty()) && reachesEndOf(member, directory);
        };
    }

    private boolean reachesEndOf(int node, OldDirectory directory) {
        return directory.journalEnd()
                >= witnessedPositions.computeIfAbsent(
                        node,
                        _ -> session.ask(
                                        new AdminRequest.GetWitnessedPosition(node),
                                        RegistryReply.WitnessedPosition.class)
                                .position());
    }

    /** The nodes that the stream has left, and that still have their copies. They come last, since theirs are older. */
    private NodeList formerHolders(StreamEntry stream) {
        NodeList holders = NodeList.EMPTY;
        for (ClusterStatus.NodeStatus node : status.nodes()) {
            NodeInfo info = node.info();
            if (node.toDrop() == 0 || stream.record().lists(info.id())) {
                continue;
            }
            if (info.state() == NodeInfo.State.UP) {
                Response.CopyPart part =
                        BlockingClient.await(session.client().readCopy(info.id(), stream.stream(), Long.MAX_VALUE));
                holders = LiveCopy.isLeftOver(part, stream.record()) ? holders.union(NodeList.of(info.id())) : holders;
            } else if (warnedOf.add(info.id())) {
                warnings.accept(
                        info.name() + " is down, and still has " + node.toDrop()
                                + " copies of streams that have left it. Start it, or give its directory with --from-dir, if it may have one that is lost.");
            }
        }
        return holders;
    }

    /** Reads all that those nodes and the directories hold of the stream. */
    private List<Copy<Holder>> read(StreamEntry stream, NodeList survivors) {
        List<Copy<Holder>> copies = new ArrayList<>();
        survivors.stream()
                .forEach(id -> copies.add(LiveCopy.examine(
                        new OnNode(ReplicaReport.infoOf(status, id).name()),
                        id,
                        from -> BlockingClient.await(session.client().readCopy(id, stream.stream(), from)))));
        for (OldDirectory directory : directories) {
            copies.addAll(directory.copiesOf(stream.stream(), new InDirectory(directory)));
        }
        return copies;
    }

    private RecoveryPlan<Holder> plan(StreamEntry stream, LastExclusion exclusion, List<Copy<Holder>> copies) {
        RecoveryPlan<Holder> plan = RecoveryPlan.of(stream.record(), exclusion, copies);
        for (Copy<Holder> copy : copies) {
            String about =
                    "The copy of " + stream.stream() + " " + copy.holder().where();
            if (plan.abandoned().contains(copy)) {
                warnings.accept(about + " is not used: it holds a history that an earlier recovery gave up.");
            } else if (copy.hidden() == RecoveryPlan.Hidden.STATE
                    || !copy.intact().equals(copy.last())) {
                warnings.accept(about + " is damaged.");
            }
        }
        return plan;
    }

    private boolean mayBeSyncNode(Holder holder, StreamEntry stream) {
        if (holder instanceof InDirectory(OldDirectory old) && old.mayBeOfSyncNode(stream.stream(), status.nodes())) {
            return true;
        }
        StreamRecord record = stream.record();
        return status.nodes().stream()
                .filter(node -> record.next().contains(node.info().id())
                        && !record.quorum().contains(node.info().id()))
                .anyMatch(node -> switch (holder) {
                    case OnNode(String name) -> node.info().name().equals(name);
                    case InDirectory(OldDirectory directory) -> directory.isOf(node);
                });
    }
}
