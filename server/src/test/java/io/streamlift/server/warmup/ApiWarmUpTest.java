package io.streamlift.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class ApiWarmUpTest {
    /** One that was refused early would leave the rest of its path cold. */
    @Test
    void everyRequestGetsItsUsualAnswer() throws IOException {
        assertThat(ApiWarmUp.run()).isEmpty();
    }
}
