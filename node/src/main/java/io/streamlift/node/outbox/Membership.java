package io.streamlift.node.outbox;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.cluster.ViewHistory;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WitnessSet;
import java.util.Optional;
import java.util.stream.Collectors;

/** Who this node is, and what one shard currently knows of the cluster and of its own disk's standing. */
public final class Membership {
    private final int self;
    private final int boot;
    private final NodeList excused;
    private final WitnessSet firstPanel;
    private final int vouchedSinceBoot;
    private volatile ClusterView view;
    private ViewHistory views;
    private NodeList toCompare;
    private DiskStanding disk;
    private int clusterVersion;
    private volatile FeedSetting feed;
    private volatile NodeList excluded = NodeList.EMPTY;

    public Membership(RegistryReply.Booted booted) {
        this.self = booted.node();
        this.boot = booted.boot();
        this.excused = booted.shunned();
        this.firstPanel = booted.panel();
        this.vouchedSinceBoot = booted.vouchedSinceBoot();
        this.view = booted.view();
        this.views = new ViewHistory(view);
        this.toCompare = booted.toCompare();
        this.disk = booted.disk();
        this.clusterVersion = booted.clusterVersion();
        this.feed = booted.feed();
    }

    /** Whether every server follows the rules that came after the fourth release. A file must also wait for the identity's flush. */
    public boolean hasFifthVersion() {
        return clusterVersion >= ClusterVersion.FIFTH;
    }

    public int clusterVersion() {
        return clusterVersion;
    }

    public void offerClusterVersion(int version) {
        clusterVersion = Math.max(clusterVersion, version);
    }

    public FeedSetting feed() {
        return feed;
    }

    /** Takes the setting if it is newer, and says whether it was. */
    public boolean offer(FeedSetting other) {
        boolean newer = other.id() > feed.id();
        feed = newer ? other : feed;
        return newer;
    }

    public int self() {
        return self;
    }

    public int boot() {
        return boot;
    }

    WitnessSet firstPanel() {
        return firstPanel;
    }

    public ClusterView view() {
        return view;
    }

    /** The nodes' names, for an operator. */
    public String names(NodeList nodes) {
        return nodes.stream()
                .mapToObj(id ->
                        Optional.ofNullable(view.node(id)).map(NodeInfo::name).orElse("#" + id))
                .collect(Collectors.joining(", "));
    }

    public ViewHistory views() {
        return views;
    }

    /** Takes the history if its view is newer. */
    public void offer(ViewHistory other) {
        if (other.view().version() > view.version()) {
            views = other;
            view = other.view();
        }
    }

    /** Takes the registry's word on this boot's disk, unless a later one has overtaken it. */
    public void offer(DiskStanding other) {
        if (other.compareTo(disk) > 0) {
            disk = other;
        }
    }

    public DiskStanding disk() {
        return disk;
    }

    /** Whether the operator's vouch lets this node's streams exclude the members that they wait for. */
    public boolean mayExclude() {
        return disk.isVouchedFor();
    }

    /** Notes that a stream may go on without those peers because of the vouch. */
    public void noteExcluded(NodeList peers) {
        excluded = mayExclude() ? excluded.union(peers) : excluded;
    }

    /** All that have been noted in this boot. Any thread. */
    public NodeList excluded() {
        return excluded;
    }

    /**
     * P5: whether this disk is the stream's only copy, and may yet turn out to be old. The stream must then not even be led, since a
     * recovery would rank a short log with a new mark above the true one.
     */
    public boolean awaitsTestimony(StreamRecord record) {
        return disk == DiskStanding.AWAITS_WITNESSES
                && record.factor() == 1
                && record.quorum().contains(self);
    }

    /** The peers that the node has yet to compare its replicas with. */
    public NodeList uncompared() {
        return toCompare;
    }

    /** Notes that every replica which differs from this peer's has been marked as doubted. */
    public void compared(int peer) {
        toCompare = toCompare.filter(node -> node != peer);
    }

    /**
     * P5: the members that must take part in a round for this replica's answer to count, since they may know something
     * that its disk forgot. Empty if the replica is proven.
     */
    public NodeList requiredPeers(ReplicaState state) {
        if (view.needsRetiredDisk(state.record())) {
            return state.record().quorum().filter(view::isRetired);
        }
        if ((toCompare.isEmpty() && state.waitsFor().isEmpty()) || state.provenBoot() == boot) {
            return NodeList.EMPTY;
        }
        NodeList others = state.record().nodes().filter(node -> node != self && !view.isRetired(node));
        boolean uncompared = others.count(toCompare::contains) > 0;
        return others.filter(node -> state.waitsFor().contains(node) || (uncompared && !excused.contains(node)));
    }

    /** Whether its witnesses have shown that this disk has all that the node acknowledged alone, since it took that ballot. */
    public boolean hasKeptAllSince(Ballot ballot) {
        return ballot.node() == self && ballot.boot() >= vouchedSinceBoot;
    }

    /** The nodes that a replica waits for, once comparing has shown that it may have forgotten something. */
    public NodeList witnessesOf(StreamRecord record) {
        return record.nodes().filter(node -> node != self && !excused.contains(node));
    }
}
