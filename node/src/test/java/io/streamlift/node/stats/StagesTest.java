package io.streamlift.node.stats;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StagesTest {
    private final Stats stats = new Stats();

    @Test
    void anAppendIsSplitAtTheFlushOfItsOwnBatch() {
        stats.flushed(90, 130);
        stats.flushed(120, 200);
        stats.flushed(210, 260);
        stats.appendTook(100, 110, 300);
        assertEquals(List.of(200L, 10L, 90L, 100L), durationAndStages());
    }

    @Test
    void anAppendThatItsFollowersCommitFirstDoesNotWaitForPeers() {
        stats.flushed(90, 130);
        stats.appendTook(100, 110, 300);
        assertEquals(List.of(200L, 10L, 190L, 0L), durationAndStages());
    }

    @Test
    void stagesAddUpAlsoWhenItsFlushHasBeenForgotten() {
        for (long nanos = 0; nanos < 50_000; nanos += 10) {
            stats.flushed(nanos, nanos + 5);
        }
        stats.appendTook(0, 3, 60_000);
        List<Long> times = durationAndStages();
        assertEquals(times.get(0), times.get(1) + times.get(2) + times.get(3));
    }

    private List<Long> durationAndStages() {
        return Stream.of(Timing.APPEND_DURATION, Timing.APPEND_PREPARE, Timing.APPEND_FLUSH, Timing.APPEND_PEERS)
                .map(stats::sumNanos)
                .toList();
    }
}
