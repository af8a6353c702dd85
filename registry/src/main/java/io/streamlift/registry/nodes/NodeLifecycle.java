package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.placement.DiskWeights;
import io.streamlift.registry.placement.HotSlotHistory;
import io.streamlift.registry.placement.HotSlots;
import io.streamlift.registry.placement.Placement;
import io.streamlift.registry.placement.SlotTables;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Restarts;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.work.Waves;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Nodes coming and going, and what that does to the slot table. */
public final class NodeLifecycle {
    /** Ten missed heartbeats: long enough for a node to find a new registry leader. */
    private static final long DOWN_AFTER_MILLIS = 5_000;

    /** A deal takes 10 ms, so beyond this many nodes those that join together share one. */
    private static final int DEALT_AT_ONCE = 32;

    private final Tables tables;
    private final NodeTable nodes;
    private final Waves waves;

    public NodeLifecycle(Tables tables, Waves waves) {
        this.tables = tables;
        this.waves = waves;
        nodes = tables.nodes;
    }

    public void tick() {
        long now = tables.globals.nowMillis;
        if (tables.globals.replays(OldRule.SLOTS_DEALT_AT_ONCE) || !isFilling(now)) {
            dealOwedSlots();
        }
        for (NodeEntry node : nodes.all()) {
            if (node.isUp() && now - node.heardMillis >= DOWN_AFTER_MILLIS) {
                markDown(node.id());
            }
            if (node.isInMaintenance() && now >= node.maintenanceUntilMillis) {
                nodes.setMaintenanceUntil(node.id(), 0);
            }
        }
    }

    /** Strikes a node from the last reports of the leaders that it missed. One that has been heard since may have led more events. */
    public RegistryReply caughtUp(NodeRequest.CaughtUp report) {
        report.missed().leaders().stream()
                .filter(id -> nodes.exists(id)
                        && !nodes.isUp(id)
                        && nodes.get(id).heardMillis < report.missed().asOfMillis())
                .forEach(id -> nodes.strikeFromLagging(id, report.node()));
        return new RegistryReply.Done("noted");
    }

    /** A deal changes most of the table, which every node must then be sent. So it waits for a pause in the joins, of a millisecond a node. */
    private boolean isFilling(long nowMillis) {
        List<NodeEntry> all = nodes.all();
        return all.size() > DEALT_AT_ONCE && nowMillis - all.getLast().bootedMillis < all.size();
    }

    void markDown(int id) {
        if (nodes.isUp(id)) {
            nodes.edit(id).downMillis = tables.globals.nowMillis;
            nodes.setState(id, NodeInfo.State.DOWN);
        }
    }

    /** To be called before the node is given its next boot. */
    void restarting(NodeEntry node) {
        if (!nodes.replays(OldRule.CRASH_LOOPS_UNNOTICED)
                && node.boot > 0
                && !node.farewell
                && !Restarts.isSteady(node, tables.globals)) {
            nodes.setRestarts(node.id(), node.restarts.plus(node.bootedMillis, tables.globals));
        }
    }

    void heardFrom(int id) {
        nodes.edit(id).heardMillis = tables.globals.nowMillis;
        if (Restarts.isSteady(nodes.get(id), tables.globals)) {
            nodes.setRestarts(id, Restarts.NONE);
        }
        if (!nodes.isUp(id)) {
            // If all were down, the fault was hardly theirs, and the first back must not start repairing the rest.
            if (nodes.all().stream().noneMatch(NodeEntry::isUp)) {
                nodes.all().forEach(node -> nodes.edit(node.id()).downMillis = tables.globals.nowMillis);
            }
            nodes.setState(id, NodeInfo.State.UP);
            UnfencedQuorum.mayHaveServedUntilNow(
                    tables,
                    owner -> owner.isWitnessedBy(id) && nodes.get(id).knownViewVersion < owner.retiredViewVersion);
        }
    }

