package io.streamlift.backup.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WorkersTest {
    private final IllegalStateException failure = new IllegalStateException("no answer");

    @Test
    void aTasksFailureIsThrownAtTheEnd() {
        assertThatThrownBy(() -> Workers.run(2, workers -> workers.start(this::fail)))
                .isSameAs(failure);
    }

    @Test
    void aFailureThatTheStarterSharesWithATaskIsThrownAsItIsOnceThatTaskHasEnded() {
        Semaphore starterFails = new Semaphore(0);
        AtomicBoolean ended = new AtomicBoolean();

        assertThatThrownBy(() -> Workers.run(2, workers -> {
                    workers.start(() -> {
                        starterFails.acquireUninterruptibly();
                        ended.set(true);
                        fail();
                    });
                    starterFails.release();
                    fail();
                }))
                .isSameAs(failure);

        assertThat(ended).isTrue();
    }

    private void fail() {
        throw failure;
    }
}
