package io.streamlift.node.loop;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.node.stats.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Work that a node does in pass after pass, such as a scan of its replicas. A pass is a chain of steps, each of which waits for callbacks. So
 * that one lost callback cannot stop the work for good, a step that is overdue is run again, and then given twice as long.
 *
 * <p>No progress is discarded. The pass keeps its place, and whichever attempt at a step ends first carries it on. So a step must be safe to
 * run twice, even side by side, and must leave its results to the step that follows it.
 */
public final class Recurring {
    private static final Logger LOG = LoggerFactory.getLogger(Recurring.class);

    static final long PATIENCE_MILLIS = 120_000;

    public interface Step {
        /** Must end by calling one method of the attempt, now or later. */
        void run(Attempt attempt);
    }

    /** A step of the pass under way. */
    private static final class Position {
        final Step step;
        long patienceMillis;
        long overdueMillis = Long.MAX_VALUE;

        /** How many attempts at it have yet to end. */
        int open;

        Position(Step step, long patienceMillis) {
            this.step = step;
            this.patienceMillis = patienceMillis;
        }
    }

    /** One run of a step. */
    public final class Attempt {
        private final Position of;
        private boolean ended;

        private Attempt(Position of) {
            this.of = of;
        }

        /** Goes on with another step after a pause, or at once if that is 0. */
        public void next(long pauseMillis, Step step) {
            if (isFirstToEnd()) {
                moveTo(new Position(step, PATIENCE_MILLIS), pauseMillis);
            }
        }

        /** Goes on with a step that must not run twice, and may rightly take any time. Only the age of the pass shows if it hangs. */
        public void nextOnce(Step step) {
            if (isFirstToEnd()) {
                moveTo(new Position(step, Long.MAX_VALUE / 2), 0);
            }
        }

        /** Ends the pass, and then runs the task, unless another attempt has carried the pass on. */
        public void endPass(Runnable then) {
            if (isFirstToEnd()) {
                position = null;
                passes.stats.set(age, 0);
                then.run();
            }
        }

        private boolean isFirstToEnd() {
            check(!ended, "an attempt at a step ends once");
            ended = true;
            of.open--;
            boolean first = of.equals(position);
            passes.stats.add(Stat.PASS_STEPS_UNANSWERED, first ? of.open : -1);
            return first;
        }
    }

    private final Passes passes;
    private final String name;
    private final Stat age;
    private @Nullable Position position;
    private long beganMillis;

    Recurring(Passes passes, String name, Stat age) {
        this.passes = passes;
        this.name = name;
        this.age = age;
    }

    public boolean isUnderWay() {
        return position != null;
    }

    /** Begins a pass. None may be under way. */
    public void begin(Step first) {
        check(position == null, "one pass runs at a time");
        beganMillis = passes.nowMillis();
        moveTo(new Position(first, PATIENCE_MILLIS), 0);
    }

    void tick() {
        Position present = position;
        if (present == null) {
            return;
        }
        passes.stats.set(age, (passes.nowMillis() - beganMillis) / 1000);
        if (passes.nowMillis() >= present.overdueMillis) {
            LOG.warn("A step of {} has not ended in {} s, so it is run again", name, present.patienceMillis / 1000);
            passes.stats.count(Stat.PASS_STEPS_REPEATED);
            present.patienceMillis *= 2;
            attempt(present);
        }
    }

    private void moveTo(Position next, long pauseMillis) {
        position = next;
        if (pauseMillis == 0) {
            attempt(next);
        } else {
            passes.host.schedule(pauseMillis, () -> attempt(next));
        }
    }

    private void attempt(Position at) {
        if (!passes.isStopped()) {
            at.overdueMillis = passes.nowMillis() + at.patienceMillis;
            at.open++;
            at.step.run(new Attempt(at));
        }
    }
}
