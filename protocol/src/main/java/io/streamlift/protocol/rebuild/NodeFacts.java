package io.streamlift.protocol.rebuild;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps in its identity only so that a lost registry can be rebuilt. The node itself acts on none of it.
 *
 * @param formerClusters the ids that its cluster has had before its registry was rebuilt
 * @param members every node that it knows of, in the order of their ids
 * @param clock its age clock at the start of the boot. Without the downtimes in that, some events would seem older than they are
 * @param feed the latest setting that it may have acted on
 * @param unverified where the disk ended when it was started, for as long as its witnesses have yet to verify that
 * @param excluded the peers that a vouch for this node has let streams go on without
 */
public record NodeFacts(
        NodeInfo self,
        List<UUID> formerClusters,
        List<Member> members,
        ClockReport clock,
        FeedSetting feed,
        @Nullable DiskWatermark unverified,
        NodeList excluded) {
    public record Member(String name, boolean retired) {
        public static Member of(NodeInfo node) {
            return new Member(node.name(), node.state() == NodeInfo.State.RETIRED);
        }

        static Member read(WireReader in) {
            return new Member(in.string(), in.bool());
        }

        void write(WireWriter out) {
            out.string(name);
            out.bool(retired);
        }
    }

    /** {@code earlier} and {@code earlierCluster} are what the directory held before, and {@code found} is where it ended. */
    public static NodeFacts atBoot(
            RegistryReply.Booted booted,
            ClockReport clock,
            @Nullable NodeFacts earlier,
            @Nullable UUID earlierCluster,
            DiskWatermark found) {
        ClusterView view = booted.view();
        List<UUID> former = new ArrayList<>(earlier == null ? List.of() : earlier.formerClusters);
        if (earlierCluster != null && !earlierCluster.equals(view.cluster())) {
            former.add(earlierCluster);
        }
        DiskWatermark unverified = earlier == null || earlier.unverified == null ? found : earlier.unverified;
        return new NodeFacts(
                Objects.requireNonNull(view.node(booted.node())),
                List.copyOf(former),
                membersOf(view),
                clock,
                booted.feed(),
                booted.disk() == DiskStanding.AWAITS_WITNESSES ? unverified : null,
                earlier == null ? NodeList.EMPTY : earlier.excluded);
    }

    /** Answers may overtake each other, so nothing here goes back. */
    public NodeFacts after(RegistryReply.Pulse pulse) {
        return new NodeFacts(
                self,
                formerClusters,
                members,
                clock,
                pulse.feed().id() > feed.id() ? pulse.feed() : feed,
                pulse.disk() == DiskStanding.AWAITS_WITNESSES ? unverified : null,
                excluded);
    }

    public NodeFacts excluding(NodeList peers) {
        return new NodeFacts(self, formerClusters, members, clock, feed, unverified, excluded.union(peers));
    }

    public NodeFacts withMembersOf(ClusterView view) {
        return new NodeFacts(self, formerClusters, membersOf(view), clock, feed, unverified, excluded);
    }

    private static List<Member> membersOf(ClusterView view) {
        return view.nodes().stream().map(Member::of).toList();
    }

    public static NodeFacts read(WireReader in) {
        return new NodeFacts(
                NodeInfo.read(in),
                in.list(WireReader::uuid),
                in.list(Member::read),
                ClockReport.read(in),
                FeedSetting.read(in),
                in.bool() ? DiskWatermark.read(in) : null,
                NodeList.read(in));
    }

    public void write(WireWriter out) {
        self.write(out);
        out.list(formerClusters, (cluster, to) -> to.uuid(cluster));
        out.list(members, Member::write);
        clock.write(out);
        feed.write(out);
        out.bool(unverified != null);
        if (unverified != null) {
            unverified.write(out);
        }
        excluded.write(out);
    }
}
