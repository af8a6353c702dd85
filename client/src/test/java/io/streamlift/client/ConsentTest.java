package io.streamlift.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.core.Consent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ConsentTest {
    @Test
    void anAppendThatWaitsForANodeEndsOnceItsCallerHasGone() throws Exception {
        AtomicReference<Consent.Answer> answer = new AtomicReference<>(Consent.Answer.GIVEN);
        try (ServerSocket silent = listen();
                StreamliftClient client = connect(silent)) {
            CompletableFuture<AppendResult> result = client.withDeadline(Duration.ofSeconds(90))
                    .withConsent(() -> Objects.requireNonNull(answer.get()))
                    .append("s", List.of(Events.json("t", "{}")));
            client.counters().join();
            assertThat(result).isNotDone();

            answer.set(Consent.Answer.WITHDRAWN);

            assertThat(result.get(45, TimeUnit.SECONDS)).isInstanceOf(AppendResult.Refused.class);
        }
    }

    /** A worker of the feed over HTTP shares its client with requests whose senders may hang up. */
    @Test
    void aCallThatIsMadeOnTheCoreInheritsNoConsent() throws IOException {
        AtomicReference<Consent.Answer> answer = new AtomicReference<>(Consent.Answer.GIVEN);
        try (ServerSocket silent = listen();
                StreamliftClient client = connect(silent)) {
            CompletableFuture<AppendResult> abandoned = client.withDeadline(Duration.ofSeconds(90))
                    .withConsent(() -> Objects.requireNonNull(answer.get()))
                    .append("s", List.of(Events.json("t", "{}")));
            CompletableFuture<Response> own = new CompletableFuture<>();
            EventBlock events = EventBlock.of(List.of(Events.json("t", "{}")));
            client.onCore(
                    core -> core.append(StreamName.of("lease"), Request.ANY_POSITION, events, 90_000, own::complete));
            client.counters().join();

            answer.set(Consent.Answer.WITHDRAWN);

            assertThat(abandoned).succeedsWithin(Duration.ofSeconds(45));
            assertThatThrownBy(() -> own.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        }
    }

    private static ServerSocket listen() throws IOException {
        return new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    }

    private static StreamliftClient connect(ServerSocket node) {
        return StreamliftClient.connect("127.0.0.1:" + node.getLocalPort());
    }
}
