package io.streamlift.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.Consent;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ConsentTest {
    @Test
    void anAppendThatWaitsForANodeEndsOnceItsCallerHasGone() throws Exception {
        AtomicReference<Consent.Answer> answer = new AtomicReference<>(Consent.Answer.GIVEN);
        try (StreamliftClient client = StreamliftClient.connect("127.0.0.1:1")) {
            CompletableFuture<AppendResult> result = client.withDeadline(Duration.ofSeconds(90))
                    .withConsent(() -> Objects.requireNonNull(answer.get()))
                    .append("s", List.of(Events.json("t", "{}")));
            client.counters().join();
            assertThat(result).isNotDone();

            answer.set(Consent.Answer.WITHDRAWN);

            assertThat(result.get(45, TimeUnit.SECONDS)).isInstanceOf(AppendResult.Refused.class);
        }
    }
}
