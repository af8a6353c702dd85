package io.streamlift.storage;

import io.streamlift.storage.engine.Workers;
import io.streamlift.storage.task.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Runs storage's tasks one at a time in a seeded order, on a clock that jumps to the next timer. */
public final class ShuffledTasks implements Executor, Scheduler {
    private record Timer(long dueMillis, Runnable task) {}

    private final RandomGenerator random;
    private final List<Runnable> ready = new ArrayList<>();
    private final List<Timer> timers = new ArrayList<>();
    private long nowMillis;

    public ShuffledTasks(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public void execute(Runnable task) {
        ready.add(task);
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        timers.add(new Timer(nowMillis + delayMillis, task));
    }

    public Workers workers() {
        return Workers.sharing(this, this);
    }

    /** An executor that keeps its own tasks in order, as a shard's loop does. */
    public Executor newLoop() {
        Queue<Runnable> queue = new ArrayDeque<>();
        return task -> {
            queue.add(task);
            execute(() -> queue.remove().run());
        };
    }

    public boolean hasReady() {
        return !ready.isEmpty();
    }

    public void step() {
        if (!ready.isEmpty()) {
            ready.remove(random.nextInt(ready.size())).run();
        }
    }

    public void fireNextTimer() {
        timers.sort(Comparator.comparingLong(Timer::dueMillis));
        if (!timers.isEmpty()) {
            Timer timer = timers.removeFirst();
            nowMillis = timer.dueMillis();
            timer.task().run();
        }
    }

    /** Runs everything that needs no time to pass. */
    public void drain() {
        while (!ready.isEmpty()) {
            step();
        }
    }

    public void runFor(long millis) {
        long until = nowMillis + millis;
        for (drain(); timers.stream().anyMatch(timer -> timer.dueMillis() <= until); drain()) {
            fireNextTimer();
        }
        nowMillis = until;
    }

    /** Lets time pass until storage has nothing left to do. */
    public void idle() {
        for (drain(); !timers.isEmpty(); drain()) {
            fireNextTimer();
        }
    }
}
