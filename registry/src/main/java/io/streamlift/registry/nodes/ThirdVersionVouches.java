package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest.Boot;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.DiskEvidence;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.OwedTestimony;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.table.UnverifiedDisk;
import io.streamlift.registry.table.VouchedDisk;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the vouches that were given at the third cluster version, which proved replicas beside their absent members. A peer may return
 * long after the cluster was finalized, so the check outlasts that version. Later vouches need none, since they exclude those members.
 */
final class ThirdVersionVouches {
    /** Bounds a node's row. A peer that has stayed away through more of a node's vouches cannot contradict the first. */
    private static final int MAX_VOUCHES = 64;

    private final Tables tables;
    private final NodeTable nodes;

    ThirdVersionVouches(Tables tables) {
        this.tables = tables;
        nodes = tables.nodes;
    }

    /**
     * Holds what a starting node has heard against every disk that was vouched for. One that it shows to be old stops, as after a witness's
     * testimony. Returns why the start must be refused, or null: streams that the two share may have gone on without events that only the
     * starting disk has, and a log cannot be joined to another history.
     */
    @Nullable
    String takeHeard(NodeEntry node, Boot boot) {
        String refusal = null;
        for (DiskWatermark heard : boot.heard()) {
            NodeEntry peer = nodes.exists(heard.node()) ? nodes.get(heard.node()) : null;
            if (peer == null || peer.isRetired()) {
                continue;
            }
            VouchedDisk vouch = peer.disk.vouchedFor.stream()
                    .filter(each -> each.isContradictedBy(heard))
                    .findFirst()
                    .orElse(null);
            if (vouch == null) {
                continue;
            }
            DiskWatermark vouched = vouch.found();
            boolean admittedSinceExposure =
                    DiskVerification.whyOld(peer) != null && node.bootedMillis >= peer.heardMillis;
            if (DiskVerification.whyOld(peer) == null) {
                var old = new UnverifiedDisk(vouched.boot(), 0, heard.position(), vouched);
                DiskVerification.setOwed(
                        nodes,
                        peer,
                        Stream.concat(peer.disk.owed.stream(), Stream.of(new OwedTestimony(0, NodeList.EMPTY, old))));
            }
            nodes.edit(peer.id()).disk.contradictedBy = peer.disk.contradictedBy.union(NodeList.of(node.id()));
            if (!admittedSinceExposure && mayHaveGoneOnWithout(node, peer, vouch.bootedMillis())) {
                nodes.edit(peer.id()).disk.refusedPeers = peer.disk.refusedPeers.union(NodeList.of(node.id()));
                refusal = "the vouch for node '" + peer.name() + "' was false: its disk ended at position "
                        + vouched.position() + ", and this node saw it reach " + heard.position()
                        + ". Streams that the two share may have gone on without acknowledged events that this directory has."
                        + " Save those with `streamlift backup salvage`, run `streamlift node retire " + peer.name()
                        + " --force`, and start this node again";
            }
        }
        return refusal;
    }

    private boolean mayHaveGoneOnWithout(NodeEntry away, NodeEntry vouched, long sinceMillis) {
        if (away.toDrop > 0) {
            // A stream that has left it no longer shows whom it was shared with, and the node would free its copy.
            return true;
        }
        IntPredicate hasRunSince =
                id -> !vouched.disk.contradictedBy.contains(id) && nodes.get(id).heardMillis >= sinceMillis;
        return tables.census.sum(shape -> shape.lists(away.id())
                        && shape.lists(vouched.id())
                        && shape.quorum().majority(hasRunSince))
                > 0;
    }

    /** Notes a vouch, unless it is one that proves nothing. */
    void note(DiskEvidence disk, long bootedMillis) {
        DiskWatermark found = disk.unproven;
        if (found != null
                && tables.globals.replays(OldRule.NO_EXCLUSIONS)
                && disk.vouchedFor.stream().noneMatch(each -> each.found().equals(found))) {
            disk.vouchedFor = Stream.concat(
                            disk.vouchedFor.stream().skip(disk.vouchedFor.size() < MAX_VOUCHES ? 0 : 1),
                            Stream.of(new VouchedDisk(found, bootedMillis)))
                    .toList();
        }
    }
}
