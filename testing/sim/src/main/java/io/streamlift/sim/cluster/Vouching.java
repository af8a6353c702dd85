package io.streamlift.sim.cluster;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.protocol.registry.WitnessSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** The operator's {@code cluster vouch}, and what the simulator knows of when it is needed and when it is true. */
public final class Vouching {
    private final SimulatedCluster cluster;

    /** The last two panels that each id was told of. */
    private final Map<Integer, List<WitnessSet>> panels = new HashMap<>();

    private final Set<Integer> unverified = new TreeSet<>();
    private final Set<Integer> lostWitnessFiles = new HashSet<>();

    /** The ids that were unverified when the operator vouched though a disk had been restored. */
    private final Set<Integer> vouchedFalsely = new HashSet<>();

    /** The ids that were on a restored disk when the operator vouched. */
    private final Set<Integer> restoredAtAVouch = new HashSet<>();

    Vouching(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Whether no node has been put back to an old disk that could still count. */
    public boolean wouldBeTrue() {
        return cluster.excuses().isNoDiskRestored();
    }

    /** Gives the word, true or not. */
    public RegistryReply vouch() {
        return begin().get();
    }

    /** Gives the word, and returns what delivers it to the registry, which the network may put off. */
    public Supplier<RegistryReply> begin() {
        cluster.count(wouldBeTrue() ? "vouches" : "false_vouches");
        if (!wouldBeTrue()) {
            vouchedFalsely.addAll(unverified);
            cluster.nodes().stream()
                    .map(SimNode::id)
                    .filter(cluster.excuses()::isRestored)
                    .forEach(restoredAtAVouch::add);
        }
        AdminRequest.VouchForNodes vouch = new AdminRequest.VouchForNodes();
        var ticketed = (RegistryReply.Ticketed) cluster.registry().ask(new AdminRequest.Ordered(Ticket.NONE, vouch));
        int rebuilds = cluster.registry().rebuilds();
        return () -> cluster.registry().rebuilds() == rebuilds
                ? cluster.registry().administer(new AdminRequest.Ordered(ticketed.ticket(), vouch))
                : new RegistryReply.Unavailable("that registry is lost");
    }

    /** Vouches only for a node that cannot do without a witness whose disk has really been harmed. Any other must come back by itself. */
    void vouchIfTestimonyIsLost() {
        ClusterView view = cluster.registry().view();
        IntPredicate retired = id -> cluster.excuses().isHarmed(id) && view.isRetired(id);
        IntPredicate lost = retired.or(lostWitnessFiles::contains);
        if (unverified.stream()
                .filter(id -> !view.isRetired(id))
                .flatMap(id -> panels.getOrDefault(id, List.of()).stream())
                .anyMatch(panel -> panel.members().count(lost) >= panel.needed()
                        || (panel.members().count(retired) > 0
                                && panel.members().count(lost.or(cluster.excuses()::hasRestarted))
                                        >= panel.needed()))) {
            cluster.count("vouches_for_lost_testimony");
            var _ = vouch();
        }
    }

    /** The last witnesses that the node was told of. */
    public NodeList witnessesOf(SimNode node) {
        return panels.getOrDefault(node.id(), List.of(WitnessSet.NONE))
                .getLast()
                .members();
    }

    boolean runsOnAFalseVouch(int node) {
        return restoredAtAVouch.contains(node) && cluster.excuses().isRestored(node);
    }

    /** A rebuilt registry has given the node that panel, of which the node is never told. */
    void rebuilt(int node, NodeList holders) {
        panels.put(node, List.of(new WitnessSet(1, holders)));
    }

    void witnessFileLost(int node) {
        lostWitnessFiles.add(node);
    }

    void booted(RegistryReply.Booted booted) {
        unverified.add(booted.node());
        told(booted.node(), booted.disk(), booted.panel());
    }

    void answered(int node, RegistryReply.Pulse pulse) {
        told(node, pulse.disk(), pulse.panel());
    }

    private void told(int node, DiskStanding disk, WitnessSet panel) {
        if (disk == DiskStanding.AWAITS_WITNESSES) {
            cluster.count("unverified_boots");
            return;
        }
        if (unverified.remove(node)) {
            IntPredicate harmed = id -> lostWitnessFiles.contains(id)
                    || cluster.excuses().isHarmed(id)
                    || cluster.excuses().isRestored(id);
            cluster.excuses()
                    .admitted(
                            node,
                            vouchedFalsely.remove(node) && disk.isVouchedFor(),
                            panels.getOrDefault(node, List.of()).stream()
                                    .anyMatch(each -> each.members().count(harmed) >= each.needed()));
        }
        WitnessSet last = panels.getOrDefault(node, List.of(panel)).getLast();
        if (!panels.containsKey(node) || !last.equals(panel)) {
            panels.put(node, List.of(last, panel));
        }
    }
}
