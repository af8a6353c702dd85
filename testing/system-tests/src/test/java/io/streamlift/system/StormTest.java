package io.streamlift.system;

import static io.streamlift.system.TrialTest.bench;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import tools.jackson.databind.JsonNode;

/**
 * Failovers, returns and reconnections of real processes, under load and during waves. A trial passes only if every answer
 * was right. The latency targets need a quiet machine, so {@code bench storm --strict} checks those.
 */
class StormTest {
    @Test
    void streamsWithNoFaultedNodeSeeNoFailureAndTheOthersFailOver() {
        JsonNode figures = bench("storm --streams 2000 --tails 4000 --rate 400 --reads 4000 --seconds 10");

        assertThat(List.of("disconnected", "reconnect", "reconnected", "pause", "partition", "kill"))
                .as(figures.toString())
                .allMatch(
                        phase -> figures.get(phase + "_unfaulted_append_p99_ms").asDouble() > 0)
                .allMatch(phase -> figures.get(phase + "_unfaulted_failed").asLong() == 0);
        assertThat(List.of("pause", "partition", "kill"))
                .as(figures.toString())
                .allMatch(fault -> figures.get(fault + "_first_append_streams").asLong() > 0)
                .allMatch(fault -> figures.get(fault + "_first_append_failed").asLong() == 0);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void everyStreamFailsOverThoughItsCallersNeverBackOff() {
        JsonNode figures = bench("stampede --streams 6000 --slowdown 1");

        assertThat(figures.get("streams_waiting").asLong()).isZero();
    }
}
