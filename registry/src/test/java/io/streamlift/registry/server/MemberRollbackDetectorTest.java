package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberRollbackDetectorTest {
    private static final String CALLEE = "callee:1";
    private static final Call.Raft MESSAGE = new Call.Raft("callee", Call.Raft.Kind.APPEND, new byte[0]);

    private final List<String> exposed = new ArrayList<>();
    private final MemberRollbackDetector caller = new MemberRollbackDetector(_ -> exposed.add("caller"));
    private MemberRollbackDetector callee = new MemberRollbackDetector(_ -> exposed.add("callee"));
    private int delivered;

    @Test
    void neitherLossNorOvertakingNorARestartLooksLikeARollback() {
        Call.Numbered overtaken = caller.number(CALLEE, MESSAGE);
        caller.number(CALLEE, MESSAGE);
        assertThat(exchange(caller.number(CALLEE, MESSAGE))).isNotNull();
        assertThat(exchange(overtaken)).isNull();
        callee = new MemberRollbackDetector(_ -> exposed.add("callee"));

        assertThat(exchange(caller.number(CALLEE, MESSAGE))).isNotNull();
        assertThat(exposed).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aLeaderThatWasPutBackReachesNoFollowerHoweverLongItHasCalledInVain(int lostMessages) {
        Call.Numbered first = caller.number(CALLEE, MESSAGE);
        exchange(first);
        // What the follower had heard in the time that the leader has forgotten.
        receive(new Call.Numbered(first.session(), 9, 8, 0, MESSAGE));
        for (int i = 0; i < lostMessages; i++) {
            caller.number(CALLEE, MESSAGE);
        }
        delivered = 0;

        assertThat(exchange(caller.number(CALLEE, MESSAGE))).isNull();
        assertThat(exchange(caller.number(CALLEE, MESSAGE))).isNull();

        assertThat(delivered).isZero();
        assertThat(exposed).containsExactly("caller");
    }

    private @Nullable Answer exchange(Call.Numbered call) {
        return caller.open(CALLEE, call, receive(call));
    }

    private Answer receive(Call.Numbered call) {
        return callee.answer(call, _ -> {
                    delivered++;
                    return CompletableFuture.completedFuture(new Answer.Raft(new byte[0]));
                })
                .join();
    }
}
