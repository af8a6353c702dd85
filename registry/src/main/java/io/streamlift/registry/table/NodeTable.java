package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Quorums;
import io.streamlift.protocol.cluster.ViewHistory;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.PeerCut;
import io.streamlift.registry.placement.Placement;
import io.streamlift.registry.placement.Site;
import io.streamlift.registry.placement.SlotTables;
import io.streamlift.registry.replay.OldRule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Every node there has ever been, the slot table, and the view and placement that follow from them. */
public final class NodeTable {
    /** A burst fills a small disk for as long as it takes to spill. */
    private static final long FULL_GRACE_MILLIS = 3_000;

    /** A node that is only slow to start keeps its idle streams. But until they have excluded one, its peers stay unproven. */
    private static final long EXCLUSION_GRACE_MILLIS = 30_000;

    private final Meta meta;
    private final Globals globals;
    private final List<NodeEntry> entries = new ArrayList<>();
    private final Map<UUID, NodeEntry> byToken = new HashMap<>();
    private final Map<String, NodeEntry> byName = new HashMap<>();
    private final BitSet dirty = new BitSet();
    private List<NodeList> slots = SlotTables.EMPTY;
    private ViewHistory views;
    private @Nullable Placement placement;
    private @Nullable Placement ring;

    /** The cluster version by whose rules the placement was built. */
    private int placementVersion;

    NodeTable(Meta meta, Globals globals) {
        this.meta = meta;
        this.globals = globals;
        meta.load(Meta.Kind.NODE, in -> index(NodeEntry.read(in)));
        meta.load(Meta.Kind.SLOTS, in -> slots = List.copyOf(in.list(NodeList::read)));
        placement = placement();
        views = new ViewHistory(currentView());
    }

    public List<NodeEntry> all() {
        return Collections.unmodifiableList(entries);
    }

    public boolean exists(int id) {
        return id >= 1 && id <= entries.size();
    }

    public NodeEntry get(int id) {
        return entries.get(id - 1);
    }

    /** The entry, which will be stored when the command ends. */
    public NodeEntry edit(int id) {
        dirty.set(id);
        return get(id);
    }

    public @Nullable NodeEntry withToken(UUID token) {
        return byToken.get(token);
    }

    /** The latest id with this name, which may be retired. */
    public @Nullable NodeEntry named(String name) {
        return byName.get(name);
    }

    public boolean isUp(int id) {
        return get(id).isUp();
    }

    /** Whether the node is in touch with that quorum, and not in a crash loop. */
    public boolean isUsableIn(NodeList quorum, int id) {
        return isInTouchWith(quorum, id) && !get(id).restarts.isLoop();
    }

    /** The nodes that it cannot reach, though the registry hears from them. */
    public NodeList cutFrom(int id) {
        if (replays(OldRule.CUT_LINKS_UNNOTICED)) {
            return NodeList.EMPTY;
        }
        return get(id).health
                .unreachable()
                .filter(peer -> exists(peer) && isUsable(peer) && get(peer).mayBeRunning(globals.nowMillis));
    }

    /** Whether the node is up, and not cut off from the cluster or from a majority of that quorum. */
    public boolean isInTouchWith(NodeList quorum, int id) {
        NodeEntry node = get(id);
        // A sole owner needs no peer to serve, and only one to be drained.
        if (!replays(OldRule.CUT_LINKS_UNNOTICED) && quorum.size() == 1 && quorum.contains(id)) {
            return node.isUp();
        }
        return node.isConnected()
                && (node.health.cut() == PeerCut.NONE
                        || !quorum.majority(peer -> get(peer).isConnected()
                                && node.health.unreachable().contains(peer)));
    }

    /** See {@link Globals#replays}. */
    public boolean replays(OldRule rule) {
        return globals.replays(rule);
    }

    public boolean hasFifthVersion() {
        return globals.hasFifthVersion();
    }

