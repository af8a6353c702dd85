package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.cli.Main;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.Ports;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

class CommandLineTest {
    @TempDir
    Path dir;

    @AfterEach
    void killWhatIsLeft() {
        if (LocalCluster.existsIn(dir)) {
            LocalCluster.open(dir).close();
        }
    }

    @Test
    void everyCommandSaysWhatItIsFor() {
        Deque<CommandLine> commands =
                new ArrayDeque<>(Main.commandLine().getSubcommands().values());
        for (CommandLine command = commands.poll(); command != null; command = commands.poll()) {
            var usage = command.getCommandSpec().usageMessage();
            assertThat(usage.header().length + usage.description().length)
                    .as(command.getCommandName())
                    .isPositive();
            assertThat(command.getUsageMessage()).contains("--help").doesNotContain("null");
            commands.addAll(command.getSubcommands().values());
        }
    }

    @Test
    void anOperatorsDayFromUpToDown() throws Exception {
        JsonNode up = Cli.runAsProcess("cluster up --nodes 3 --heap-mib 512 --loops 1 --json --base-port "
                        + Ports.nextBlock() + " --dir " + dir)
                .json();
        assertThat(up.get("nodes").findValuesAsString("state")).containsExactly("serving", "serving", "serving");
        assertThat(up.get("registry").findValuesAsString("leader")).containsExactlyInAnyOrder("true", "false", "false");

        appendAndRead(up.at("/nodes/0/address").asString());
        growWithAWave();
        drainANode();
        loseAndRecoverAStream();

        assertThat(json("cluster down").findValuesAsString("state")).containsOnly("stopped");
        run("read chat/1 --timeout 1").failedSaying("streamlift: ");
        // One at a time, and in the worst order: none may wait for one that has yet to be started.
        for (String name : List.of("node-4", "registry-1", "registry-2", "registry-3")) {
            json("cluster start " + name);
        }
        assertThat(run("read chat/1").succeeded().out().lines()).hasSize(3);
    }

    private void appendAndRead(String address) {
        assertThat(json("append chat/1 {\"n\":1} plain --expect 0")
                        .get("next_position")
                        .asLong())
                .isEqualTo(2);
        assertThat(run("append chat/1 late --expect 0").exitCode()).isEqualTo(3);
        String once = "append chat/1 once --id " + UUID.randomUUID();
        assertThat(json(once)).isEqualTo(json(once));
        List<JsonNode> events =
                Cli.run("read chat/1 --json --connect " + address).succeeded().jsonLines();
        assertThat(events).hasSize(3);
        assertThat(events.getFirst().at("/data/n").asInt()).isEqualTo(1);
        assertThat(run("read chat/1 --backward --limit 1").out())
                .startsWith("2 ")
                .contains("once")
                .hasLineCount(1);
        assertThat(run("tail chat/1 --from 1 --limit 1").succeeded().out())
                .contains("plain")
                .hasLineCount(1);
        run("read nothing").failedSaying("nothing");
    }

    private void growWithAWave() throws InterruptedException {
        assertThat(json("wave start --prefix chat/ --factor 3 --dry-run")
                        .get("to_move")
                        .asInt())
                .isEqualTo(1);
        for (String selection : List.of("--prefix chat/", "--from chat/ --before chat0")) {
            assertThat(json("wave start " + selection + " --factor 3 --dry-run")
                            .get("bytes")
                            .asLong())
                    .isBetween(1L, 10_000L);
        }
        JsonNode wave = json("wave start --prefix chat/ --factor 3 --watch");
        assertThat(wave.get("state").asString()).isEqualTo("done");
        assertThat(json("wave list").at("/waves/0/id")).isEqualTo(wave.get("id"));
        assertThat(wave.get("streams_per_second").asDouble()).isPositive();
        JsonNode needless = json("wave start --prefix chat/ --factor 3 --watch");
        assertThat(needless.get("upgraded").asInt()).isEqualTo(1);
        assertThat(needless.get("streams_per_second").asDouble()).isZero();
        assertThat(json("stream info chat/1").get("replicas").findValuesAsString("end"))
                .containsExactly("3", "3", "3");
        eventually(
                "node-1 may restart",
                () -> run("node safe-to-restart node-1 --allow-unreplicated")
                        .out()
                        .startsWith("Safe."));
        run("node safe-to-restart node-1").failedSaying("New streams start at factor 1");
        assertThat(json("node safe-to-restart node-1 --allow-unreplicated")
                        .get("unreplicated")
                        .asInt())
                .isZero();
        assertThat(json("registry members").get("members")).hasSize(3);
        assertThat(json("settings --grace-seconds 600").get("grace_seconds").asInt())
                .isEqualTo(600);
    }

    private void drainANode() {
        json("cluster add-nodes 1");
        assertThat(json("node drain node-1 --watch").get("state").asString()).isEqualTo("done");
        assertThat(json("stream info chat/1").get("nodes").toString())
                .contains("node-4")
                .doesNotContain("node-1");
    }

    private void loseAndRecoverAStream() throws InterruptedException {
        json("cluster stop node-2 --kill");
        eventually("it is degraded", () -> run("stream list --degraded").out().contains("chat/1"));
        run("node safe-to-restart node-3").failedSaying("Not safe");
        json("cluster stop node-3 --kill");
        eventually("it waits", () -> run("stream list --waiting").out().contains("waits for node-2,node-3"));
        run("stream recover chat/1 --accept-data-loss").failedSaying("not lost");
        json("node retire node-2 --force");
        Cli forced = run("node retire node-3 --force --json");
        forced.json();
        assertThat(forced.err()).contains("This gives up", "would be lost with node 'node-3'");
        eventually("it is lost", () -> run("stream list --lost").out().contains("chat/1"));
        run("stream recover chat/1").failedSaying("--accept-data-loss");
        assertThat(run("append chat/1 more").exitCode()).isEqualTo(1);
        assertThat(json("stream recover chat/1 --accept-data-loss").get("node").asString())
                .isEqualTo("node-4");
        assertThat(run("read chat/1").succeeded().out().lines()).hasSize(3);
    }

    private Cli run(String line) {
        return Cli.run(line + " --dir " + dir);
    }

    private JsonNode json(String line) {
        return run(line + " --json").json();
    }
}
