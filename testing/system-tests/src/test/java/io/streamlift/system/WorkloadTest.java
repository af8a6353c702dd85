package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.cli.Main;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.workload.check.Check;
import io.streamlift.workload.check.Violations;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.format.WorkloadFile;
import io.streamlift.workload.report.Verdict;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.run.Runner;
import io.streamlift.workload.run.Site;
import io.streamlift.workload.traffic.RunClock;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The workload runner and the benchmark, on real processes at a small size. */
class WorkloadTest {
    /** Takes the factor, the actions and the faults. */
    private static final String SMALL = """
            {"name": "small", "seed": 5, "nodes": 3, "factor": %d, "streams": 300, "stream_name": "small/{i}",
             "history": 2, "giants": [], "event_bytes": 40,
             "phases": [{"name": "only", "seconds": 4, "append_rate": 200, "zipf": 0, "active_share": 1,
               "rank_shift": 0, "conditional_share": 0.1, "racers": 2, "create_share": 0, "read_rate": 20,
               "read_pages": 1, "cold_read_share": 0.5, "subscriptions": 30, "hot": []}],
             "actions": [%s], "faults": [%s]}
            """;

    private static final String KILL_FOR_GOOD = "{\"at\": 2, \"do\": \"kill\", \"target\": \"random\"}";
    private static final String WIPE = "{\"at\": 1, \"do\": \"wipe\", \"target\": \"random\", \"seconds\": 0}";

    @TempDir
    Path dir;

    @Test
    void everyActionAndFaultIsCarriedOutAndReported() throws IOException {
        streamlift(0, "workload run src/test/resources/everything.json --report " + dir + "/r.json");

        JsonNode report = json("r.json");
        assertThat(report.at("/passed").asBoolean()).isTrue();
        assertThat(whats(report.at("/faults")))
                .containsExactly("slow_disk", "cut_registry", "pause", "kill", "partition", "kill", "wipe");
        assertThat(whats(report.at("/actions"))).containsExactly("add_nodes", "drain");
        assertThat(report.at("/faults/0/targets")).hasSize(2);
        assertThat(report.at("/faults/3/targets/0").asString()).startsWith("registry");
        assertThat(report.at("/waves/0/streams").asLong()).isEqualTo(5000);
        assertThat(report.at("/waves/1/streams").asLong())
                .as("with the new streams")
                .isGreaterThan(6000);
        assertThat(report.at("/read_back/subscriptions").asLong()).isEqualTo(202);
        assertThat(Stream.of(
                        "/waves/0/bytes_copied",
                        "/phases/faults/conflicts",
                        "/phases/faults/server_cpu_seconds",
                        "/phases/faults/read_ms/count",
                        "/phases/faults/delivery_ms/count",
                        "/phases/faults/faulted/append_ms/count",
                        "/phases/faults/unfaulted/append_ms/count"))
                .allMatch(figure -> report.at(figure).asDouble() > 0);
        assertThat(dir.resolve("r.html")).content().contains("Streams upgraded");
    }

    @Test
    void aGroupOfTheFeedFollowsTheRunAndAnotherCatchesUpWithIt() throws IOException {
        String wave = "{\"at\": 1, \"do\": \"wave\", \"select\": [0, 0.1], \"factor\": 3, \"new_node_share\": 0}";
        Path file = Files.writeString(dir.resolve("small.json"), SMALL.formatted(1, wave, ""));

        assertThat(streamlift(0, "workload run " + file + " --feed --report " + dir + "/r.json"))
                .containsPattern("(?s)was given ([1-9]\\d+) events.*lag in wave 1.*caught up with \\1 events");
    }

    @Test
    void streamsThatHadOnlyTheDestroyedNodeAreExcused() throws IOException {
        Verdict verdict = runSmall(1, KILL_FOR_GOOD);
        assertThat(verdict.passed()).as(verdict.toString()).isTrue();
        assertThat(verdict.lostStreams()).isBetween(1L, verdict.streamsRead() - 1);
    }

    @Test
    void streamsThatLoseTheirMajorityFailTheRun() throws IOException {
        Verdict verdict = runSmall(2, WIPE.replace("\"at\": 1", "\"at\": 3, \"count\": 2"));
        Violations.Finding progress = verdict.findings().get(Check.PROGRESS.ordinal());
        assertThat(verdict.checksHold()).isFalse();
        assertThat(verdict.lostStreams()).isZero();
        assertThat(progress.examples()).anyMatch(example -> example.contains("no longer accepts appends"));
    }

