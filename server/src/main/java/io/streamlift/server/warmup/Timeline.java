package io.streamlift.server.warmup;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;

/** The rehearsal's clock, and the tasks that wait for it. Time passes only from one task to the next. */
final class Timeline {
    /** What a message takes, and a flush. */
    static final long HOP_MICROS = 300;

    private static final long START_MILLIS = 1_700_000_000_000L;

    private record Task(long dueMicros, long number, Runnable work) {}

    final SplittableRandom random = new SplittableRandom(1);

    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueMicros).thenComparingLong(Task::number));
    private long nowMicros;
    private long numbers;

    long nanoTime() {
        return 1_000 * nowMicros;
    }

    long wallMillis() {
        return START_MILLIS + nowMicros / 1_000;
    }

    UUID newId() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    /** Tasks that are due together run in the order given. */
    void after(long micros, Runnable work) {
        tasks.add(new Task(nowMicros + micros, numbers++, work));
    }

    void runFor(long millis) {
        long endMicros = nowMicros + 1_000 * millis;
        while (!tasks.isEmpty() && tasks.element().dueMicros() <= endMicros) {
            Task next = tasks.remove();
            nowMicros = next.dueMicros();
            next.work().run();
        }
        nowMicros = endMicros;
    }
}
