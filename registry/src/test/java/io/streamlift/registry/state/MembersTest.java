package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import org.junit.jupiter.api.Test;

class MembersTest {
    private final Scene scene = new Scene(1);

    @Test
    void onlySoManyMembersMayBeAddedUntilOneIsRemoved() {
        for (int i = 0; i < 16; i++) {
            assertThat(scene.ask(new AdminRequest.AddMember("m" + i))).isInstanceOf(RegistryReply.Done.class);
        }

        assertThat(scene.rejection(new AdminRequest.AddMember("more"))).contains("remove some first");
        scene.ask(new AdminRequest.RemoveMember("m0"));
        assertThat(scene.ask(new AdminRequest.AddMember("more"))).isInstanceOf(RegistryReply.Done.class);
    }
}
