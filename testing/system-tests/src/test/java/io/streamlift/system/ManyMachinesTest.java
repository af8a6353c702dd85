package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.streamlift.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Loopback addresses stand for the machines. */
@EnabledOnOs(OS.LINUX)
class ManyMachinesTest {
    private static final List<String> HOSTS =
            List.of("127.0.0.2 registry runner", "127.0.0.3 node:2 joiner runner", "127.0.0.4 node joiner:2");
    private static final String WORKLOAD = """
            {"name": "small", "seed": 1, "nodes": 3, "factor": 1, "streams": 10000, "stream_name": "s/{i}",
             "history": 2, "giants": [], "event_bytes": 100,
             "phases": [{"name": "wave", "seconds": 10, "append_rate": 50, "zipf": 0.8, "active_share": 0.1,
               "rank_shift": 0, "conditional_share": 0.1, "racers": 2, "create_share": 0, "read_rate": 10,
               "read_pages": 1, "cold_read_share": 0.2, "subscriptions": 100,
               "hot": [{"stream": 0.01, "append_rate": 20, "read_rate": 1, "subscriptions": 2}]},
              {"name": "after", "seconds": 3}],
             "actions": [{"at": 0, "do": "add_nodes", "count": 3},
               {"at": 1, "do": "wave", "select": [0, 0.05], "factor": 3, "new_node_share": 0.25}],
             "faults": []}
            """;

    @TempDir
    Path dir;

    private final int ports = Ports.nextBlock();

    @Test
    void everyMachinePlaysItsPartInOneRun() throws Exception {
        install();
        try {
            onEveryMachine("load");
            onEveryMachine("run --time-limit 220 --start-at "
                    + Instant.now().plusSeconds(30).getEpochSecond());
        } finally {
            onEveryMachine("stop");
        }

        try (Stream<Path> files = Files.walk(dir.resolve("out"))) {
            String parts = files.map(Path::toString)
                    .filter(file -> file.endsWith(".json") || file.endsWith(".machine"))
                    .collect(Collectors.joining(" "));
            Cli.run("workload merge " + parts + " --report " + dir.resolve("all.json"))
                    .succeeded();
        }
        JsonNode report = new JsonMapper().readTree(dir.resolve("all.json"));
        assertThat(report.at("/nodes").asInt()).isEqualTo(3);
        assertThat(report.at("/actions/0/targets").values()).hasSize(3);
        assertThat(report.at("/waves/0/finished").asBoolean()).isTrue();
        assertThat(report.at("/wave_limits/limits").values()).hasSize(25);
        JsonNode wave = report.at("/phases/wave");
        assertThat(wave.at("/bare_round_trip_ms/count").asInt()).isPositive();
        assertThat(wave.at("/append_p99_in_bare_round_trips").asDouble())
                .isCloseTo(
                        wave.at("/append_ms/p99").asDouble()
                                / wave.at("/bare_round_trip_ms/p99").asDouble(),
                        withinPercentage(1));
        assertThat(report.at("/phases/wave/machines").findValuesAsString("name"))
                .containsExactlyInAnyOrder("runner-0", "runner-1", "registry-1", "machine-1", "machine-2");
        assertThat(dir.resolve("data/1")).isEmptyDirectory();
        assertNoProcessIsLeft();
    }

    @Test
    void aRunnerThatOutlastsTheTimeLimitSaysWhereItWaitedAndIsEnded() throws Exception {
        install();
        Path launcher = dir.resolve("bin/streamlift");
        Files.writeString(launcher, """
                #!/usr/bin/env bash
                trap 'echo the threads' QUIT
                for ((i = 0; i < 300; i++)); do sleep 0.2; done
                """);

        Process machine = launch(
                0,
                "run --time-limit 3 --start-at "
                        + Instant.now().plusSeconds(600).getEpochSecond());
        int status = machine.waitFor();
        String said = Files.readString(dir.resolve("0.log"));
        onEveryMachine("stop");

        assertThat(status).isOne();
        assertThat(said).contains("the threads", "--time-limit of 3 s");
        assertNoProcessIsLeft();
    }

    private void assertNoProcessIsLeft() {
        assertThat(ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(command -> command.contains(dir.toString()));
    }

    /** The script, beside a launcher for the classes under test. */
    private void install() throws IOException {
        Path bin = Files.createDirectory(dir.resolve("bin"));
        for (String script : List.of("many-machines", "common.sh")) {
            Files.copy(Path.of("../../bin", script), bin.resolve(script));
        }
        Files.writeString(
                bin.resolve("streamlift"),
                "#!/bin/sh\nCLASSPATH='%s' exec '%s/bin/java' --enable-native-access=ALL-UNNAMED -Xmx512m -XX:+UseSerialGC io.streamlift.cli.Main \"$@\"\n"
                        .formatted(System.getProperty("java.class.path"), System.getProperty("java.home")));
        Files.setPosixFilePermissions(bin.resolve("streamlift"), PosixFilePermissions.fromString("rwx------"));
        // As an editor on Windows saves it.
        Files.writeString(dir.resolve("hosts"), "\uFEFF" + String.join("\r\n", HOSTS) + " # the last\r\n");
        Files.writeString(dir.resolve("small.json"), WORKLOAD);
    }

    private void onEveryMachine(String step) throws IOException, InterruptedException {
        List<Process> machines = new ArrayList<>();
        for (int place = 0; place < HOSTS.size(); place++) {
            machines.add(launch(place, step));
        }
        StringBuilder said = new StringBuilder();
        for (int place = 0; place < HOSTS.size(); place++) {
            machines.get(place).waitFor();
            said.append(Files.readString(dir.resolve(place + ".log")));
        }
        assertThat(machines).as("%s", said).allMatch(machine -> machine.exitValue() == 0);
    }

    private Process launch(int place, String step) throws IOException {
        String command = "bash bin/many-machines " + step + " --hosts hosts --place " + place + " --data data/"
                + place + " --out out/" + place + " --port " + (ports + 2) + " --node-port " + (ports + 10)
                + " --join-at 0 -- small.json --chat-events --connections 32";
        return new ProcessBuilder(command.split(" ", -1))
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve(place + ".log").toFile())
                .start();
    }
}
