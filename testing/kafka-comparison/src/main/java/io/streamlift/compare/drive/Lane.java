package io.streamlift.compare.drive;

import io.streamlift.workload.check.Checker;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.measure.Sample;
import io.streamlift.workload.schedule.Arrivals;
import io.streamlift.workload.schedule.Schedule;
import io.streamlift.workload.traffic.Stage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;

/**
 * One sending thread. Every lane plays the whole seeded schedule and skips the streams of the others, so that together
 * they offer exactly its load with no queue between them, and neither client is held back by one caller's speed.
 */
final class Lane implements Arrivals, AutoCloseable {
    private final int index;
    private final Stage stage;
    private final Store store;
    private final Schedule schedule;
    private final ExecutorService thread;
    private final LongAdder begun = new LongAdder();
    private final LongAdder ended = new LongAdder();
    private CompletableFuture<?> playing = CompletableFuture.completedFuture(null);

    Lane(int index, Stage stage, Store store, long seed) {
        this.index = index;
        this.stage = stage;
        this.store = store;
        this.schedule = new Schedule(seed, stage.population(), this);
        this.thread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("lane-" + index).daemon().factory());
    }

    /** Plays this stretch after those given before, and returns at once. */
    void play(Phase phase, long from, long until) {
        playing = playing.thenRunAsync(() -> schedule.play(phase, from, until), thread);
    }

    /** Whether all has been sent and answered. Throws if the sending did. */
    boolean isIdle() {
        if (!playing.isDone()) {
            return false;
        }
        playing.join();
        return ended.sum() == begun.sum();
    }

    @Override
    public void append(long at, int stream) {
        if (stream % Driver.LANES != index) {
            return;
        }
        stage.recorder().answered(Sample.LAG, stream, at, stage.clock().sleepUntil(at));
        int ticket = stage.checker().sending(stream, Checker.ANY_POSITION, at);
        begun.increment();
        var _ = store.append(index, stream, stage.checker().eventOf(ticket)).whenComplete((position, error) -> {
            long now = stage.clock().now();
            if (error == null) {
                stage.checker().acknowledged(ticket, position);
                stage.recorder().answered(Sample.APPEND, stream, at, now);
            } else {
                stage.recorder().failed(Sample.APPEND, stream, at, now);
                stage.remarks().omit("an append: " + error.getMessage());
            }
            ended.increment();
        });
    }

    @Override
    public void race(long at, int stream, int racers) {
        throw onlyAppends();
    }

    @Override
    public void read(long at, int stream, int pages, double start) {
        throw onlyAppends();
    }

    @Override
    public void subscribe(long at, int stream, int group) {
        throw onlyAppends();
    }

    @Override
    public void unsubscribe(long at, int stream, int group) {
        throw onlyAppends();
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private static IllegalArgumentException onlyAppends() {
        return new IllegalArgumentException("the comparison plays only plain appends to streams that exist");
    }
}