    @Test
    void runnersShareARunningClusterAndLeaveItsProcessesAlone() throws IOException {
        String wave = "{\"at\": 1, \"do\": \"wave\", \"select\": [0, 0.1], \"factor\": 3, \"new_node_share\": 0}";
        Path file = Files.writeString(dir.resolve("small.json"), SMALL.formatted(1, wave, WIPE));
        try (LocalCluster cluster = LocalCluster.start(dir.resolve("cluster"), ClusterOptions.of(3))) {
            String load = file + " --connect " + String.join(",", cluster.addresses()) + " --share ";
            streamlift(0, "workload preload " + load + "0/2");
            streamlift(0, "workload preload " + load + "1/2");
            String start = " --preloaded --start-at " + Instant.now().plusSeconds(5) + " --report " + dir;
            var second =
                    CompletableFuture.runAsync(() -> streamlift(0, "workload run " + load + "1/2" + start + "/1.json"));
            streamlift(1, "workload run " + load + "0/2" + start + "/0.json");
            second.join();
        }
        streamlift(1, "workload merge " + dir + "/0.json " + dir + "/1.json --report " + dir + "/all.json");

        JsonNode all = json("all.json");
        assertThat(all.at("/checks")).allMatch(check -> check.at("/violations").asLong() == 0);
        assertThat(all.at("/not_performed")).singleElement().asString().contains("wipe");
        assertThat(all.at("/waves/0/streams").asLong()).isEqualTo(1000);
        assertThat(all.at("/read_back/subscriptions").asLong()).isEqualTo(30);
        assertThat(all.at("/phases/only/server_cpu_seconds").asDouble()).isPositive();
        for (String figure : List.of("/phases/only/appends", "/waves/0/append_ms/count")) {
            assertThat(all.at(figure).asLong())
                    .isEqualTo(json("0.json").at(figure).asLong()
                            + json("1.json").at(figure).asLong());
        }
    }

    @Test
    void aRunnerMayBeLateOnlyForAWarmUp() throws IOException {
        String timed = SMALL.formatted(1, "", "");
        Path strict = Files.writeString(dir.resolve("timed.json"), timed);
        Path lenient = Files.writeString(
                dir.resolve("warm.json"), timed.replace("\"only\", \"seconds\": 4", "\"warmup\", \"seconds\": 24"));
        try (LocalCluster cluster = LocalCluster.start(dir.resolve("cluster"), ClusterOptions.of(3))) {
            String connect = " --connections 4 --connect " + String.join(",", cluster.addresses());
            String late = connect + " --preloaded --report " + dir + "/r.json --start-at ";
            streamlift(0, "workload preload " + strict + connect);
            streamlift(1, "workload run " + strict + late + Instant.now().minusSeconds(1));
            streamlift(0, "workload run " + lenient + late + Instant.now().minusSeconds(1));
        }
        assertThat(json("r.json").at("/phases/warmup/appends").asLong()).isGreaterThan(24 * 180);
    }

    @Test
    void theBenchmarkEndsWithItsFigures() {
        List<String> lines = streamlift(0, "bench --streams 1000 --nodes 3 --rate 300 --seconds 1")
                .lines()
                .toList();
        assertThat(lines.subList(lines.size() - 5, lines.size()))
                .map(line -> line.replaceFirst(" [0-9.]*[1-9][0-9.]*$", ""))
                .containsExactly(
                        "append_p99_before_ms",
                        "append_p99_during_ms",
                        "append_p99_after_ms",
                        "streams_upgraded_per_second",
                        "appends_per_server_cpu_second");
    }

    @Test
    void theRegistrysLeaderCanBePartitioned() throws IOException {
        String fault = "{\"at\": 1, \"do\": \"partition\", \"target\": \"registry_leader\", \"seconds\": 2}";
        assertThat(runSmall(3, fault).passed()).isTrue();
    }

    @Test
    void aPartitionedRegistryLeaderIsReplaced() {
        try (LocalCluster cluster = LocalCluster.start(dir, ClusterOptions.of(1).withFaults())) {
            RunClock clock = new RunClock();
            long deadline = 60 * RunClock.SECOND;
            assertThat(clock.await(() -> cluster.registryLeader().isPresent(), deadline))
                    .isTrue();
            LocalProcess old = cluster.registryLeader().orElseThrow();
            cluster.faults().partition(old);
            assertThat(clock.await(
                            () -> cluster.registryLeader()
                                    .filter(leader -> !leader.equals(old))
                                    .isPresent(),
                            deadline))
                    .isTrue();
            cluster.faults().heal(old);
            old.awaitServing();
        }
    }

    private Verdict runSmall(int factor, String fault) throws IOException {
        Plan plan =
                new Plan(WorkloadFile.parse(SMALL.formatted(factor, "", fault)), Scaling.DEFAULT, true, 0, false, 1);
        Display display = Display.on(new PrintWriter(new StringWriter()));
        return Runner.run(plan, new Site.Own(dir, false, false, null), display).verdict();
    }

    private JsonNode json(String file) throws IOException {
        return JsonMapper.shared().readTree(Files.readString(dir.resolve(file)));
    }

    private static Stream<String> whats(JsonNode happenings) {
        return happenings.valueStream().map(each -> each.at("/what").asString());
    }

    private static String streamlift(int exitCode, String line) {
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text);
        int exit = Main.commandLine().setOut(out).setErr(out).execute(line.split(" ", -1));
        assertThat(exit)
                .as("the exit code of %s, which printed:%n%s", line, text)
                .isEqualTo(exitCode);
        return text.toString();
    }
}
