package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections offer appends of 1 KiB to a disk that flushes all that has gathered, and they drop what their windows have no room for. */
class DiskWindowTest {
    private static final int TICK_MILLIS = 50;

    private final LoadMonitor monitor = new LoadMonitor();
    private long nowMillis;
    private int gathered;
    private long gatheredSinceMillis;
    private int flushing;
    private long flushingSinceMillis;
    private long flushEndsMillis;
    private long worstWaitMillis;
    private long lastWaitMillis;
    private long stored;

    DiskWindowTest() {
        run(5, 1, 2, 1, 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 20, 200})
    void aSmallDiskThatIsOfferedTwiceWhatItWritesNeverSeemsStalledAndStaysBusy(int connections) {
        run(30, 6, connections, 1, 3);

        assertThat(worstWaitMillis).isLessThan(1_000);
        assertThat(stored).isGreaterThan(30 * 2_700);

        run(3, 1, connections, 1, 3);
        assertThat(monitor.window()).isEqualTo(Response.Window.MOST);
    }

    @Test
    void aHotStreamLosesNothingToADiskThatIsOnlySlowToAnswer() {
        run(30, 4, 1, 400, 100);

        assertThat(stored + flushing + gathered).isGreaterThanOrEqualTo(30 * 4_000);
    }

    @Test
    void aStallDoesNotCutTheWindow() {
        flushEndsMillis = nowMillis + 3_000;

        run(2, 1, 1, 1, 100);

        assertThat(monitor.window()).isEqualTo(Response.Window.MOST);
    }

    private void run(int seconds, int offeredAMilli, int connections, long latencyMillis, int writtenAMilli) {
        worstWaitMillis = 0;
        stored = 0;
        for (int tick = 0; tick < seconds * 1_000 / TICK_MILLIS; tick++) {
            long waitMillis = 0;
            int mostOpen = 0;
            for (int i = 0; i < TICK_MILLIS; i++, nowMillis++) {
                gatheredSinceMillis = gathered == 0 ? nowMillis : gatheredSinceMillis;
                gathered += Math.clamp((long) connections * monitor.window() - gathered - flushing, 0, offeredAMilli);
                mostOpen = Math.max(mostOpen, gathered + flushing);
                waitMillis = Math.max(waitMillis, flushing == 0 ? 0 : nowMillis - flushingSinceMillis);
                if (nowMillis >= flushEndsMillis) {
                    stored += flushing;
                    lastWaitMillis = flushing == 0 ? lastWaitMillis : nowMillis - flushingSinceMillis;
                    flushing = gathered;
                    flushingSinceMillis = gatheredSinceMillis;
                    flushEndsMillis = nowMillis + latencyMillis + flushing / writtenAMilli;
                    gathered = 0;
                }
            }
            worstWaitMillis = Math.max(worstWaitMillis, waitMillis);
            long backlogBytes = 1_024L * (gathered + flushing);
            int busiest = Math.ceilDiv(mostOpen, connections);
            monitor.judgeDisk(
                    new DiskWindow.Sample(
                            TICK_MILLIS, waitMillis, lastWaitMillis, latencyMillis, backlogBytes, busiest),
                    1,
                    connections);
            var input = new LoadMonitor.Input(1, 0, 0, connections);
            monitor.tick(new LoadMonitor.Sample(TICK_MILLIS, 0, waitMillis, mostOpen, false, false, input));
        }
    }
}
