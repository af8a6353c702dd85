package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.cli.Main;
import io.streamlift.local.FileTrees;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.assertj.core.util.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The subcommands of {@code bench}, on real processes at a small size. */
class TrialTest {
    @Test
    void aRestartIsTimedUntilTheNodeIsProven() {
        JsonNode figures = bench("restart --replicas 1200 --rate 200 --seconds 2");
        assertThat(figures.get("replicas").asInt()).isEqualTo(1200);
        assertThat(Stream.of("serving_seconds", "proven_seconds", "busiest_proven_seconds")
                        .map(name -> figures.get(name).asDouble()))
                .isSorted()
                .allMatch(seconds -> seconds > 0);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void anIdleNodeIsWatchedAtEachSize() {
        JsonNode figures = bench("idle --replicas 100,300 --rest 0 --seconds 1 --small");
        assertThat(figures.get("resident_mib_at_100").asInt()).isPositive();
        assertThat(figures.get("resident_mib_at_300").asInt()).isPositive();
    }

    @Test
    void followedStreamsAreTimedUnderEachFault() {
        JsonNode figures = bench("followers --streams 60 --rate 200 --seconds 1");
        assertThat(Stream.of("usual", "registry_failover", "paused", "slow_disk"))
                .allMatch(phase -> figures.get("followed_p99_" + phase + "_ms").asDouble() > 0);
    }

    @Test
    void everyInterfaceIsMeasured() {
        JsonNode figures = bench("interfaces --seconds 1 --subscribers 30");
        assertThat(figures.propertyNames())
                .filteredOn(name -> name.endsWith("_per_server_cpu_second"))
                .hasSize(15)
                .allMatch(name -> figures.get(name).asLong() > 0);
    }

    @Test
    void anOverloadIsComparedWithTheCeiling() {
        JsonNode figures = bench("overload --streams 60 --ceiling 200 --seconds 2 --large");
        assertThat(figures.get("best_goodput").asInt()).isEqualTo(200);
        assertThat(figures.propertyNames())
                .contains("overload_goodput_share", "served_p99_ms", "refusal_p99_ms", "normal_seconds");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aNodeIsRestartedIntoACrowd() {
        JsonNode figures =
                bench("crowd --streams 60 --tails 100 --connections 16 --rate 100 --seconds 3 --down 1 --spared-start");
        assertThat(figures.propertyNames()).contains("failed_appends", "failed_tails", "normal_seconds");
    }

    @Test
    void everySubscriptionIsCutAndResumed() {
        JsonNode figures = bench("resubscribe --streams 60 --tails 100 --rate 100 --seconds 1");
        assertThat(figures.get("caught_up_seconds").asDouble()).isPositive();
        assertThat(figures.get("worst_second_p99_ms").asDouble()).isPositive();
    }

    @Test
    void tailsCatchUpFromTheStartOfAStream() {
        JsonNode figures = bench("catch-up --tails 2 --rate 100 --behind 2 --seconds 1");
        assertThat(figures.get("caught_up_seconds").asDouble()).isPositive();
    }

    @Test
    void aLostNodeIsRepairedUnderLoad() {
        JsonNode figures = bench("repair --streams 300 --tails 100 --rate 200 --seconds 30");

        assertThat(figures.get("repaired_replicas").asLong())
                .isPositive()
                .isEqualTo(figures.get("lost_replicas").asLong());
    }

    @Test
    void aFailoverIsTimedForEachWayToLoseALeader() {
        JsonNode figures = bench("failover --streams 60 --tails 200 --rate 400 --seconds 4");
        assertThat(Stream.of("pause", "partition", "kill"))
                .allMatch(fault ->
                        figures.has(fault + "_first_append_p99_ms") && figures.has(fault + "_first_delivery_p99_ms"));
    }

    @Test
    void appendsAreTimedBesideASlowNode() {
        JsonNode figures = bench("slow-node --nodes 3 --streams 60 --tails 60 --rate 400 --seconds 2 --onset 1");
        assertThat(figures.get("append_p99_calm_ms").asDouble()).isPositive();
        assertThat(figures.get("append_p99_slowed_ms").asDouble())
                .as("a third of the appends go to a node that is stopped for 8 ms at once")
                .isGreaterThan(4);
    }

    @Test
    void aDistantRegistryIsTimedInAWaveOfPretendNodes() {
        JsonNode figures =
                bench("registry --nodes 3 --records 6000 --wave 6000 --lookups 100 --distance-ms 30 --no-faults");
        assertThat(figures.get("wave_streams_per_second").asDouble()).isPositive();
        assertThat(figures.get("wave_heartbeat_p99_ms").asDouble()).isGreaterThan(30);
    }

    static JsonNode bench(String arguments) {
        Path dir = ServerLogs.watch(Files.newTemporaryFolder().toPath());
        StringWriter figures = new StringWriter();
        StringWriter progress = new StringWriter();
        int exit = Main.commandLine()
                .setOut(new PrintWriter(figures))
                .setErr(new PrintWriter(progress))
                .execute(("bench " + arguments + " --json --dir " + dir).split(" ", -1));
        assertThat(exit).as("the exit code, after:%n%s", progress).isZero();
        FileTrees.delete(dir);
        return JsonMapper.shared().readTree(figures.toString());
    }
}
