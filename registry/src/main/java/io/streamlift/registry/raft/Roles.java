package io.streamlift.registry.raft;

import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.server.DivisionInfo;

/** Reads what Ratis knows of a member in its role, on any thread. */
final class Roles {
    private Roles() {}

    /**
     * Ratis reads a leader's state without a lock, and throws if the member is deposed meanwhile. The second reading then describes the
     * follower. See journal/bugs/deposed-registry-leader-halts.md.
     */
    static RoleInfoProto of(DivisionInfo member) {
        try {
            return member.getRoleInfoProto();
        } catch (IllegalStateException deposed) {
            return member.getRoleInfoProto();
        }
    }
}
