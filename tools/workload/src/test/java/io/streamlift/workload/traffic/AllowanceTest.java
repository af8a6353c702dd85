package io.streamlift.workload.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AllowanceTest {
    private final Allowance allowance = new Allowance(100);

    @Test
    void requestsWaitInOrderAndOneThatIsTooLargeGoesAlone() {
        CompletableFuture<String> first = new CompletableFuture<>();
        CompletableFuture<String> large = new CompletableFuture<>();
        var results = List.of(
                allowance.run(60, () -> first),
                allowance.run(500, () -> large),
                allowance.run(10, () -> CompletableFuture.completedFuture("small")));

        first.complete("first");
        assertThat(results.getLast()).isNotDone();
        large.complete("large");
        assertThat(results).extracting(result -> result.getNow("")).containsExactly("first", "large", "small");
    }

    @Test
    void aLongQueueOfRequestsThatFailAtOnceIsDrained() {
        CompletableFuture<String> first = new CompletableFuture<>();
        var held = allowance.run(100, () -> first);
        var results = IntStream.range(0, 50_000)
                .mapToObj(_ -> allowance.run(100, () -> CompletableFuture.failedFuture(new IllegalStateException())))
                .toList();

        first.complete("first");
        assertThat(held).isCompleted();
        assertThat(results.getLast())
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withCauseInstanceOf(IllegalStateException.class);
    }
}
