package io.streamlift.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EvenWritesTest {
    private static final int PIECE_BYTES = 128 << 10;
    private static final int PIECES_A_CALM_SECOND = 384;

    private long nowNanos = Long.MAX_VALUE - 1_000;
    private final EvenWrites writes = new EvenWrites(() -> nowNanos, nanos -> nowNanos += nanos);

    @Test
    void theRateRisesWithUrgency() {
        assertThat(millisFor(PIECES_A_CALM_SECOND, 0)).isBetween(990L, 1_000L);
        assertThat(millisFor(PIECES_A_CALM_SECOND, 0.5)).isBetween(495L, 505L);
        assertThat(millisFor(PIECES_A_CALM_SECOND, 1)).isZero();
    }

    @Test
    void aPauseEarnsNoBurst() {
        nowNanos += 60_000_000_000L;

        assertThat(millisFor(1, 0)).isZero();
        assertThat(millisFor(1, 0)).isEqualTo(2);
    }

    @Test
    void aWriterThatHurriesLeavesNoDebtForTheOthers() {
        assertThat(millisFor(100 * PIECES_A_CALM_SECOND, 1) + millisFor(1, 0)).isZero();
    }

    private long millisFor(int pieces, double urgency) {
        long began = nowNanos;
        for (int piece = 0; piece < pieces; piece++) {
            writes.awaitTurn(PIECE_BYTES, urgency);
        }
        return (nowNanos - began) / 1_000_000;
    }
}
