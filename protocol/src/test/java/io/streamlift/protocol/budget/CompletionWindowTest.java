package io.streamlift.protocol.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompletionWindowTest {
    private static final int LEAST = 8;
    private static final int MOST = 10_000;
    private static final double WANTED = 100;

    private record Work(CompletionWindow window, int began) {}

    private final CompletionWindow window = new CompletionWindow(LEAST, MOST);

    @ParameterizedTest
    @CsvSource({"1,1", "1,50", "20,2", "20,200", "1000,100"})
    void sendersTogetherQueueAboutTheWantedTimeOfOneServer(int senders, int servedEachStep) {
        List<CompletionWindow> windows = Stream.generate(() -> new CompletionWindow(LEAST, MOST))
                .limit(senders)
                .toList();
        Queue<Work> queue = new ArrayDeque<>();
        int settled = (int) (senders * LEAST + servedEachStep * WANTED);

        for (int now = 0; now < 6_000; now++) {
            for (CompletionWindow each : windows) {
                for (; !each.isFull(); each.began()) {
                    queue.add(new Work(each, now));
                }
            }
            if (now > 4_000) {
                assertThat(queue.size()).isBetween(settled * 3 / 4, settled * 5 / 4);
            }
            for (int served = 0; served < servedEachStep && !queue.isEmpty(); served++) {
                Work work = queue.remove();
                work.window().finished(now + 1 - work.began(), WANTED);
            }
        }
    }

    @Test
    void lateAnswersThatComeAllAtOnceEarnLittle() {
        for (int round = 0; round < 100; round++) {
            for (int open = fill(); open > 0; open--) {
                window.finished(3 * WANTED, WANTED);
            }
        }

        assertThat(fill()).isLessThan(2 * LEAST);
    }

    @Test
    void itDoesNotWidenWhileItIsHardlyUsed() {
        for (int round = 0; round < 1_000; round++) {
            window.began();
            window.finished(0, WANTED);
        }

        assertThat(fill()).isEqualTo(LEAST);
    }

    @Test
    void failuresNarrowIt() {
        for (int round = 0; round < 30; round++) {
            for (int open = fill(); open > 0; open--) {
                window.finished(1, WANTED);
            }
        }
        assertThat(fill()).isEqualTo(MOST);

        while (window.open() > 0) {
            window.abandoned();
        }

        assertThat(fill()).isEqualTo(MOST / 2);
    }

    private int fill() {
        while (!window.isFull()) {
            window.began();
        }
        return window.open();
    }
}
