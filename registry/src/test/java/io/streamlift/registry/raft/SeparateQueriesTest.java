package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SeparateQueriesTest {
    @Test
    void theTokensAreListedHoweverManyScansAreWaiting() {
        CompletableFuture<RegistryReply> endOfScans = new CompletableFuture<>();
        RegistryReply tokens = new RegistryReply.Tokens(1, List.of());
        AdminRequest scan = new AdminRequest.ListPending(1, null, 10);
        try (SeparateQueries queries = new SeparateQueries()) {
            for (int i = 0; i < 5_000; i++) {
                var _ = queries.run(scan, endOfScans::join);
            }

            assertThat(queries.run(new AdminRequest.ListTokens(0), () -> tokens).join())
                    .isEqualTo(tokens);
            assertThat(queries.run(scan, endOfScans::join).join()).isInstanceOf(RegistryReply.Unavailable.class);
        } finally {
            endOfScans.complete(tokens);
        }
    }
}
