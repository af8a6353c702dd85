package io.streamlift.faults.load;

import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A bounded set of virtual threads that can be told to wind down. One that throws fails the run. */
final class Tasks {
    private final Recorder recorder;
    private final int bound;
    private final Semaphore room;
    private final CountDownLatch stop = new CountDownLatch(1);

    interface Task {
        void run() throws InterruptedException;
    }

    interface Chancy {
        void run(SplittableRandom random) throws InterruptedException;
    }

    Tasks(Recorder recorder, int bound) {
        this.recorder = recorder;
        this.bound = bound;
        this.room = new Semaphore(bound);
    }

    /** Drops the task if there is no room for it. */
    void offer(Task task) {
        if (room.tryAcquire()) {
            launch(task);
        }
    }

    void put(Task task) throws InterruptedException {
        room.acquire();
        launch(task);
    }

    /** Returns false, at once, when it is time to wind down. */
    boolean rest(long millis) throws InterruptedException {
        return !stop.await(millis, TimeUnit.MILLISECONDS);
    }

    /** Until it is time to wind down, offers the task to the workers at a steady rate, however long each takes. */
    void pace(int perSecond, SplittableRandom seeds, Tasks workers, Chancy task) throws InterruptedException {
        long began = recorder.now();
        long started = 0;
        while (rest(2)) {
            for (long due = (recorder.now() - began) * perSecond / 1_000_000; started < due; started++) {
                SplittableRandom random = seeds.split();
                workers.offer(() -> task.run(random));
            }
        }
    }

    void windDown() {
        stop.countDown();
    }

    boolean awaitIdle(Duration limit) throws InterruptedException {
        boolean idle = room.tryAcquire(bound, limit.toMillis(), TimeUnit.MILLISECONDS);
        if (idle) {
            room.release(bound);
        }
        return idle;
    }

    private void launch(Task task) {
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (InterruptedException | RuntimeException e) {
                recorder.expect(
                        Promise.RECORD, false, "no task throws " + e + " at " + Arrays.toString(e.getStackTrace()));
            } finally {
                room.release();
            }
        });
    }
}
