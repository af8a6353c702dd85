package io.streamlift.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WarningsTest {
    private final List<String> log = new ArrayList<>();
    private final Warnings warnings = new Warnings(line -> log.add("WARN " + line), line -> log.add("INFO " + line));
    private final Map<String, Long> figures = new HashMap<>(Map.of(
            "registry_connected",
            1L,
            "registry_relayed",
            0L,
            "peer_cut",
            0L,
            "requests_overloaded_total",
            0L,
            "requests_timed_out_total",
            0L,
            "history_damaged_total",
            0L,
            "disk_size_bytes",
            100L,
            "disk_free_bytes",
            90L));

    @Test
    void aDiskThatOtherFilesHaveFilledIsNamed() {
        figures.putAll(Map.of("disk_used_bytes", 1L, "disk_free_bytes", 8L));

        pass(30);

        assertThat(log).singleElement().asString().startsWith("WARN The disk is over 90% full");
    }

    @Test
    void anHourOfComingAndGoingTakesTwoLines() {
        pass(5);
        for (int burst = 0; burst < 120; burst++) {
            figures.merge("requests_overloaded_total", 1_000L, Long::sum);
            pass(30);
        }
        assertThat(log).singleElement().asString().startsWith("WARN Refusing requests");

        pass(60);

        assertThat(log).hasSize(2).endsWith("INFO No request has been refused for a minute");
    }

    @Test
    void anElectionInTheRegistryIsNotWorthALineButAnOutageIs() {
        pass(5);
        figures.put("registry_connected", 0L);
        pass(5);
        assertThat(log).isEmpty();

        pass(5);

        assertThat(log).singleElement().asString().startsWith("WARN No registry leader");
    }

    private void pass(int seconds) {
        for (long millis = 0; millis < 1000L * seconds; millis += Warnings.CHECK_MILLIS) {
            warnings.check(Map.copyOf(figures));
        }
    }
}
