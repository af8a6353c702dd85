package io.streamlift.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Event;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplacedClusterTest {
    @Test
    void aClientTellsAnotherClusterAtItsAddressesFromAnOutage() throws Exception {
        try (FakeNode node = new FakeNode(() -> request -> List.of(new Response.Appended(request.id(), 0, 1)));
                StreamliftClient client = StreamliftClient.connect(ClientOptions.of(node.address()))) {
            assertThat(append(client)).isInstanceOf(AppendResult.Appended.class);
            assertThat(isReplaced(client)).isFalse();
            UUID other = UUID.randomUUID();

            node.greetsAs = other;
            node.cutConnections();

            String outcome = "";
            for (int attempt = 0; attempt < 30 && !outcome.contains(other.toString()); attempt++) {
                outcome = append(client.withDeadline(Duration.ofSeconds(1))).toString();
            }
            assertThat(outcome).contains("this is cluster " + other);
            assertThat(isReplaced(client)).isTrue();
        }
    }

    private static AppendResult append(StreamliftClient client) {
        Event event = new Event(UUID.randomUUID(), "e", new byte[0], new byte[0], false);
        return client.append("s", List.of(event)).join();
    }

    private static boolean isReplaced(StreamliftClient client) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        ClientHooks.onCore(client, core -> answer.complete(core.isClusterReplaced()));
        return answer.join();
    }
}
