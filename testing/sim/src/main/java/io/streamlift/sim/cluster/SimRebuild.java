package io.streamlift.sim.cluster;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.node.recovery.InventoryReader;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.rebuild.Inventory;
import io.streamlift.protocol.rebuild.NodeFacts;
import io.streamlift.protocol.rebuild.RegistryExport;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.rebuild.Listing;
import io.streamlift.registry.rebuild.RebuildPlan;
import io.streamlift.sim.world.Violation;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The operator's {@code registry export}, {@code node inventory} and {@code registry rebuild}, with the real reader, merge and commands.
 * It requires that no sound directory is refused, and that each is refused which another shows to be old. A node with no inventory counts as a lost disk.
 */
public final class SimRebuild {
    /** What {@code registry export} has written. */
    public record Export(Listing<RegistryExport, RegistryExport.Entry> listing) {}

    private final SimulatedCluster cluster;
    private final SimRegistry registry;

    public SimRebuild(SimulatedCluster cluster) {
        this.cluster = cluster;
        registry = cluster.registry();
    }

    public Export export() {
        ClusterStatus status = registry.status();
        var head = new RegistryExport(
                status.cluster(),
                ((RegistryReply.Lineage) registry.ask(new AdminRequest.GetLineage())).formerClusters(),
                0,
                status.nodes().stream()
                        .map(node -> new RegistryExport.Node(
                                NodeFacts.Member.of(node.info()),
                                registry.witnessedPositionOf(node.info().id())))
                        .toList(),
                status.defaultFactor(),
                status.graceMillis(),
                ((RegistryReply.Feed) registry.ask(new AdminRequest.GetFeed())).setting(),
                ((RegistryReply.RetentionDefaults) registry.ask(new AdminRequest.ListRetentionDefaults())).defaults(),
                ((RegistryReply.FactorDefaults) registry.ask(new AdminRequest.ListFactorDefaults())).defaults(),
                List.of(),
                List.of());
        return new Export(new Listing<>(
                "the export",
                head,
                registry.listAll().stream().map(this::exported).toList()));
    }

    /** What a rebuild would do now. No node may be running. */
    public RebuildPlan plan(@Nullable Export export, Set<Integer> without) {
        return new RebuildPlan(List.copyOf(inventories().values()), export == null ? null : export.listing, without);
    }

    /**
     * Loses the registry, rebuilds it, and restarts the clients. No node may be running, and none is started. It leaves out the nodes
     * that are refused, and those whose disks are old with nothing left to show it. Returns null, and changes nothing, if that leaves none.
     */
    public @Nullable RebuildPlan run(@Nullable Export export) {
        Map<SimNode, Listing<Inventory, Inventory.Entry>> inventories = inventories();
        if (inventories.values().stream()
                .allMatch(each -> cluster.excuses().isHarmed(each.head().node()))) {
            return null;
        }
        Set<Integer> without = new TreeSet<>(plan(export, Set.of()).obstacles().keySet());
        without.forEach(id -> requireCause(id, inventories));
        inventories.forEach((machine, inventory) -> {
            if (!without.contains(inventory.head().node()) && isOldUnnoticed(machine, inventory.head())) {
                without.add(inventory.head().node());
            }
        });
        if (!without.isEmpty()) {
            // That export is fresh, so it may name a node that no inventory knows of.
            Set<Integer> more = plan(withWhatOnlyTheyKnew(export, inventories, without), without)
                    .obstacles()
                    .keySet();
            more.forEach(id -> requireCause(id, inventories));
            without.addAll(more);
        }
        RebuildPlan plan =
                plan(without.isEmpty() ? export : withWhatOnlyTheyKnew(export, inventories, without), without);
        registry.rebuild(plan);
        cluster.timeFaults().reportsLost();
        cluster.count(without.isEmpty() ? "rebuilds" : "rebuilds_without_a_node");
        // The checks know of no subscriber that must be reset.
        registry.administer(new AdminRequest.UnmarkRestored());
        for (SimNode machine : cluster.nodes()) {
            if (machine.id() > registry.view().nodes().size()) {
                machine.forgetId();
            } else if (!inventories.containsKey(machine) && registry.view().isRetired(machine.id())) {
                machine.wipeDisk();
            }
        }
        cluster.clients().forEach(SimClient::restart);
        cluster.feed().ifPresent(SimFeed::restartProcesses);
        return plan;
    }

