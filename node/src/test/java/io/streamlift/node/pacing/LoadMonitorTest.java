package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.Fitness;
import org.junit.jupiter.api.Test;

class LoadMonitorTest {
    private static final int MANY_CALLS = 2_000;

    private final LoadMonitor monitor = new LoadMonitor();

    LoadMonitorTest() {
        assertThat(monitor.fitness()).isEqualTo(Fitness.BUSY);
        run(3_000, 0, 0, 0);
    }

    @Test
    void noiseChangesNothing() {
        for (int second = 0; second < 60; second++) {
            run(1, 200, 200, 100);
            assertThat(monitor.fitness()).isEqualTo(Fitness.FIT);
            assertThat(monitor.window()).isEqualTo(Response.Window.MOST);
            run(750, 2, 2, 100);
        }
    }

    @Test
    void oneLongPauseMakesItBusyButNotSlow() {
        run(1, 8_000, 8_000, 0);
        assertThat(monitor.fitness()).isEqualTo(Fitness.BUSY);

        run(2_000, 0, 0, 0);
        assertThat(monitor.fitness()).isEqualTo(Fitness.FIT);
    }

    @Test
    void theWindowSettlesWhereTheLoopIsPromptAndOverloadIsNotSlowness() {
        // Ten connections fill their windows, and a hundred requests in flight make the loop a millisecond late.
        for (int tick = 0; tick < 200; tick++) {
            run(1, monitor.window() / 10, 0, 10 * monitor.window());
        }

        assertThat(monitor.window()).isBetween(130, 170);
        assertThat(monitor.fitness()).isEqualTo(Fitness.BUSY);
    }

    @Test
    void theBurstAfterALostPeerCutsNoWindowButALastingOverloadDoes() {
        monitor.noteLostPeer();
        run(1_500, 80, 0, 3 * MANY_CALLS);
        assertThat(monitor.window()).isEqualTo(Response.Window.MOST);

        for (int tick = 0; tick < 30; tick++) {
            monitor.noteLostPeer();
            run(1, 80, 0, 3 * MANY_CALLS);
        }
        assertThat(monitor.window()).isEqualTo(Response.Window.LEAST);
    }

    /** The host takes over half of the time, and a hot stream's requests gather in each stall. */
    @Test
    void frequentStallsLeaveTheWindowOpenWhileTheLoopCatchesUpBetweenThem() {
        for (int round = 0; round < 50; round++) {
            for (long lateMillis : new long[] {4, 90, 8, 40, 70, 3, 12, 85, 30, 60, 6}) {
                run(1, lateMillis, lateMillis, 800);
                assertThat(monitor.window()).isEqualTo(Response.Window.MOST);
            }
        }
    }

    /** Its loop is late at every tick, with or without the few hundred requests that a hot stream then has open. */
    @Test
    void aStarvedHostLeavesTheWindowOpen() {
        for (int round = 0; round < 20; round++) {
            run(1_000, 20, 10, 400);
            run(1_000, 30, 10, 700);
            assertThat(monitor.window()).isEqualTo(Response.Window.MOST);
        }
    }

    @Test
    void aCrowdFromOneConnectionIsCutNoFurtherThanEndsIt() {
        for (int tick = 0; tick < 20; tick++) {
            monitor.judgeDisk(new DiskWindow.Sample(130, 0, 0, 0, 0, 3_000), 1, 1);
            run(1, 80, 0, 3_000);
        }

        assertThat(monitor.window()).isEqualTo(512);
    }

    @Test
    void aLargeCrowdHasItsWindowCutThoughSomeTicksArePrompt() {
        for (int tick = 0; tick < 30; tick++) {
            run(1, tick % 3 == 0 ? 5 : 80, 0, 10 * monitor.window());
        }

        assertThat(monitor.window()).isLessThan(300);
    }

    @Test
    void aDiskThatIsSlowToAnswerLeavesRoomForAHotStream() {
        run(5_000, 0, 600, 3_300);

        assertThat(monitor.window()).isEqualTo(Response.Window.MOST);
    }

    @Test
    void aSlowDiskMakesItSlowAndLeavesTheWindowOpen() {
        run(2_000, 0, 300, MANY_CALLS);

        assertThat(monitor.isStruggling()).isTrue();
        assertThat(monitor.fitness()).isEqualTo(Fitness.SLOW);
        assertThat(monitor.window()).isEqualTo(Response.Window.MOST);
    }

