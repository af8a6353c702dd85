package io.streamlift.node.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.pacing.NodeLoad.Openings;
import org.junit.jupiter.api.Test;

class OpeningPaceTest {
    private final OpeningPace pace = new OpeningPace();
    private int begun;

    @Test
    void aLateLoopWithFewAppendsOpensSubscriptionsAsTheyCome() {
        assertThat(begunInLastOf(20, () -> pace.tick(80, 100, false))).isEqualTo(1_000);
        assertThat(pace.openings()).isEqualTo(Openings.USUAL);
    }

    @Test
    void subscriptionsYieldWhileAppendsPileUpAndNoLonger() {
        assertThat(begunInLastOf(10, () -> pace.tick(80, 600, false))).isEqualTo(24);
        assertThat(pace.openings()).isEqualTo(Openings.YIELDING);

        assertThat(begunInLastOf(100, () -> pace.tick(0, 600, false))).isEqualTo(1_000);
        assertThat(pace.openings()).isEqualTo(Openings.USUAL);
    }

    @Test
    void theyYieldToAClientWhoseWindowIsFull() {
        assertThat(begunInLastOf(10, () -> pace.tick(0, 32, true))).isEqualTo(24);
    }

    @Test
    void theWindowIsNotNarrowedWhileSubscriptionsResume() {
        begunInLastOf(10, () -> pace.tick(80, 600, false));

        pace.noteResumed();
        assertThat(pace.openings()).isEqualTo(Openings.RESUMING);
        pace.noteHeld();
        assertThat(pace.openings()).isEqualTo(Openings.CHEAP);
    }

    /** A thousand arrive in each tick. */
    private int begunInLastOf(int ticks, Runnable tick) {
        for (int left = ticks; left > 0; left--) {
            begun = 0;
            tick.run();
            for (int arrival = 0; arrival < 1_000; arrival++) {
                pace.admit(() -> begun++);
            }
        }
        return begun;
    }
}
