package io.streamlift.faults.nemesis;

import io.streamlift.faults.history.Entry;
import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** The episodes that step a node's time of day. Each ends with a failover, so that retries meet another clock. */
record ClockFaults(Stage stage) {
    /** Twice this is still within the 30 s by which clocks may differ and not count as wrong. */
    private static final long SMALL_MILLIS = 14_000;

    private static final long LARGE_MILLIS = Duration.ofDays(1).toMillis();

    /** A node reads its fault file every 20 ms, unless the machine is busy. */
    private static final int NOTICED_MILLIS = 1_000;

    /** Long enough for the node to go round its streams once, looking for events to free. */
    private static final int WRONG_BOOT_MILLIS = 35_000;

    /** The steps are timed as if there were no fault, since P4 trusts no clock. */
    void step(LocalProcess node, SplittableRandom random) throws InterruptedException, IOException {
        long millis = (random.nextBoolean() ? SMALL_MILLIS : LARGE_MILLIS) * (random.nextBoolean() ? 1 : -1);
        long start = stage.recorder.now();
        stage.span(true, 3_000, () -> {
            set(node, millis);
            Thread.sleep(3_000);
            set(node, -millis);
        });
        stage.load.survey().appendToSteadyStreams();
        stage.kill(List.of(node));
        stage.recorder.add(new Entry.WrongClock(start, stage.recorder.now(), 2 * Math.abs(millis) * 1000));
        stage.load.survey().retryThoseAppends();
    }

    void bootWrong(LocalProcess node, SplittableRandom random) throws InterruptedException, IOException {
        stage.stop(node);
        set(node, random.nextBoolean() ? LARGE_MILLIS : -LARGE_MILLIS);
        stage.start(node);
        Thread.sleep(WRONG_BOOT_MILLIS + random.nextInt(3_000));
        set(node, 0);
        Thread.sleep(NOTICED_MILLIS);
        if (stage.operator.awaitHealth()) {
            stage.load.survey().appendToSteadyStreams();
            stage.span(false, 3_000, () -> stage.stop(node));
            stage.load.survey().retryThoseAppends();
        }
    }

    private void set(LocalProcess node, long offsetMillis) {
        stage.say("set the clock of " + node + " to the true time " + String.format("%+d s", offsetMillis / 1000));
        stage.cluster.faults().setClockOffset(node, offsetMillis);
    }
}
