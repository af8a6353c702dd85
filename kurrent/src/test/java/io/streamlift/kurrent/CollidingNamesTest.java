package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.kurrent.schema.Name;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CollidingNamesTest {
    private static final int BITS = 15;

    @Test
    void aBatchDoesNotCompareEachNameWithAllBeforeIt() {
        Map<Name, Integer> queues = BatchAppendCall.byStream();
        long begunNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

        for (int i = 0; i < 1 << BITS; i++) {
            // "Aa" and "BB" have one hash code.
            queues.put(
                    GrpcFuzzTest.name(Integer.toBinaryString(i | 1 << BITS)
                            .replace("0", "Aa")
                            .replace("1", "BB")),
                    i);
        }

        assertThat(queues).hasSize(1 << BITS);
        assertThat(Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - begunNanos))
                .isLessThan(Duration.ofSeconds(4));
    }
}
