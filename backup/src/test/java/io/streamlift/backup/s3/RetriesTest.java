package io.streamlift.backup.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RetriesTest {
    private final AtomicLong nanos = new AtomicLong();
    private final AtomicInteger attempts = new AtomicInteger();
    private final Retries retries = new Retries(_ -> {}, nanos::get);

    @Test
    void aServerThatHangsIsGivenUpHalfAMinuteAfterTheFirstFailure() {
        assertThatThrownBy(() -> retries.of(() -> failAfter(Duration.ofSeconds(30))))
                .hasMessage("no answer");

        assertThat(attempts).hasValue(2);
    }

    @Test
    void aLongUploadThatIsCutOffIsRepeated() {
        assertThat(retries.of(() -> attempts.get() == 0 ? failAfter(Duration.ofMinutes(4)) : "stored"))
                .isEqualTo("stored");
    }

    private String failAfter(Duration time) {
        attempts.incrementAndGet();
        nanos.addAndGet(time.toNanos());
        throw new IllegalStateException("no answer");
    }
}
