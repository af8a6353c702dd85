package io.streamlift.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequesterTest {
    @Test
    void theTimeThatARequestLayUnreadCountsAgainstItsDeadline() {
        long secondAgo = System.nanoTime() - TimeUnit.SECONDS.toNanos(1);
        Requester late = new Requester(secondAgo, secondAgo, () -> true, () -> false, consent -> consent);

        assertThat(late.timeLeft(Duration.ofMillis(1_800))).isBetween(Duration.ofMillis(300), Duration.ofMillis(800));
    }

    @Test
    void aChangeEndsWellBeforeItsDeadlineOnceItsCallerHasHungUp() throws Exception {
        try (StreamliftClient unreachable = StreamliftClient.connect("127.0.0.1:1")) {
            // In the future, so that no stall of this test makes the request too old to be begun.
            long arrived = System.nanoTime() + TimeUnit.HOURS.toNanos(1);
            Requester gone = new Requester(arrived, arrived, () -> true, () -> true, consent -> consent);

            AppendResult result = gone.forChange(unreachable, Duration.ofSeconds(90))
                    .append("a", List.of(Events.json("a", "1")))
                    .get(45, TimeUnit.SECONDS);

            assertThat(result).isInstanceOf(AppendResult.Refused.class);
        }
    }

    @Test
    void anAppendMayTakeAMinuteToArrive() {
        long now = System.nanoTime();
        Requester slow =
                new Requester(now - TimeUnit.SECONDS.toNanos(61), now, () -> true, () -> false, consent -> consent);
        try (StreamliftClient unreachable = StreamliftClient.connect("127.0.0.1:1")) {
            assertThatThrownBy(() -> slow.forAppend(unreachable, Duration.ofSeconds(1)))
                    .hasMessageContaining("took over 60 s to arrive");
        }
    }
}
