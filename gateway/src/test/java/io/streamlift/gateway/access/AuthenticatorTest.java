package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
    @Test
    void onlyTheClustersAdminMaySubscribeOnBehalfOfOthers() {
        List<Request> asked = ClientCodec.decodeRequests(ClientCodec.encodeRequests(tail(true, 7)), _ -> {});
        Caller reader = new Caller("reader", List.of(new Grant(Right.READ, "")));

        assertThat(Authenticator.open().screen(Caller.UNLIMITED, asked, _ -> {}))
                .isEqualTo(tail(true, 7));
        assertThat(Authenticator.open().screen(reader, asked, _ -> {})).isEqualTo(tail(false, 0));
    }

    private static List<Request> tail(boolean create, long user) {
        return List.of(new Request.Subscribe(
                1, StreamName.of("s"), 0, false, 5, 0, create, false, new LastEvent(1, 2, 3), user));
    }
}
