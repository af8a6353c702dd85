package io.streamlift.protocol.registry;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistryWindowTest {
    private final RegistryWindow window = new RegistryWindow();

    @ParameterizedTest
    @CsvSource({"15,false,256", "15,true,1024", "200,true,103", "1000,false,64"})
    void itNarrowsAsTheRegistrySlows(long roundTripMillis, boolean hurried, int steps) {
        window.stepBegan();
        IntStream.range(0, 50).forEach(each -> window.answeredAfter(roundTripMillis));

        assertThat(1 + fill(hurried, 0)).isEqualTo(steps);
    }

    @Test
    void aRefusedBatchIsFollowedByARestAndASmallerOne() {
        int refused = fill(false, 0);

        window.failedAt(5);
        IntStream.range(0, refused).forEach(each -> window.stepEnded());

        assertThat(fill(true, 900)).isZero();
        assertThat(fill(true, 1_100)).isBetween(1, refused / 2);
    }

    private int fill(boolean hurried, long nowMillis) {
        int steps = 0;
        for (; !window.isFull(hurried, nowMillis); steps++) {
            window.stepBegan();
        }
        return steps;
    }
}
