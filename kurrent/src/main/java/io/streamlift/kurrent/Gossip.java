package io.streamlift.kurrent;

import io.streamlift.kurrent.schema.Members;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import java.net.URI;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * Tells a client which node to use. Clients prefer "the leader", and here every node is as good as any, so the one that
 * is asked names itself: it is known to be alive and within reach, and clients that pick among seeds spread out.
 */
final class Gossip {
    private Gossip() {}

    /** A caller that is not {@code trusted} is told of no node but the one it has found already. */
    static Members members(ClusterView view, String ownUrl, boolean trusted) {
        Members.Builder members = Members.newBuilder();
        long now = System.currentTimeMillis() * Wire.TICKS_A_MILLISECOND;
        // Nodes behind one load balancer advertise the same address.
        Set<String> listed = new HashSet<>();
        for (NodeInfo node : view.nodes()) {
            boolean self = node.http().equals(ownUrl);
            if (node.state() == NodeInfo.State.RETIRED || !(self || trusted) || !listed.add(node.http())) {
                continue;
            }
            // Not by URI's own host, which is null for a name with an underscore in it.
            String address = URI.create(node.http()).getAuthority();
            int colon = address.lastIndexOf(':');
            members.addMembers(Members.Member.newBuilder()
                    .setId(Wire.id(new UUID(view.cluster().getMostSignificantBits(), node.id()), false))
                    .setAsOf(now)
                    .setRole(self ? Members.Role.LEADER : Members.Role.FOLLOWER)
                    .setAlive(self || node.state() == NodeInfo.State.UP)
                    .setAddress(Members.Address.newBuilder()
                            .setHost(address.substring(0, colon))
                            .setPort(Integer.parseInt(address.substring(colon + 1)))));
        }
        return members.build();
    }
}
