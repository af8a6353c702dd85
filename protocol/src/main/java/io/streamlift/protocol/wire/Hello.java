package io.streamlift.protocol.wire;

import io.streamlift.protocol.cluster.ClusterVersion;
import java.util.UUID;

/**
 * The payload of the first frame on a connection, sent by the side that connected and answered by a {@link Reply}.
 * Addresses get reused, so the caller says whom it means to reach. It may send more frames without waiting: a side
 * that refuses reads no further.
 *
 * @param cluster the cluster the caller belongs to, or {@link #ANY_CLUSTER} if it has not learned that yet
 * @param from the caller's node id, or 0 if it is no node. A node's own client says {@link #OWN_CLIENT}
 * @param to the node id it expects at this address, or 0 for any
 * @param token a client's, or empty
 * @param relayTo empty, or the address of the node or registry member that this greeting is meant for. The node that receives it then
 *     passes it on, and after it all bytes in both directions
 * @param release the newest {@link ClusterVersion} that a client knows, by which a node tells what it can read; 0 before the fifth
 */
public record Hello(int version, Role role, UUID cluster, int from, int to, String token, String relayTo, int release) {
    /** The version of the client protocol. It never rises: the protocol only gains new kinds of requests. */
    public static final int CLIENT_VERSION = 8;
    /** The version of the messages between nodes, and between a node and the registry. */
    public static final int SERVER_VERSION = 9;

    public static final UUID ANY_CLUSTER = new UUID(0, 0);

    /** As {@code from} of a client: it serves a node's HTTP and gRPC callers, and that node tells the audit trail who they are. */
    public static final int OWN_CLIENT = 1;

    /** The largest frame to accept before the handshake is done. */
    public static final int MAX_BYTES = 1024;

    /** "SLFT" */
    private static final int MAGIC = 0x534c4654;

    /** What the frames after the handshake hold. The ordinal is the wire code. */
    public enum Role {
        CLIENT,
        PEER,
        REGISTRY_USER;

        /** The one version that this build speaks in this role. */
        public int version() {
            return this == CLIENT ? CLIENT_VERSION : SERVER_VERSION;
        }
    }

    /**
     * Who answered, and whether it will go on. Every version of the protocol must be able to read this.
     *
     * @param refusal why the connection is about to be closed, or empty if it is accepted
     * @param denied whether the refusal is of the caller's credentials, so that trying again will not help
     * @param release the newest {@link ClusterVersion} that the server knows, by which a caller tells what it may ask; 0 in the first release
     */
    public record Reply(int version, UUID cluster, int node, String refusal, boolean denied, int release) {
        /** Of this build. */
        public Reply(int version, UUID cluster, int node, String refusal, boolean denied) {
            this(version, cluster, node, refusal, denied, ClusterVersion.CURRENT);
        }

        public static Reply refuse(String reason) {
            return new Reply(CLIENT_VERSION, ANY_CLUSTER, 0, reason, false);
        }

        public static Reply deny(String reason) {
            return new Reply(CLIENT_VERSION, ANY_CLUSTER, 0, reason, true);
        }

        public static Reply decode(byte[] payload) {
            WireReader in = afterMagic(payload);
            return new Reply(
                    in.varint(),
                    in.uuid(),
                    in.varint(),
                    in.string(),
                    in.hasMore() && in.bool(),
                    in.hasMore() ? in.varint() : 0);
        }

        public boolean accepted() {
            return refusal.isEmpty();
        }

        public byte[] encode() {
            WireWriter out = withMagic();
            out.varint(version);
            out.uuid(cluster);
            out.varint(node);
            out.string(refusal);
            out.bool(denied);
            if (release != 0) {
                out.varint(release);
            }
            return out.toByteArray();
        }
    }

    public Hello(int version, Role role, UUID cluster, int from, int to, String token) {
        this(version, role, cluster, from, to, token, "");
    }

    /** A greeting that names no release. */
    public Hello(int version, Role role, UUID cluster, int from, int to, String token, String relayTo) {
        this(version, role, cluster, from, to, token, relayTo, 0);
    }

    public static Hello client(UUID cluster, int to) {
        return new Hello(CLIENT_VERSION, Role.CLIENT, cluster, 0, to, "", "", ClusterVersion.CURRENT);
    }

    public static Hello peer(UUID cluster, int from, int to) {
        return new Hello(SERVER_VERSION, Role.PEER, cluster, from, to, "");
    }

    public static Hello registryUser(UUID cluster) {
        return new Hello(SERVER_VERSION, Role.REGISTRY_USER, cluster, 0, 0, "");
    }

    /** Later versions may add fields at the end, so that this one can still tell them why it refuses. */
    public static Hello decode(byte[] payload) {
        WireReader in = afterMagic(payload);
        return new Hello(
                in.varint(),
                in.oneOf(Role.values()),
                in.uuid(),
                in.varint(),
                in.varint(),
                in.hasMore() ? in.string() : "",
                in.hasMore() ? in.string() : "",
                in.hasMore() ? in.varint() : 0);
    }

    public byte[] encode() {
        WireWriter out = withMagic();
        out.varint(version);
        out.u8(role.ordinal());
        out.uuid(cluster);
        out.varint(from);
        out.varint(to);
        out.string(token);
        if (isRelayed() || release != 0) {
            out.string(relayTo);
        }
        if (release != 0) {
            out.varint(release);
        }
        return out.toByteArray();
    }

    public Hello withToken(String text) {
        return new Hello(version, role, cluster, from, to, text, relayTo, release);
    }

    public Hello asOwnClient() {
        return new Hello(version, role, cluster, OWN_CLIENT, to, token, relayTo, release);
    }

    public Hello asOutsider() {
        return new Hello(version, role, cluster, 0, to, token, relayTo, release);
    }

    public Hello withRelayTo(String address) {
        return new Hello(version, role, cluster, from, to, token, address, release);
    }

    public boolean isRelayed() {
        return !relayTo.isEmpty();
    }

    /** The reply of the process with this identity. Whether it serves the role is for the process to check. */
    public Reply answer(UUID ownCluster, int ownNode) {
        return new Reply(role.version(), ownCluster, ownNode, objection(ownCluster, ownNode), false);
    }

    private String objection(UUID ownCluster, int ownNode) {
        if (version != role.version()) {
            return "this side speaks version " + role.version() + " of the protocol, not " + version;
        }
        if (role == Role.PEER && (cluster.equals(ANY_CLUSTER) || from == 0 || to == 0)) {
            return "a peer must name its cluster, itself and the node it wants";
        }
        if (!cluster.equals(ANY_CLUSTER) && !cluster.equals(ownCluster)) {
            return "this is cluster " + ownCluster + ", not " + cluster;
        }
        return to == 0 || to == ownNode ? "" : "this is node " + ownNode + ", not " + to;
    }

    private static WireWriter withMagic() {
        WireWriter out = new WireWriter();
        out.fixed32(MAGIC);
        return out;
    }

    private static WireReader afterMagic(byte[] payload) {
        WireReader in = new WireReader(payload);
        if (in.fixed32() != MAGIC) {
            throw new MalformedException("the other side does not speak the Streamlift protocol");
        }
        return in;
    }
}
