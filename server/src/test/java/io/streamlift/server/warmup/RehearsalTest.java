package io.streamlift.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void itReachesWhatAWaveAndAFailoverNeed() {
        Map<String, Long> reached = Rehearsal.play(() -> {}, 200);

        assertThat(reached.get("first_terms_total")).isGreaterThan(200);
        assertThat(List.of(
                        "moves_promoted_total",
                        "imported_bytes_total",
                        "copies_dropped_total",
                        "handovers_total",
                        "peers_lost_total",
                        "follower_mismatches_total",
                        "appends_conflicted_total",
                        "deliveries_total",
                        "reads_total"))
                .allSatisfy(name -> assertThat(reached.get(name)).as(name).isPositive());
    }
}
