package io.streamlift.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LingerTest {
    @Test
    void theSameLoadSpacesTurnsOnASmallMachineAndNotOnALargeOne() {
        assertThat(Linger.spacingNanos(0.4, 1)).isBetween(1_000_000L, 1_300_000L);
        assertThat(Linger.spacingNanos(0.4, 4)).isBetween(500_000L, 800_000L);
        assertThat(Linger.spacingNanos(0.4, 32)).isLessThan(100_000L);
    }

    @Test
    void backgroundWorkThatLeavesTenCoresIdleDoesNotSpaceTurns() {
        assertThat(Linger.spacingNanos(22.0 / 32, 32)).isLessThan(50_000L);
        assertThat(Linger.spacingNanos(28.0 / 32, 32)).isGreaterThan(1_000_000L);
    }

    @Test
    void theSpacingIsNothingAtRestAndBoundedOnAFullMachine() {
        assertThat(Linger.spacingNanos(0, 1)).isZero();
        assertThat(Linger.spacingNanos(1.1, 32)).isEqualTo(Linger.MAX_SPACING_NANOS);
    }

    @Test
    void aLoopKeepsItsTurnsApart() throws Exception {
        long spacingNanos = 20_000_000;
        Loop loop = new Loop("spaced", () -> spacingNanos);
        try {
            long began = System.nanoTime();
            int rounds = 11;
            for (int round = 0; round < rounds; round++) {
                CompletableFuture.runAsync(() -> {}, loop).get(30, TimeUnit.SECONDS);
            }
            // A turn runs tasks twice, so it can take in two of these.
            assertThat(System.nanoTime() - began).isGreaterThan((rounds / 2 - 1) * spacingNanos);
        } finally {
            loop.close();
        }
    }
}
