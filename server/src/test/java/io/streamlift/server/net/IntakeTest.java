package io.streamlift.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** One loop, whose sockets are never empty. Whatever a peer sends waits for a pass, and an election takes a dozen. */
class IntakeTest {
    private static final int REQUEST_BYTES = 320;
    private static final int LEAST_BYTES = 64 << 10;
    private static final int MOST_BYTES = 1 << 20;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Executor loop = tasks::add;
    private long nowNanos;
    private final Intake intake = new Intake(loop, List.of(loop), () -> nowNanos, LEAST_BYTES, MOST_BYTES);

    @Test
    void aSlowLoopIsGivenSoLittleAtOnceThatAnElectionEndsInTime() {
        pass(100);

        long began = nowNanos;
        for (int i = 0; i < 12; i++) {
            assertThat(pass(100)).isPositive();
        }

        assertThat((nowNanos - began) / 1_000_000).isLessThan(1_200);
    }

    @Test
    void aLoopThatIsQuickAgainSoonGetsItsWholeLimitBack() {
        pass(100);

        for (int i = 0; i < 10; i++) {
            pass(5);
        }

        assertThat(pass(5) * REQUEST_BYTES).isGreaterThanOrEqualTo(MOST_BYTES);
    }

    @Test
    void readingResumesThoughTheLimitHasShrunkMeanwhile() {
        while (!intake.isFull()) {
            intake.handedOut(REQUEST_BYTES);
        }
        boolean[] resumed = {false};
        assertThat(intake.hasRoom(() -> resumed[0] = true)).isFalse();

        pass(0, 1_000_000_000);

        assertThat(resumed[0]).isTrue();
    }

    @Test
    void aConnectedClientDoesNotWaitBehindACrowdOfGreetings() {
        List<String> served = fillSlowLoop();
        for (int i = 0; i < 300; i++) {
            intake.queueGreeting(taking("greeting " + i, served));
        }
        assertThat(intake.hasRoom(taking("request", served))).isFalse();

        runLateUntil(() -> served.size() == 3);

        assertThat(served).containsExactly("request", "greeting 299", "greeting 298");
    }

    @Test
    void aFloodLocksOutNeitherOtherConnectionsNorNewOnes() {
        List<String> served = fillSlowLoop();
        flood(served);
        assertThat(intake.hasRoom(taking("request", served))).isFalse();
        intake.queueGreeting(taking("greeting", served));
        Runnable gone = taking("gone", served);
        intake.queueGreeting(gone);
        intake.forgetGreeting(gone);

        runLateUntil(() -> served.size() == 10);

        assertThat(served).contains("request", "greeting").doesNotContain("gone");
    }

    private List<String> fillSlowLoop() {
        pass(100);
        intake.handedOut(LEAST_BYTES);
        return new ArrayList<>();
    }

    private Runnable taking(String name, List<String> served) {
        return () -> {
            served.add(name);
            intake.handedOut(LEAST_BYTES);
        };
    }

    private void flood(List<String> served) {
        while (intake.hasRoom(() -> flood(served))) {
            taking("flood", served).run();
        }
    }

    private void runLateUntil(BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            nowNanos += 100_000_000;
            tasks.remove().run();
        }
    }

    private int pass(long microsForARequest) {
        return pass(microsForARequest, 0);
    }

    /** Reads until the intake is full, does that work, and returns how many requests it was. */
    private int pass(long microsForARequest, long pauseNanos) {
        int requests = 0;
        for (; !intake.isFull(); requests++) {
            tasks.add(() -> nowNanos += 1_000 * microsForARequest);
            intake.handedOut(REQUEST_BYTES);
        }
        nowNanos += pauseNanos;
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        return requests;
    }
}
