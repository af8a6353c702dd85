package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import io.streamlift.local.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The routine of docs/operations/routine.md, from the command line. */
class RoutineTest {
    @Test
    void steerAWaveThenRebalanceOntoANewNode() throws Exception {
        try (TestCluster cluster = new TestCluster("steering", 2)) {
            List<String> streams = TestCluster.names("chat/", 1_000);
            cluster.appendToEach(streams);

            // At a byte a second, each of the four loops begins 200 moves at most. Those finish even under a pause.
            long id = cluster.json("wave start --all --factor 2 --cap 0.000001")
                    .get("id")
                    .asLong();
            assertThat(cluster.json("wave pause " + id).get("state").asString()).isEqualTo("paused");
            assertThat(cluster.json("wave status " + id).get("obstacle").asString())
                    .contains("paused");
            assertThat(cluster.json("wave cap " + id + " 2")
                            .get("cap_bytes_per_second")
                            .asLong())
                    .isEqualTo(2 << 20);
            cluster.appendToEach(List.of("late"));
            assertThat(cluster.cli("stream info late").succeeded().out()).contains("wave " + id + " is paused");
            assertThat(cluster.cli("stream list --wave " + id).succeeded().out().lines())
                    .anyMatch(line -> line.startsWith("late ") && line.contains("paused"));
            assertThat(cluster.json("wave resume " + id + " --watch")
                            .get("upgraded")
                            .asInt())
                    .isEqualTo(1_001);

            cluster.local.addNodes(1);
            assertThat(cluster.json("rebalance --watch").get("state").asString())
                    .isEqualTo("done");
            assertThat(cluster.status().nodes())
                    .allMatch(node -> node.leads() > 0 && node.replicas() <= streams.size());
            assertThat(streams).allMatch(stream -> cluster.readAll(stream).size() == 1);

            cluster.local.process("node-3").stop();
            long stuck = cluster.json("wave start --all --factor 3").get("id").asLong();
            assertThat(cluster.json("wave cancel " + stuck).get("state").asString())
                    .isEqualTo("cancelled");
            cluster.cli("wave resume " + stuck).failedSaying("already cancelled");
            cluster.cli("wave status 99").failedSaying("no wave 99");
        }
    }

    @Test
    void addRemoveAndReplaceMembersOfTheRegistry() throws Exception {
        List<Process> added = new ArrayList<>();
        try (TestCluster cluster = new TestCluster("members", 1)) {
            try {
                cluster.json("registry add extra");
                added.add(startMember(cluster, "extra"));
                awaitMembers(cluster, "extra", "registry-1", "registry-2", "registry-3");

                // The hardest one to remove is the one that has to carry the removal out.
                LocalProcess leader = cluster.local
                        .registryLeader()
                        .orElse(cluster.local.registry().getFirst());
                // A member that has been removed stops by itself, and may do so before it is killed.
                String removed = "is not a member of this registry";
                cluster.expectHalt(leader, removed);
                cluster.json("registry remove " + leader.name());
                leader.kill();
                List<LocalProcess> rest = cluster.local.registry().stream()
                        .filter(LocalProcess::isRunning)
                        .toList();
                awaitMembers(cluster, "extra", rest.get(0).name(), rest.get(1).name());
                cluster.cli("registry remove nobody").failedSaying("no registry member");

                cluster.expectHalt(rest.get(0), removed);
                var replacing = CompletableFuture.supplyAsync(
                        () -> cluster.cli("registry replace " + rest.get(0).name() + " heir"));
                eventually(
                        "heir is let in",
                        () -> cluster.cli("registry members").out().contains("heir"));
                added.add(startMember(cluster, "heir"));
                awaitMembers(cluster, "extra", "heir", rest.get(1).name());
                replacing.join().succeeded();

                // No address that the node was started with answers any more.
                cluster.local.kill(rest);
                cluster.appendToEach(List.of("created/afterwards"));
            } finally {
                added.forEach(process -> process.destroyForcibly().onExit().join());
            }
        }
    }

    private static void awaitMembers(TestCluster cluster, String... names) throws InterruptedException {
        eventually("the members are " + List.of(names), () -> {
            JsonNode members = cluster.json("registry members").get("members");
            return members.findValuesAsString("name").equals(List.of(names))
                    && !members.findValuesAsString("up").contains("false");
        });
    }

    private static Process startMember(TestCluster cluster, String name) throws IOException {
        int port = Ports.nextPair();
        String seeds =
                cluster.local.registry().stream().map(LocalProcess::address).collect(Collectors.joining(","));
        String line = "registry run --name %s --listen 127.0.0.1:%d --registry %s --data-dir %s"
                .formatted(name, port, seeds, cluster.local.dir().resolve(name));
        Path log = ServerLogs.keptAs("members").resolve(name + ".log");
        return Cli.java("io.streamlift.cli.Main", line.split(" ", -1))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }
}
