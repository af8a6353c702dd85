package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.server.DivisionInfo;
import org.junit.jupiter.api.Test;

class RolesTest {
    @Test
    void aLeaderThatIsDeposedWhileItIsReadIsShownAsAFollower() {
        assertThat(Roles.of(withWrongTermFor(1)).getRole()).isEqualTo(RaftPeerRole.FOLLOWER);
    }

    @Test
    void oneThatStaysInAnotherTermIsBroken() {
        assertThatThrownBy(() -> Roles.of(withWrongTermFor(Integer.MAX_VALUE))).hasMessageContaining("currentTerm");
    }

    private static DivisionInfo withWrongTermFor(int readings) {
        AtomicInteger read = new AtomicInteger();
        return (DivisionInfo) Proxy.newProxyInstance(
                RolesTest.class.getClassLoader(), new Class<?>[] {DivisionInfo.class}, (_, _, _) -> {
                    if (read.getAndIncrement() < readings) {
                        throw new IllegalStateException("currentTerm: expected == 5 but computed == 6");
                    }
                    return RoleInfoProto.newBuilder()
                            .setRole(RaftPeerRole.FOLLOWER)
                            .build();
                });
    }
}
