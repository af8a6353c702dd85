package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.wire.Peer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ratis can deadlock in a leader that commits its own removal. */
@Timeout(240)
class RemovedLeaderTest {
    @ParameterizedTest
    @ValueSource(strings = {"a b", "a b c"})
    void itStopsPromptlyThoughCommandsKeptComing(String names, @TempDir Path root) throws Exception {
        try (Members members = new Members(root, names.split(" ", -1))) {
            String leader = members.leader();
            AtomicBoolean removed = new AtomicBoolean();
            List<Thread> callers = Stream.generate(() -> Thread.ofVirtual().start(() -> {
                        while (!removed.get()) {
                            members.ask(new AdminRequest.SetGracePeriod(60_000));
                        }
                    }))
                    .limit(8)
                    .toList();

            RegistryReply reply = members.ask(new AdminRequest.RemoveMember(leader));
            members.create("s", 5);
            removed.set(true);
            for (Thread caller : callers) {
                caller.join();
            }

            assertThat(reply).isInstanceOf(RegistryReply.Done.class);
            assertTimeout(Duration.ofSeconds(15), () -> members.stop(leader));
            assertThat(members.standing(members.leader()).voters())
                    .map(Peer::name)
                    .doesNotContain(leader);
        }
    }
}
