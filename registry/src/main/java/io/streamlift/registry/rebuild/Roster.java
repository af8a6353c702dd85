package io.streamlift.registry.rebuild;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.rebuild.Inventory;
import io.streamlift.protocol.rebuild.NodeFacts;
import io.streamlift.protocol.rebuild.RegistryExport;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RebuildStep;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes go on. Ids are given out in order from 1, so each up to the highest that anyone knows was a node's. It needs an
 * inventory that nothing shows to be old, unless it was retired with nothing unaccounted for, or the operator leaves it out.
 */
final class Roster {
    private final SortedMap<Integer, Listing<Inventory, Inventory.Entry>> given = new TreeMap<>();
    private final Set<Integer> without;
    private final @Nullable RegistryExport export;
    private final UUID cluster;
    private final SortedSet<UUID> clusters = new TreeSet<>();
    private final Map<Integer, String> names = new TreeMap<>();
    private final BitSet retired = new BitSet();

    /** The retired nodes that can have held no stream which goes unnamed. */
    private final BitSet accountedFor = new BitSet();

    private final BitSet goingOn = new BitSet();
    private final BitSet excluded = new BitSet();
    private final Map<Integer, String> unfit = new TreeMap<>();

    /** How far each node is known to have flushed its journal in its last boot. */
    private final Map<Integer, Long> furthestSeen = new HashMap<>();

    private int highest;

    /** Throws {@link IllegalArgumentException} if they are not all of one cluster, or two are of one node. */
    Roster(
            List<Listing<Inventory, Inventory.Entry>> inventories,
            @Nullable RegistryExport export,
            Set<Integer> without) {
        this.export = export;
        this.without = without;
        cluster = latestClusterOf(inventories);
        for (Listing<Inventory, Inventory.Entry> each : inventories) {
            Listing<Inventory, Inventory.Entry> twin = given.put(each.head().node(), each);
            if (twin != null) {
                throw new IllegalArgumentException(twin.label() + " and " + each.label() + " are both of node '"
                        + each.head().facts().self().name() + "'. Give only that of its latest directory");
            }
            learnFrom(each.head());
        }
        if (export != null) {
            learnFrom(export);
        }
        // A node that takes another's name retires it.
        Map<String, Integer> latest = new HashMap<>();
        names.forEach((id, name) -> Optional.ofNullable(latest.put(name, id)).ifPresent(retired::set));
        given.keySet().stream()
                .filter(id -> !retired.get(id) && !without.contains(id))
                .forEach(goingOn::set);
        findOld();
    }

    boolean goesOn(int id) {
        return goingOn.get(id);
    }

    /** Whether a vouch has let streams go on without that node. */
    boolean wasExcluded(int id) {
        return excluded.get(id);
    }

    /** Leaves out a directory that an earlier rebuild did without, since its epochs may have been used again. */
    List<Listing<Inventory, Inventory.Entry>> sources() {
        return given.values().stream()
                .filter(each -> each.head().cluster().equals(cluster)
                        || goesOn(each.head().node()))
                .toList();
    }

    List<UUID> clusters() {
        return List.copyOf(clusters);
    }

    void noteListed(int id) {
        highest = Math.max(highest, id);
    }

    void noteDamage(int id) {
        unfit.putIfAbsent(id, "is damaged");
    }

    /** A node saves a setting before it acts on it, so none has acted on a later one than this. */
    FeedSetting feed() {
        return Stream.concat(
                        sources().stream().map(each -> each.head().facts().feed()),
                        Stream.ofNullable(export).map(RegistryExport::feed))
                .max(Comparator.comparingLong(FeedSetting::id))
                .orElse(FeedSetting.NEVER);
    }

    /** For each node that stands in the way, a sentence that says why. To be called once all records have been seen. */
    SortedMap<Integer, String> obstacles() {
        SortedMap<Integer, String> obstacles = new TreeMap<>();
        for (int id = 1; id <= highest; id++) {
            if (goesOn(id) && unfit.containsKey(id)) {
                obstacles.put(
                        id, "The directory of " + describe(id) + " in " + labelOf(id) + " " + unfit.get(id) + ".");
            } else if (!goesOn(id) && !without.contains(id) && !accountedFor.get(id)) {
                obstacles.put(
                        id,
                        retired.get(id)
                                ? "Nothing shows that no stream was lost when " + describe(id) + " was retired."
                                : "There is no inventory of " + describe(id) + ".");
            }
        }
        without.stream().filter(id -> id < 1 || id > highest).findAny().ifPresent(id -> {
            throw new IllegalArgumentException("no node has had the id " + id);
        });
        if (goingOn.isEmpty()) {
            throw new IllegalArgumentException("every node is retired or left out");
        }
        return obstacles;
    }

    /** The nodes that are left out, and may have held streams that nobody else knows of. */
    List<String> givenUp() {
        return without.stream()
                .sorted()
                .filter(id -> !accountedFor.get(id))
                .map(this::describe)
                .toList();
    }

    List<RebuildStep.Node> nodes() {
        return IntStream.rangeClosed(1, highest).mapToObj(this::node).toList();
    }