    /** Seats a new id. Once streams exist no home changes, since clients would then miss every stream of that slot. */
    void joined(int id, @Nullable NodeEntry predecessor) {
        if (waves.isDraining(nodes.get(id).name())) {
            // An operator drains a machine, whatever becomes of its disk meanwhile.
            nodes.setDraining(id, true);
        }
        UnfencedQuorum.mayHaveServedUntilNow(
                tables, old -> old.info.address().equals(nodes.get(id).info.address()));
        List<NodeList> slots = nodes.slots();
        if (predecessor != null && !predecessor.isRetired()) {
            markRetired(predecessor.id());
            slots = SlotTables.succeed(slots, predecessor.id(), id);
        }
        // The placement takes a millisecond among thousands of nodes.
        setSlots(SlotTables.isFilled(slots) ? slots : SlotTables.fill(slots, lasting()));
        tables.globals.slotsOwed = tables.census.total() == 0;
        if (nodes.all().size() <= DEALT_AT_ONCE) {
            dealOwedSlots();
        }
    }

    /** Must come before the first stream is created. */
    public void dealOwedSlots() {
        if (tables.globals.slotsOwed) {
            tables.globals.slotsOwed = false;
            setSlots(SlotTables.spread(nodes.slots(), lasting()));
        }
    }

    public void retire(int id) {
        markRetired(id);
        setSlots(slotsWithout(id));
    }

    public void setDraining(int id, boolean draining) {
        nodes.setDraining(id, draining);
        setSlots(draining ? slotsWithout(id) : SlotTables.fill(nodes.slots(), lasting()));
    }

    private List<NodeList> slotsWithout(int id) {
        return nodes.replays(OldRule.SLOTS_LEFT_TO_REPLICAS)
                ? SlotTables.without(nodes.slots(), id, lasting())
                : SlotTables.handOver(nodes.slots(), id, nodes.get(id).info.zone(), lasting());
    }

    public void spreadSlots() {
        HotSlots heat = HotSlots.of(nodes.all().stream()
                .filter(NodeEntry::isUp)
                .map(node -> node.traffic)
                .toList());
        // A node that is only restarting keeps its share, or the rebalance would empty it.
        Placement among = nodes.replays(OldRule.WAVES_GO_BY_WHO_IS_UP)
                ? nodes.placement()
                : nodes.placement(node -> nodes.takesStreamsWhileUp(node) && !nodes.isOverdue(node.id()));
        setSlots(SlotTables.spread(nodes.slots(), among, heat, bulk(among)));
    }

    private DiskWeights bulk(Placement among) {
        long[] replicas = new long[nodes.all().size() + 1];
        tables.census.forEach((shape, count) -> shape.quorum().stream().forEach(id -> replicas[id] += count));
        return DiskWeights.of(
                among.accepting().stream()
                        .mapToObj(id -> new DiskWeights.Disk(
                                id, replicas[id], nodes.get(id).usedBytes, nodes.get(id).freeBytes))
                        .toList(),
                Arrays.stream(replicas).sum(),
                HotSlotHistory.sum(nodes.all().stream().map(node -> node.growth).toList()));
    }

    private void markRetired(int id) {
        nodes.setMaintenanceUntil(id, 0);
        nodes.edit(id).downMillis = tables.globals.nowMillis;
        nodes.setState(id, NodeInfo.State.RETIRED);
        nodes.edit(id).lossViewVersion = tables.globals.viewVersion;
        nodes.edit(id).retiredViewVersion =
                tables.globals.replays(OldRule.NODE_HISTORY_UNKEPT) ? 0 : tables.globals.viewVersion;
        if (!nodes.replays(OldRule.RETIRED_NODES_FORGOTTEN)) {
            nodes.edit(id).disk.witnessesKeepEvents = true;
            nodes.edit(id).disk.unprovenPeers = SoleCopies.peersThatNeed(nodes, id);
        }
        if (!nodes.replays(OldRule.RETIRED_NODES_FORGOTTEN) && !nodes.get(id).isPanelClosed()) {
            nodes.edit(id).testified = NodeList.EMPTY;
        }
        tables.drops.removeAll(id);
        waves.retired(id);
    }

    /** The slot table outlasts an outage, so being down costs a node no place in it. */
    private Placement lasting() {
        return nodes.placement(node -> !node.draining);
    }

    private void setSlots(List<NodeList> slots) {
        if (nodes.setSlots(slots)) {
            waves.slotsChanged();
        }
    }
}
