package io.streamlift.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class IdleGcTest {
    @Test
    void collectsAsTheCacheEmptiesAndNeverUnderSteadyLoadOrAtRest() {
        AtomicLong cached = new AtomicLong();
        List<Long> collectedAt = new ArrayList<>();
        IdleGc ebb = new IdleGc(cached::get, () -> collectedAt.add(cached.get()));
        for (long replicas : List.of(3_000L, 0L, 100_000L, 60_000L, 90_000L, 20_000L, 15_000L, 0L, 0L, 10L, 0L)) {
            cached.set(replicas);
            ebb.check();
        }
        assertThat(collectedAt).containsExactly(20_000L, 0L);
    }
}
