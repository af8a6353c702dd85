package io.streamlift.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OsTest {
    /** A cluster that took it for running again would not start it, and then report that it had exited. */
    @Test
    void aProcessThatHasEndedStaysEndedWhileItIsReaped() throws Exception {
        for (int i = 0; i < 300; i++) {
            Process process = new ProcessBuilder("sleep", "60").start();
            ProcessHandle handle = process.toHandle();
            handle.destroyForcibly();
            while (!Os.hasEnded(handle)) {
                Thread.onSpinWait();
            }
            do {
                assertThat(Os.hasEnded(handle)).as("after kill %d", i).isTrue();
            } while (process.isAlive());
        }
    }
}
