package io.streamlift.backup.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WindowTest {
    @Test
    void aReadIsChargedBeforeItsAnswerComes() {
        try (Pacer pacer = Pacer.fixed(1 << 20)) {
            long begunNanos = System.nanoTime();
            // The second request is made while the first is unanswered.
            long secondNanos = pacer.transfer(
                    512 << 10,
                    () -> CompletableFuture.completedFuture(
                            pacer.ask(() -> CompletableFuture.completedFuture(System.nanoTime()))),
                    _ -> 0);

            assertThat(Duration.ofNanos(secondNanos - begunNanos)).isGreaterThan(Duration.ofMillis(450));
        }
    }

    @Test
    void itGrowsWithQuickAnswersAndShrinksWithASlowOne() throws InterruptedException {
        int page = Limits.PAGE_BYTES;
        Window window = new Window(8L * page);
        window.answered(page, page, 1);
        window.answered(page, page, 1);
        assertThat(window.enter(page) + window.enter(page)).isEqualTo(3L * page);

        window.answered(page, 2L * page, TimeUnit.SECONDS.toNanos(2));
        window.leave(page);
        AtomicLong inFlight = new AtomicLong();
        Thread third = Thread.ofPlatform().start(() -> inFlight.set(window.enter(page)));
        while (third.isAlive() && third.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        window.leave(page);
        third.join();

        assertThat(inFlight).hasValue(page);
    }
}
