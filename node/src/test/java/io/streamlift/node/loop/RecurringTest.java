package io.streamlift.node.loop;

import static io.streamlift.node.loop.Recurring.PATIENCE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.loop.Recurring.Attempt;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecurringTest {
    private final TimerHost timer = new TimerHost();
    private final Stats stats = new Stats();
    private final Passes passes = new Passes(timer.host, stats);
    private final Recurring work = passes.add("a scan", Stat.SWEEP_PASS_SECONDS);
    private final List<Attempt> attempts = new ArrayList<>();
    private final List<String> done = new ArrayList<>();

    @Test
    void anOverdueStepIsRunAgainInItsPlaceAndEverMoreSeldom() {
        work.begin(first -> {
            done.add("first page");
            first.next(0, attempts::add);
        });

        pass(PATIENCE_MILLIS - 1);
        assertThat(attempts).hasSize(1);
        pass(1);
        assertThat(attempts).hasSize(2);
        pass(2 * PATIENCE_MILLIS - 1);
        assertThat(attempts).hasSize(2);
        assertThat(stats.get(Stat.SWEEP_PASS_SECONDS)).isEqualTo(359);

        attempts.getLast().endPass(() -> done.add("end"));
        assertThat(done).containsExactly("first page", "end");
        assertThat(work.isUnderWay()).isFalse();
        assertThat(stats.get(Stat.SWEEP_PASS_SECONDS)).isZero();
        assertThat(stats.get(Stat.PASS_STEPS_UNANSWERED)).isOne();
    }

    @Test
    void aSlowAttemptStillCountsAndItsRepeatThenDoesNot() {
        work.begin(attempts::add);
        pass(PATIENCE_MILLIS);

        attempts.getFirst().next(0, _ -> done.add("after the slow one"));
        attempts.getLast().next(0, _ -> done.add("after the repeat"));

        assertThat(done).containsExactly("after the slow one");
        assertThat(stats.get(Stat.PASS_STEPS_UNANSWERED)).isZero();
    }

    @Test
    void neitherAPauseNorAStepThatMustRunOnceIsOverdue() {
        work.begin(first -> first.next(3 * PATIENCE_MILLIS, second -> second.nextOnce(attempts::add)));

        for (int i = 0; i < 20; i++) {
            pass(PATIENCE_MILLIS);
        }

        assertThat(attempts).hasSize(1);
        assertThat(stats.get(Stat.PASS_STEPS_REPEATED)).isZero();
    }

    private void pass(long millis) {
        timer.pass(millis);
        passes.tick();
    }
}