    private RegistryExport.Entry exported(StreamEntry entry) {
        var facts = (RegistryReply.BackupFacts) registry.ask(new AdminRequest.GetBackupFacts(List.of(entry.stream())));
        return new RegistryExport.Entry(
                entry.stream(), entry.record(), facts.factors().getFirst(), null);
    }

    private Map<SimNode, Listing<Inventory, Inventory.Entry>> inventories() {
        Map<SimNode, Listing<Inventory, Inventory.Entry>> all = new LinkedHashMap<>();
        for (SimNode machine : cluster.nodes()) {
            check(!machine.isRunning(), "an inventory is of a stopped node");
            try (SetAsideDirectory files = SetAsideDirectory.open(
                    machine.disk().files(), machine.hardware.engine().geometry())) {
                if (files.identity() != null) {
                    InventoryReader reader = new InventoryReader(files, List.of());
                    List<Inventory.Entry> entries = new ArrayList<>();
                    reader.forEach(entries::add);
                    all.put(machine, new Listing<>(machine.name(), reader.head(), entries));
                }
            } catch (DamagedException unreadable) {
                cluster.count("directories_without_an_inventory");
            }
        }
        return all;
    }

    /** An id that has no directory though none was lost is one whose node never heard that it had joined. */
    private void requireCause(int id, Map<SimNode, Listing<Inventory, Inventory.Entry>> inventories) {
        if (cluster.excuses().isHarmed(id)) {
            cluster.count("directories_refused");
        } else if (inventories.values().stream().anyMatch(each -> each.head().node() == id)) {
            throw new Violation("progress", "the rebuild has refused the sound directory of node " + id);
        } else if (cluster.allStreams().stream()
                .anyMatch(stream -> stream.record().quorum().contains(id)
                        && stream.history().knownEnd() > 0
                        && stream.record().factor() == 1)) {
            throw new Violation("progress", "the rebuild has found no directory of node " + id);
        } else {
            cluster.excuses().diskLost(id);
        }
    }

    /** Whether only the lost registry knew that the disk is old. The operator knows it too, having put it there. */
    private boolean isOldUnnoticed(SimNode machine, Inventory inventory) {
        DiskWatermark own = inventory.disk();
        if (!cluster.excuses().isHarmed(own.node()) || registry.view().isRetired(own.node())) {
            return registry.view().isRetired(own.node());
        }
        for (SimNode other : cluster.nodes()) {
            if (!other.isHarmed()
                    && other.disk()
                            .autopsy()
                            .seen()
                            .anyMatch(seen -> seen.node() == own.node()
                                    && seen.boot() == own.boot()
                                    && seen.position() > own.position())) {
                throw new Violation(
                        "P5", "the rebuild has taken the disk of " + machine + ", which " + other + " knows to be old");
            }
        }
        return own.position() < registry.witnessedPositionOf(own.node());
    }

    /**
     * A rebuild without a node promises nothing of streams and deletions that only that node knew of. So that all promises can still be
     * checked, the export gains just those records.
     */
    private Export withWhatOnlyTheyKnew(
            @Nullable Export export,
            Map<SimNode, Listing<Inventory, Inventory.Entry>> inventories,
            Set<Integer> without) {
        Map<StreamName, RegistryExport.Entry> entries = new TreeMap<>();
        if (export != null) {
            export.listing.entries().forEach(entry -> entries.put(entry.stream(), entry));
        }
        Set<List<Object>> known = new HashSet<>();
        inventories.values().stream()
                .filter(each -> !without.contains(each.head().node()))
                .forEach(each -> each.entries().forEach(entry -> known.add(keyOf(entry.stream(), entry.record()))));
        Listing<RegistryExport, RegistryExport.Entry> fresh = export().listing;
        fresh.entries().forEach(entry -> {
            if (!known.contains(keyOf(entry.stream(), entry.record()))) {
                entries.put(entry.stream(), entry);
            }
        });
        return new Export(new Listing<>(fresh.label(), fresh.head(), List.copyOf(entries.values())));
    }

    private static List<Object> keyOf(StreamName stream, StreamRecord record) {
        return List.of(stream, record.exists(), record.retention(), record.recovery());
    }
}