    /**
     * Whether the operator's vouch lets the node's streams go on without the peers that it has yet to hear from. It does not while an
     * exclusion makes a stream need all members that have stayed, since one of those may be the only one with an event.
     */
    public boolean mayExclude(int id) {
        NodeEntry node = get(id);
        return !globals.replays(OldRule.NO_EXCLUSIONS)
                && node.isUp()
                && node.disk.vouchedBoot == node.boot
                && !node.health.witnesses().contains(id);
    }

    public boolean isDueForExclusion(int id) {
        NodeEntry node = get(id);
        return !node.isUp()
                && !node.isRetired()
                && globals.nowMillis - node.downMillis >= Math.min(EXCLUSION_GRACE_MILLIS, globals.graceMillis);
    }

    public boolean isProvenOrVouchedFor(int id) {
        return get(id).health.isProven() || (mayExclude(id) && get(id).health.audited());
    }

    /** Whether its disk has room for appends, for every rule that gives it a stream or a duty. */
    public boolean takesAppends(int id) {
        return globals.replays(OldRule.FULL_DISKS_UNNOTICED) || get(id).health.takesAppends();
    }

    /** Whether a move would stop a stream from taking appends, or adds nodes that are too full for it to take any. */
    public boolean wouldFreeze(NodeList quorum, NodeList next) {
        boolean isFrozen = !quorum.majority(this::takesAppends);
        return !next.majority(id -> takesAppends(id) || (isFrozen && quorum.contains(id)));
    }

    /** Whether the node is up, and can be used in any quorum. */
    public boolean isUsable(int id) {
        return isUp(id)
                && get(id).health.cut() == PeerCut.NONE
                && !get(id).restarts.isLoop();
    }

    /** Whether the quorum is one node, which {@link NodeEntry#awaitsTestimony}. */
    public boolean awaitsTestimony(NodeList quorum) {
        return quorum.size() == 1 && get(quorum.get(0)).awaitsTestimony();
    }

    public boolean isLost(NodeList quorum) {
        return Quorums.isLost(quorum, id -> get(id).isRetired());
    }

    /** Whether the quorum is lost or {@link #needsRetiredDisk}. */
    public boolean needsRecovery(NodeList quorum) {
        return needsRecoveryWithout(quorum, NodeList.NOBODY);
    }

    /** Whether a majority remains, but one of it crashed and needed the word of a node that has since been retired. */
    public boolean needsRetiredDisk(NodeList quorum) {
        return needsRecovery(quorum) && !isLost(quorum);
    }

    /** Whether retiring that node would make the quorum lost. */
    public boolean wouldBeLostWith(NodeList quorum, int node) {
        return !isLost(quorum) && Quorums.isLost(quorum, id -> id == node || get(id).isRetired());
    }

    public boolean needsRecoveryWithout(NodeList quorum, int node) {
        return Quorums.needsRecovery(quorum, id -> id == node || get(id).isRetired(), id -> get(id).unvouched);
    }

    /** Whether the node is retired, or has been down or isolated for longer than the grace period and is not in maintenance. */
    public boolean isOverdue(int id) {
        return isOverdueIn(NodeList.EMPTY, id);
    }

    /** The same, or has for so long been cut off from a majority of that quorum or in a crash loop beside other members, or is too full to keep up with it. */
    public boolean isOverdueIn(NodeList quorum, int id) {
        return isPastGraceIn(quorum, id) && !isExcusedIn(quorum, id);
    }

    /** Repair needs every member that stays. So maintenance does not excuse an absence from a quorum that has lost another member. */
    private boolean isExcusedIn(NodeList quorum, int id) {
        return get(id).isInMaintenance()
                && quorum.all(member -> get(member).isInMaintenance() || !isPastGraceIn(quorum, member));
    }

