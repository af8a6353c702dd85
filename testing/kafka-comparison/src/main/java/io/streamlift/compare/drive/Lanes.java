package io.streamlift.compare.drive;

import io.streamlift.workload.format.Phase;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.traffic.RunClock;
import io.streamlift.workload.traffic.Stage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Keeps the lanes supplied with load that has no gaps. Its methods return just before what they have sent runs out. */
final class Lanes implements AutoCloseable {
    private static final long NOTICE_NANOS = RunClock.SECOND / 20;
    private static final long PATIENCE_NANOS = 300 * RunClock.SECOND;

    private final RunClock clock;
    private final List<Lane> lanes;
    private long sentUntil;

    Lanes(Stage stage, Store store, long seed) {
        clock = stage.clock();
        lanes = IntStream.range(0, Driver.LANES)
                .mapToObj(index -> new Lane(index, stage, store, seed))
                .toList();
        sentUntil = clock.now() + NOTICE_NANOS;
    }

    long sentUntil() {
        return sentUntil;
    }

    void play(Phase phase) {
        send(phase, RunClock.nanos(phase.seconds()));
    }

    /** Makes the change, and plays the phase until it has been made. */
    void playDuring(Runnable change, Phase phase) {
        long start = sentUntil;
        CompletableFuture<Void> changed = CompletableFuture.runAsync(
                () -> {
                    clock.sleepUntil(start);
                    change.run();
                },
                Thread.ofPlatform().name("change").daemon()::start);
        while (!changed.isDone()) {
            if (sentUntil - start > PATIENCE_NANOS) {
                throw new IllegalStateException(
                        "the change has not ended in " + Words.seconds(RunClock.seconds(PATIENCE_NANOS)));
            }
            send(phase, NOTICE_NANOS);
        }
        changed.join();
    }

    void awaitAnswers() {
        if (!clock.await(() -> lanes.stream().allMatch(Lane::isIdle), sentUntil + PATIENCE_NANOS)) {
            throw new IllegalStateException("some appends were never answered");
        }
    }

    @Override
    public void close() {
        lanes.forEach(Lane::close);
    }

    private void send(Phase phase, long nanos) {
        long from = sentUntil;
        sentUntil += nanos;
        lanes.forEach(lane -> lane.play(phase, from, from + nanos));
        clock.sleepUntil(sentUntil - NOTICE_NANOS);
    }
}