    private RebuildStep.Node node(int id) {
        Listing<Inventory, Inventory.Entry> listing = given.get(id);
        if (listing == null) {
            NodeInfo unknown =
                    new NodeInfo(id, names.getOrDefault(id, "unknown-" + id), "", "", "", NodeInfo.State.RETIRED);
            return new RebuildStep.Node(
                    unknown, new UUID(0, id), 0, 0, 0, ClockReport.startingAt(0), null, NodeList.EMPTY);
        }
        Inventory own = listing.head();
        NodeInfo self = own.facts().self();
        ClockReport clock = own.facts().clock();
        NodeInfo.State state = goesOn(id) ? NodeInfo.State.DOWN : NodeInfo.State.RETIRED;
        return new RebuildStep.Node(
                new NodeInfo(id, self.name(), self.zone(), self.address(), self.http(), state),
                own.token(),
                own.disk().boot(),
                own.disk().position(),
                Math.max(own.durablePosition(), furthestSeen.getOrDefault(id, 0L)),
                new ClockReport(
                        own.disk().boot(),
                        clock.originMillis(),
                        own.clockMillis(),
                        clock.wallMillis(),
                        false,
                        clock.downtimes()),
                own.facts().unverified(),
                NodeList.of(goingOn.stream()
                        .filter(witness ->
                                goesOn(id) && headOf(witness).holdsEventsOf().contains(id))
                        .toArray()));
    }

    /** A node that has not been started since an earlier rebuild still has the id from before that. */
    private UUID latestClusterOf(List<Listing<Inventory, Inventory.Entry>> inventories) {
        Listing<Inventory, Inventory.Entry> first = inventories.getFirst();
        inventories.forEach(each -> clusters.addAll(each.head().facts().formerClusters()));
        Listing<Inventory, Inventory.Entry> latest = inventories.stream()
                .filter(each -> !clusters.contains(each.head().cluster()))
                .findFirst()
                .orElse(first);
        UUID id = latest.head().cluster();
        clusters.clear();
        clusters.add(id);
        inventories.stream()
                .filter(each -> each.head().cluster().equals(id))
                .forEach(each -> clusters.addAll(each.head().facts().formerClusters()));
        for (Listing<Inventory, Inventory.Entry> each : inventories) {
            if (!clusters.contains(each.head().cluster())) {
                throw new IllegalArgumentException(
                        latest.label() + " and " + each.label() + " are of different clusters");
            }
        }
        return id;
    }

    private void learnFrom(Inventory inventory) {
        List<NodeFacts.Member> members = inventory.facts().members();
        IntStream.range(0, members.size()).forEach(index -> learn(index + 1, members.get(index), false));
        inventory.vacated().stream().forEach(id -> {
            noteListed(id);
            retired.set(id);
            accountedFor.set(id);
        });
        inventory.facts().excluded().stream().forEach(excluded::set);
        Stream.concat(inventory.heard().stream(), inventory.stated().stream()).forEach(disk -> noteListed(disk.node()));
        if (inventory.isDamaged()) {
            noteDamage(inventory.node());
        }
    }

    private void learnFrom(RegistryExport head) {
        if (!head.cluster().equals(cluster)) {
            throw new IllegalArgumentException("the export is of cluster " + head.cluster()
                    + (clusters.contains(head.cluster()) ? ", from before an earlier rebuild" : "")
                    + ", but the inventories are of " + cluster);
        }
        clusters.addAll(head.formerClusters());
        IntStream.range(0, head.nodes().size())
                .forEach(index -> learn(index + 1, head.nodes().get(index).member(), true));
    }

    private void learn(int id, NodeFacts.Member member, boolean withItsStreams) {
        noteListed(id);
        names.put(id, member.name());
        if (member.retired()) {
            retired.set(id);
            accountedFor.set(id, accountedFor.get(id) || withItsStreams);
        }
    }

    private void findOld() {
        for (Listing<Inventory, Inventory.Entry> other : sources()) {
            String witness = describe(other.head().node());
            other.head().heard().forEach(heard -> holdAgainst(heard, witness, Inventory::disk));
            // A disk that awaits testimony has grown since it was started, and has made no statement.
            other.head()
                    .stated()
                    .forEach(stated -> holdAgainst(
                            stated,
                            witness,
                            own -> Objects.requireNonNullElse(own.facts().unverified(), own.disk())));
        }
        goingOn.stream().forEach(id -> {
            DiskWatermark disk = headOf(id).disk();
            if (disk.boot() == 0) {
                unfit.put(id, "is old: its machine was put back to an earlier state");
            } else if (export != null && id <= export.nodes().size()) {
                holdAgainst(
                        new DiskWatermark(
                                id, disk.boot(), export.nodes().get(id - 1).position()),
                        "the export",
                        Inventory::disk);
            }
        });
    }

    private void holdAgainst(DiskWatermark seen, String witness, Function<Inventory, DiskWatermark> endOf) {
        if (!goesOn(seen.node())) {
            return;
        }
        DiskWatermark end = endOf.apply(headOf(seen.node()));
        if (seen.boot() > end.boot() || (seen.boot() == end.boot() && seen.position() > end.position())) {
            unfit.putIfAbsent(seen.node(), "is old: " + witness + " shows that it had come further");
        } else if (seen.boot() == end.boot()) {
            furthestSeen.merge(seen.node(), seen.position(), Math::max);
        }
    }

    private Inventory headOf(int id) {
        return Objects.requireNonNull(given.get(id)).head();
    }

    private String labelOf(int id) {
        return Objects.requireNonNull(given.get(id)).label();
    }

    private String describe(int id) {
        return names.containsKey(id) ? "node '" + names.get(id) + "' (id " + id + ")" : "the node with id " + id;
    }
}
