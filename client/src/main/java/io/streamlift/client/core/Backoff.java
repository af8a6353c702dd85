package io.streamlift.client.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/** The calls that pause before their next attempt, each for a random time that grows with its setbacks. */
final class Backoff {
    /** The sequence number keeps calls that are due together in the order they were paused. */
    record Pause(long untilMillis, long sequence, Call call, boolean rationed) {}

    private final SplittableRandom random;
    private final Queue<Pause> paused =
            new PriorityQueue<>(Comparator.comparingLong(Pause::untilMillis).thenComparingLong(Pause::sequence));
    private long pauses;

    Backoff(SplittableRandom random) {
        this.random = random;
    }

    /** A call that is {@code rationed} must afterwards wait for its turn from {@link RetryBudgets} too. */
    void add(Call call, boolean rationed, long nowMillis) {
        long longest = Math.min(call.maxPauseMillis(), Math.max(4, 1L << Math.min(call.setbacks - 1, 20)));
        addUntil(call, rationed, nowMillis + random.nextLong(longest / 2, longest + 1));
    }

    void addUntil(Call call, boolean rationed, long untilMillis) {
        paused.add(new Pause(Math.min(untilMillis, call.deadlineMillis), pauses++, call, rationed));
    }

    long nextDueMillis() {
        return paused.isEmpty() ? Long.MAX_VALUE : paused.element().untilMillis();
    }

    Pause removeNext() {
        return paused.remove();
    }

    List<Pause> removeAll() {
        List<Pause> all = new ArrayList<>();
        while (!paused.isEmpty()) {
            all.add(paused.remove());
        }
        return all;
    }
}
