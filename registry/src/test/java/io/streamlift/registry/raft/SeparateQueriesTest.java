package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

    /** They would take five seconds or more, and a node waits for three. */
    @Test
    void questionsForWorkAreRefusedBeforeTheirNodesGiveUp() {
        NodeRequest question = new NodeRequest.FindWork(1, 1, null, 128, NodeList.EMPTY);
        RegistryReply page = new RegistryReply.Work(List.of(), null);
        Supplier<RegistryReply> slowly = () -> CompletableFuture.supplyAsync(
                        () -> page, CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS))
                .join();
        assertThat(SeparateQueries.takes(question)).isTrue();
        try (SeparateQueries queries = new SeparateQueries()) {
            List<CompletableFuture<RegistryReply>> replies = Stream.generate(() -> queries.run(question, slowly))
                    .limit(1_000)
                    .toList();

            assertThat(replies.getLast()).succeedsWithin(Duration.ofMillis(2_900));
            assertThat(replies.getLast().join()).isInstanceOf(RegistryReply.Unavailable.class);
            assertThat(queries.run(question, slowly).join()).isEqualTo(page);
        }
    }
}