    private boolean isPastGraceIn(NodeList quorum, int id) {
        NodeEntry node = get(id);
        long troubledMillis = globals.nowMillis - node.downMillis;
        return node.isRetired()
                || (quorum.size() > 1 && quorum.contains(id) && node.restarts.isLoop())
                || (troubledMillis >= globals.graceMillis && !isInTouchWith(quorum, id))
                || (troubledMillis >= fullGraceMillis() && isFullAndBehindIn(quorum, id));
    }

    /** The grace period is for a node that will come back by itself, and a full disk seldom does. */
    private long fullGraceMillis() {
        return replays(OldRule.FULL_DISKS_UNNOTICED)
                ? globals.graceMillis
                : Math.min(FULL_GRACE_MILLIS, globals.graceMillis);
    }

    /** Such a member still votes and gives its streams away, but cannot stand in for one that dies. */
    private boolean isFullAndBehindIn(NodeList quorum, int id) {
        return get(id).health.full()
                && quorum.count(peer -> isUp(peer) && get(peer).health.lagging().contains(id)) > 0;
    }

    /** How many nodes could hold streams, once they are up. */
    public long countLasting() {
        return entries.stream()
                .filter(node -> !node.isRetired() && !node.draining)
                .count();
    }

    public NodeEntry add(UUID token, String name) {
        int id = entries.size() + 1;
        NodeEntry predecessor = named(name);
        NodeInfo info = new NodeInfo(id, name, "", "", "", NodeInfo.State.DOWN);
        index(new NodeEntry(token, predecessor == null ? id : predecessor.seat, info));
        viewChanged();
        ring = null;
        edit(id).joinedViewVersion = globals.replays(OldRule.NODE_HISTORY_UNKEPT) ? 0 : globals.viewVersion;
        return get(id);
    }

    public void setInfo(NodeInfo info) {
        if (!info.equals(get(info.id()).info)) {
            if (info.state() == NodeInfo.State.RETIRED
                    || !info.zone().equals(get(info.id()).info.zone())) {
                ring = null;
            }
            edit(info.id()).info = info;
            viewChanged();
        }
    }

    public void setState(int id, NodeInfo.State state) {
        NodeInfo info = get(id).info;
        setInfo(new NodeInfo(id, info.name(), info.zone(), info.address(), info.http(), state));
    }

    public void setUnvouched(int id, NodeList peers) {
        edit(id).unvouched = peers;
        viewChanged();
        edit(id).lossViewVersion = globals.viewVersion;
    }

    public void setDraining(int id, boolean draining) {
        edit(id).draining = draining;
        placement = null;
    }

    public void setMaintenanceUntil(int id, long untilMillis) {
        edit(id).maintenanceUntilMillis = untilMillis;
        placement = null;
    }

    public void setRestarts(int id, Restarts restarts) {
        if (restarts.isLoop() != get(id).restarts.isLoop()) {
            placement = null;
        }
        edit(id).restarts = restarts;
    }

    public void strikeFromLagging(int leader, int peer) {
        NodeEntry node = edit(leader);
        node.health = node.health.withLagging(node.health.lagging().filter(id -> id != peer));
    }

    public void setHealth(int id, NodeHealth health) {
        NodeEntry node = edit(id);
        boolean wasLastResort = node.isLastResort();
        boolean wasFilled = node.health.nearlyFull();
        PeerCut cutBefore = node.health.cut();
        boolean tookAppends = takesAppends(id);
        boolean hasFilled = health.full() && !node.health.full() && !globals.replays(OldRule.NODE_HISTORY_UNKEPT);
        if (node.health.fitness() == Fitness.SLOW
                && health.fitness() != Fitness.SLOW
                && !globals.replays(OldRule.RELIEF_UNRECORDED)) {
            node.relievedMillis = globals.nowMillis;
        }
        // Until a node has been through its replicas, only its last process knows who lags behind it.
        node.health = health.audited() || replays(OldRule.LAG_ENDS_WITH_ITS_LEADER)
                ? health
                : health.withLagging(health.lagging().union(node.health.lagging()));
        if (cutBefore == PeerCut.NONE && (health.cut() != PeerCut.NONE || hasFilled)) {
            node.downMillis = globals.nowMillis;
        }
        if (cutBefore != health.cut()
                || tookAppends != takesAppends(id)
                || wasLastResort != node.isLastResort()
                || wasFilled != health.nearlyFull()) {
            placement = null;
        }
    }

