package io.streamlift.sim.world;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One life of one program: event loops that run a task at a time, interleaved at random with everything else. It can be
 * paused or killed between any two tasks.
 */
public final class SimProcess {
    private final World world;
    private final Dice dice;
    private final Consumer<RuntimeException> onEscape;
    private final List<Loop> loops = new ArrayList<>();
    private boolean alive = true;
    private boolean paused;
    private int slowdown = 1;
    private boolean preempted;

    /** Counts the calls that begin or end stuttering, so that an earlier one's timers do nothing. */
    private int stutterings;

    /** {@code onEscape} is given any exception that escapes a task. */
    public SimProcess(World world, Dice dice, Consumer<RuntimeException> onEscape) {
        this.world = world;
        this.dice = dice;
        this.onEscape = onEscape;
    }

    public Loop newLoop() {
        Loop loop = new Loop();
        loops.add(loop);
        return loop;
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Input and timers queue up until {@link #resume}. */
    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        loops.forEach(Loop::wake);
    }

    /** From now on each task takes this many times as long, as on a machine that is short of processor time. */
    public void slowDown(int times) {
        slowdown = times;
    }

    /** From now on it is stopped for that share of the time, for about so long at once, as on a crowded host. */
    public void stutter(Duration stop, double share) {
        preempt(++stutterings, stop.toNanos(), share);
    }

    public void stopStuttering() {
        stutterings++;
        setPreempted(false);
    }

    private void preempt(int stuttering, long meanNanos, double share) {
        if (alive && stuttering == stutterings) {
            setPreempted(!preempted);
            double nanos = preempted ? (double) meanNanos : (double) meanNanos * (1 - share) / share;
            world.afterNanos((long) (nanos * dice.between(50, 150) / 100), () -> preempt(stuttering, meanNanos, share));
        }
    }

    private void setPreempted(boolean isPreempted) {
        preempted = isPreempted;
        loops.forEach(Loop::wake);
    }

    public List<Loop> loops() {
        return List.copyOf(loops);
    }

    public void kill() {
        alive = false;
        loops.forEach(loop -> loop.tasks.clear());
    }

    /** One thread of the process. */
    public final class Loop implements Executor {
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private final Runnable turn = this::runOne;
        private boolean awake;

        @Override
        public void execute(Runnable task) {
            if (alive) {
                tasks.add(task);
                wake();
            }
        }

        public void schedule(long delayMillis, Runnable task) {
            world.afterNanos(delayMillis * 1_000_000, () -> execute(task));
        }

        private void wake() {
            if (!awake && !paused && !preempted && !tasks.isEmpty()) {
                awake = true;
                // Now and then a thread loses its core, which lets input pile up and other threads overtake it.
                world.afterNanos(
                        dice.chance(0.005) ? dice.between(100_000, 3_000_000) : slowdown * dice.between(500, 20_000),
                        turn);
            }
        }

        private void runOne() {
            Runnable task = paused || preempted ? null : tasks.poll();
            if (task != null) {
                try {
                    task.run();
                } catch (RuntimeException e) {
                    onEscape.accept(e);
                }
            }
            awake = false;
            wake();
        }
    }
}