    @Test
    void theWindowSettlesWhereADiskThatIsGivenTooMuchIsNotTakenForStalled() {
        // Twenty connections fill their windows, and the disk writes twenty requests a millisecond.
        for (int tick = 0; tick < 20; tick++) {
            run(1, 0, monitor.window(), 20 * monitor.window());
        }

        assertThat(monitor.window()).isBetween(250, 350);
    }

    @Test
    void eachRelapseDoublesTheWaitToBeFit() {
        for (long waitMillis = 2_000; waitMillis <= 16_000; waitMillis *= 2) {
            run(3_000, 0, 300, 0);
            run(waitMillis, 0, 0, 0);
            assertThat(monitor.fitness()).isEqualTo(Fitness.SLOW);
            assertThat(monitor.isStruggling()).isFalse();
            run(1_100, 0, 0, 0);
            assertThat(monitor.fitness()).isEqualTo(Fitness.FIT);
        }
    }

    @Test
    void aNodeWhoseDiskHasRecoveredIsNotSlowForAsLongAsSomeCallsWaitForOthers() {
        run(3_000, 0, 300, 0);
        for (int second = 0; second < 600; second++) {
            run(950, 0, 0, 0);
            monitor.tick(new LoadMonitor.Sample(50, 0, 0, 0, false, true, LoadMonitor.Input.NONE));
        }

        assertThat(monitor.fitness()).isEqualTo(Fitness.BUSY);
    }

    @Test
    void aCrowdThatTheLoopCannotEvenReadIsHeldBackUntilItsRequestsAreFresh() {
        run(5_000, 0, 0, 0);
        // 256 connections each offer 20 requests a second, and may send a window a second. The loop reads 2,000 a
        // second.
        double unread = 0;
        int staleTicks = 0;
        for (int tick = 0; tick < 2_400; tick++) {
            unread = Math.max(0, unread + 256 * Math.min(20, monitor.window()) / 20.0 - 100);
            double waitSeconds = unread / 2_000;
            staleTicks += waitSeconds >= 2 ? 1 : 0;
            read(waitSeconds, 256);
        }

        assertThat(staleTicks).isZero();
        run(15_000, 0, 0, 0);
        assertThat(monitor.window()).isEqualTo(Response.Window.MOST);
    }

    @Test
    void whatAPauseHasLeftInTheSocketsDoesNotCutTheWindow() {
        run(5_000, 0, 0, 0);

        for (int tick = 0; tick < 4; tick++) {
            read(1, 256);
        }

        assertThat(monitor.window()).isEqualTo(Response.Window.MOST);
    }

    @Test
    void aFewConnectionsWhoseRequestsLieUnreadKeepTheLeastWindowAndMakeTheNodeBusy() {
        run(5_000, 0, 0, 0);

        for (int tick = 0; tick < 100; tick++) {
            read(1, 8);
        }

        assertThat(monitor.window()).isEqualTo(Response.Window.LEAST);
        assertThat(monitor.fitness()).isEqualTo(Fitness.BUSY);
    }

    @Test
    void theWindowReopensSoonOnceTheLoopHasTimeForItsCrowd() {
        for (int tick = 0; tick < 100; tick++) {
            read(1, 1_000);
        }
        assertThat(monitor.window()).isEqualTo(1);

        for (int tick = 0; tick < 50; tick++) {
            read(0, 1_000);
        }

        assertThat(monitor.window()).isGreaterThanOrEqualTo(Response.Window.LEAST);
    }

    private void read(double waitSeconds, int connections) {
        boolean late = waitSeconds > 0.5;
        // A node cannot see the first 200 ms of a wait in a socket.
        long seenMillis = (long) Math.max(0, 1_000 * waitSeconds - 200);
        var input = new LoadMonitor.Input(late ? 0 : 100, late ? 100 : 0, seenMillis, connections);
        monitor.tick(new LoadMonitor.Sample(50, 0, 0, 0, false, false, input));
    }

    private void run(long millis, long loopMillis, long diskMillis, int openCalls) {
        long tickMillis = 50 + loopMillis;
        for (long passed = 0; passed < millis; passed += tickMillis) {
            monitor.tick(new LoadMonitor.Sample(
                    tickMillis, loopMillis, diskMillis, openCalls, false, false, LoadMonitor.Input.NONE));
        }
    }
}