    public void setDiskUse(int id, long usedBytes, long freeBytes) {
        NodeEntry node = edit(id);
        boolean wasFull = node.isNearlyFull();
        boolean wasLastResort = node.isLastResort();
        node.usedBytes = usedBytes;
        node.freeBytes = freeBytes;
        if (wasFull != node.isNearlyFull() || wasLastResort != node.isLastResort()) {
            placement = null;
        }
    }

    public NodeList slot(int slot) {
        return slots.get(slot);
    }

    public List<NodeList> slots() {
        return slots;
    }

    /** Returns whether the table differs from the one before. */
    public boolean setSlots(List<NodeList> table) {
        if (table.equals(slots)) {
            return false;
        }
        slots = table;
        meta.put(Meta.key(Meta.Kind.SLOTS, 0), out -> out.list(table, NodeList::write));
        viewChanged();
        return true;
    }

    public ClusterView view() {
        return views().view();
    }

    /**
     * Every command leaves it up to date, so queries only read. A view is given out only from here, and at the same points of the
     * log on every member. So any member knows the difference between two that were given out.
     */
    public ViewHistory views() {
        if (views.view().version() != globals.viewVersion) {
            views = views.with(currentView());
        }
        return views;
    }

    private ClusterView currentView() {
        return new ClusterView(
                globals.cluster,
                globals.viewVersion,
                entries.stream().map(node -> node.info).toList(),
                slots,
                entries.stream()
                        .filter(node -> !node.unvouched.isEmpty())
                        .collect(Collectors.toMap(
                                NodeEntry::id, node -> node.unvouched, (one, _) -> one, TreeMap::new)));
    }

    /** Places streams on the nodes that can take them now. Every command leaves it built, so queries only read. */
    public Placement placement() {
        if (placement == null || placementVersion != globals.clusterVersion) {
            placementVersion = globals.clusterVersion;
            placement = placement(this::takesStreams);
        }
        return placement;
    }

    /** Gives only the order of the nodes, and so outlasts their ups and downs. Queries may race to build it, since it is immutable. */
    public Placement ring() {
        if (ring == null) {
            ring = placement(_ -> true);
        }
        return ring;
    }

    /** A placement over the nodes that are not retired, of which those that pass the test accept replicas. */
    public Placement placement(Predicate<NodeEntry> accepts) {
        // Disks that other files have filled are avoided too. If all are so, that would only hide which nodes are slow.
        boolean someHaveRoom = entries.stream().anyMatch(node -> !node.isRetired() && !node.health.nearlyFull());
        Predicate<NodeEntry> isAvoided = node -> node.isLastResort() || (someHaveRoom && node.health.nearlyFull());
        return new Placement(entries.stream()
                .filter(node -> !node.isRetired())
                .map(node -> new Site(node.id(), node.seat, node.info.zone(), accepts.test(node), isAvoided.test(node)))
                .toList());
    }

    void save() {
        dirty.stream().forEach(id -> meta.put(Meta.key(Meta.Kind.NODE, id), get(id)::write));
        dirty.clear();
        placement = placement();
        views = views();
    }

    private boolean takesStreams(NodeEntry node) {
        return node.isConnected() && takesStreamsWhileUp(node);
    }

    public boolean takesStreamsWhileUp(NodeEntry node) {
        return !node.draining && !node.isNearlyFull() && takesAppends(node.id()) && !node.restarts.isLoop();
    }

    private void index(NodeEntry node) {
        entries.add(node);
        byToken.put(node.token, node);
        byName.put(node.name(), node);
    }

    private void viewChanged() {
        globals.viewVersion++;
        placement = null;
    }
}
