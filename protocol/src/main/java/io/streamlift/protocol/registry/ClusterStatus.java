package io.streamlift.protocol.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Quorums;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * The whole cluster at a glance. The counts are those of {@link StreamCondition}; {@code waiting} is an upper
 * bound while any node is unproven.
 *
 * @param nodes every node there has ever been, by id; a retired one may share its name with its successor
 * @param streamsByFactor the streams at factor {@code n} are counted at index {@code n - 1}
 * @param unknown the streams that depend on a node which its peers reach and the registry does not. Each serves unless it needs
 *     the registry just now, which only that node knows. They are not counted as waiting
 */
public record ClusterStatus(
        UUID cluster,
        int defaultFactor,
        long graceMillis,
        List<NodeStatus> nodes,
        List<MemberStatus> members,
        List<Long> streamsByFactor,
        long syncing,
        long degraded,
        long waiting,
        long unknown,
        long lost) {
    /**
     * One node, as of its last heartbeat.
     *
     * @param directory tells its data directory from others: see {@link #fingerprintOf}
     * @param readiness means something only while the node is up
     * @param takesAppends whether it has room for them
     * @param lacksWitnesses whether neither the registry nor enough witnesses answer it, which stops its streams at factor 1
     * @param unreachable the peers that it has lost touch with
     * @param unvouched once it is retired, the peers that still needed it to vouch for them
     * @param lossViewVersion once it is retired, the first version of the view that showed both that and those peers
     * @param replicas how many records list it
     * @param leads how many of those have it as their preferred leader
     * @param toDrop how many copies it has yet to drop
     */
    public record NodeStatus(
            NodeInfo info,
            UUID directory,
            boolean draining,
            Readiness readiness,
            boolean takesAppends,
            boolean lacksWitnesses,
            NodeList unreachable,
            NodeList unvouched,
            long lossViewVersion,
            long replicas,
            long leads,
            long toDrop,
            long usedBytes,
            long freeBytes) {
        /** The token of a directory is what a start presents, so it is not shown itself. */
        public static UUID fingerprintOf(UUID token) {
            return UUID.nameUUIDFromBytes(token.toString().getBytes(UTF_8));
        }

        public boolean proven() {
            return readiness != Readiness.UNPROVEN;
        }

        /** Whether the node is up and ready, or is retired and so owes nothing. */
        public boolean isHealthy() {
            return info.state() == NodeInfo.State.RETIRED
                    || (info.state() == NodeInfo.State.UP && readiness == Readiness.READY);
        }

        /** Being unproven is the graver reason, and stays. */
        private NodeStatus asUnreachable() {
            return new NodeStatus(
                    info,
                    directory,
                    draining,
                    proven() ? Readiness.UNREACHABLE : readiness,
                    takesAppends,
                    lacksWitnesses,
                    unreachable,
                    unvouched,
                    lossViewVersion,
                    replicas,
                    leads,
                    toDrop,
                    usedBytes,
                    freeBytes);
        }

        static NodeStatus read(WireReader in) {
            return new NodeStatus(
                    NodeInfo.read(in),
                    in.uuid(),
                    in.bool(),
                    in.oneOf(Readiness.values()),
                    in.bool(),
                    in.bool(),
                    NodeList.read(in),
                    NodeList.read(in),
                    in.varlong(),
                    in.varlong(),
                    in.varlong(),
                    in.varlong(),
                    in.varlong(),
                    in.varlong());
        }

        void write(WireWriter out) {
            info.write(out);
            out.uuid(directory);
            out.bool(draining);
            out.u8(readiness.ordinal());
            out.bool(takesAppends);
            out.bool(lacksWitnesses);
            unreachable.write(out);
            unvouched.write(out);
            out.varint(lossViewVersion);
            out.varint(replicas);
            out.varint(leads);
            out.varint(toDrop);
            out.varint(usedBytes);
            out.varint(freeBytes);
        }
    }

    /**
     * One voting member of the registry.
     *
     * @param address {@code host:port} at which nodes reach it
     * @param up whether it has answered, since the status was asked for, that it votes and has caught up
     */
    public record MemberStatus(String name, String address, boolean leader, boolean up) {
        static MemberStatus read(WireReader in) {
            return new MemberStatus(in.string(), in.string(), in.bool(), in.bool());
        }

        void write(WireWriter out) {
            out.string(name);
            out.string(address);
            out.bool(leader);
            out.bool(up);
        }
    }

    public long streams() {
        return streamsByFactor.stream().mapToLong(Long::longValue).sum();
    }

    /** Whether a stream with that quorum is lost, or waits for a retired node's disk. A node's view may not show that yet. */
    public boolean needsRecovery(NodeList quorum) {
        return Quorums.needsRecovery(
                quorum,
                this::isRetired,
                id -> id <= nodes.size() ? nodes.get(id - 1).unvouched() : NodeList.EMPTY);
    }

    private boolean isRetired(int id) {
        return id <= nodes.size() && nodes.get(id - 1).info().state() == NodeInfo.State.RETIRED;
    }

    /** Whether every stream serves, and any one process could fail now at no more cost than a failover. */
    public boolean isHealthy() {
        return degraded == 0
                && waiting == 0
                && lost == 0
                && nodes.stream().allMatch(NodeStatus::isHealthy)
                && members.stream().allMatch(MemberStatus::up);
    }

    /** The same, with the nodes and the members of those names shown as taking no new connections. */
    public ClusterStatus withUnreachable(Predicate<String> nodeNames, Predicate<String> memberNames) {
        return with(
                nodes.stream()
                        .map(node -> nodeNames.test(node.info.name()) ? node.asUnreachable() : node)
                        .toList(),
                members.stream()
                        .map(member -> new MemberStatus(
                                member.name,
                                member.address,
                                member.leader,
                                member.up && !memberNames.test(member.name)))
                        .toList());
    }

    public ClusterStatus withMembers(List<MemberStatus> current) {
        return with(nodes, current);
    }

    private ClusterStatus with(List<NodeStatus> nodes, List<MemberStatus> current) {
        return new ClusterStatus(
                cluster,
                defaultFactor,
                graceMillis,
                nodes,
                current,
                streamsByFactor,
                syncing,
                degraded,
                waiting,
                unknown,
                lost);
    }

    static ClusterStatus read(WireReader in) {
        return new ClusterStatus(
                in.uuid(),
                in.varint(),
                in.varlong(),
                in.list(NodeStatus::read),
                in.list(MemberStatus::read),
                in.list(WireReader::varlong),
                in.varlong(),
                in.varlong(),
                in.varlong(),
                in.varlong(),
                in.varlong());
    }

    void write(WireWriter out) {
        out.uuid(cluster);
        out.varint(defaultFactor);
        out.varint(graceMillis);
        out.list(nodes, NodeStatus::write);
        out.list(members, MemberStatus::write);
        out.list(streamsByFactor, (count, to) -> to.varint(count));
        out.varint(syncing);
        out.varint(degraded);
        out.varint(waiting);
        out.varint(unknown);
        out.varint(lost);
    }
}
