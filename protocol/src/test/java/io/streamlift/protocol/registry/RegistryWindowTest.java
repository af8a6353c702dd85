package io.streamlift.protocol.registry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistryWindowTest {
    private final RegistryWindow window = new RegistryWindow();

    /** Behind a queue it settles at its least size, divided by the share of a round trip that is more than is wanted. */
    @ParameterizedTest
    @CsvSource({
        "5,5,140,false,256",
        "100,190,140,false,480",
        "15,15,140,true,1024",
        "420,420,140,false,1024",
        "420,420,140,true,1024",
        "15,300,140,true,103",
        "15,1000,140,false,72",
        "15,1000,5000,true,6"
    })
    void itNarrowsForAQueueAndNotForDistance(
            long heartbeatMillis, long answerMillis, int loops, boolean hurried, int steps) {
        for (int round = 0; round < 50; round++) {
            window.heartbeatAnswered(heartbeatMillis, loops);
            answer(fill(hurried, 0), answerMillis);
        }

        assertThat(fill(hurried, 0)).isEqualTo(steps);
    }

    @Test
    void aRefusedBatchIsFollowedByARestAndASmallerOne() {
        widen();
        int refused = fill(true, 0);

        window.failedAt(5);
        end(refused);

        assertThat(fill(true, 900)).isZero();
        assertThat(refused).isEqualTo(1_024);
        assertThat(fill(true, 1_100)).isBetween(64, refused / 2);
    }

    @Test
    void aNewWaveBeginsWithTheLoopsShareOfTheCluster() {
        widen();
        window.heartbeatAnswered(15, 5_000);

        assertThat(fill(true, 60_000)).isEqualTo(32_768 / 5_000);
    }

    private void widen() {
        for (int round = 0; round < 20; round++) {
            answer(fill(true, 0), 15);
        }
    }

    private void answer(int steps, long afterMillis) {
        window.answeredAfter(afterMillis);
        end(steps);
    }

    private void end(int steps) {
        for (int step = 0; step < steps; step++) {
            window.stepEnded();
        }
    }

    private int fill(boolean hurried, long nowMillis) {
        int steps = 0;
        for (; !window.isFull(hurried, nowMillis); steps++) {
            window.stepBegan(nowMillis);
        }
        return steps;
    }
}
