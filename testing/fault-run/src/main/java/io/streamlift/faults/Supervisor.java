package io.streamlift.faults;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.faults.load.Waves;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;

/** Sees that a run gets a verdict even if it throws or hangs. What was recorded until then may well show the cause, so it is still checked. */
record Supervisor(Recorder recorder, Duration longestSilence) {
    /** Only a script that returns has its record marked as finished. One that announces nothing for too long is left behind. */
    void run(Waves.Procedure script) throws InterruptedException {
        Thread thread = Thread.ofPlatform().name("script").daemon().start(() -> {
            try {
                script.run();
                recorder.add(new Entry.Finished(recorder.now()));
            } catch (IOException | InterruptedException | RuntimeException e) {
                fail("throw " + e, e.getStackTrace());
            }
        });
        while (!thread.join(Duration.ofMillis(100))) {
            if (recorder.microsSinceAnnouncement() / 1000 > longestSilence.toMillis()) {
                fail("hang", thread.getStackTrace());
                return;
            }
        }
    }

    private void fail(String how, StackTraceElement[] stack) {
        recorder.expect(Promise.RECORD, false, "the run does not " + how + " at " + Arrays.toString(stack));
    }
}
