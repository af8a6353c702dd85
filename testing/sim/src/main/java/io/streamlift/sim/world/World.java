package io.streamlift.sim.world;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The one clock and the one queue of things to happen. A step takes no time; time passes between steps. */
public final class World {
    private record Step(long dueNanos, long order, Runnable action) implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            int byTime = Long.compare(dueNanos, other.dueNanos);
            return byTime != 0 ? byTime : Long.compare(order, other.order);
        }
    }

    /** Far above what any seed takes, so that a livelock fails instead of hanging. */
    private static final long MAX_STEPS = 30_000_000;

    private final PriorityQueue<Step> agenda = new PriorityQueue<>();
    private final Dice dice;
    private final Trace trace;
    private long nowNanos;
    private long planned;
    private long steps;
    private long fingerprint;

    public World(long seed, Trace trace) {
        this.dice = new Dice(seed);
        this.trace = trace;
    }

    public Dice forkDice() {
        return dice.fork();
    }

    public long nowNanos() {
        return nowNanos;
    }

    public long steps() {
        return steps;
    }

    public void after(Duration delay, Runnable action) {
        afterNanos(delay.toNanos(), action);
    }

    public void afterNanos(long delayNanos, Runnable action) {
        agenda.add(new Step(nowNanos + Math.max(0, delayNanos), planned++, action));
    }

    public void every(Duration period, Runnable action) {
        after(period, () -> {
            action.run();
            every(period, action);
        });
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Stops right after the step that makes the condition true, and says whether one did within the limit. */
    public boolean runUntil(BooleanSupplier condition, Duration limit) {
        long deadline = nowNanos + limit.toNanos();
        while (!condition.getAsBoolean()) {
            Step next = agenda.peek();
            if (next == null || next.dueNanos > deadline) {
                nowNanos = deadline;
                return false;
            }
            agenda.remove();
            nowNanos = next.dueNanos;
            mix(nowNanos);
            if (++steps > MAX_STEPS) {
                throw new Violation("progress", "still busy after %d steps".formatted(MAX_STEPS));
            }
            next.action.run();
        }
        return true;
    }

    /** Folds something that happened into the fingerprint. */
    public void mix(long value) {
        fingerprint = Long.rotateLeft(fingerprint ^ value, 23) * 0x9E3779B97F4A7C15L;
    }

    /** A hash of the time of every step and of every byte sent: equal for two runs only if they went the same way. */
    public long fingerprint() {
        return fingerprint;
    }

    public boolean isTracing() {
        return trace.isOn();
    }

    /** Traces something that concerns every stream, such as a fault. */
    public void note(Object actor, String what) {
        trace.write(nowNanos, actor, null, what);
    }

    /** Traces something about one stream. Callers on a hot path ask {@link #isTracing} first. */
    public void note(Object actor, Object stream, String what) {
        trace.write(nowNanos, actor, stream.toString(), what);
    }
}
