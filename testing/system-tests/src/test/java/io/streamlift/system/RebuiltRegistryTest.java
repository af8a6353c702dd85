package io.streamlift.system;

import static io.streamlift.system.StreamContents.fill;
import static io.streamlift.system.StreamContents.under;
import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.cli.session.Exit;
import io.streamlift.client.AppendResult;
import io.streamlift.client.Checkpoint;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.EventCursor;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations/lost-registry.md. */
class RebuiltRegistryTest {
    private static final List<String> PREFIXES = List.of("many/39", "many/after", "three/", "moved/");

    @TempDir
    Path dir;

    @Test
    void aSecuredClusterComesBackWithItsEventsDeletionsTokensAndFeed() throws Exception {
        try (TestCluster cluster = new TestCluster("rebuilt-registry", 3, true)) {
            LocalCluster local = cluster.local;
            cluster.cli("feed enable --partitions 2").succeeded();
            cluster.client.admin().retentionDefaults().set("limited/", 0, 7).join();
            cluster.appendToEach(TestCluster.names("many/", 4_000));
            for (String stream : List.of("three/grown", "three/truncated", "three/gone", "moved/long")) {
                fill(cluster, stream, 30, 50_000);
            }
            cluster.client
                    .metadata("three/grown")
                    .set(Request.ANY_POSITION, Events.json("$metadata", "{\"owner\":1}"), 0, 0, 0)
                    .join();
            cluster.cli("settings --default-factor 2").succeeded();
            String operator = " --tls " + local.dir().resolve("certs/operator");
            runbook(local, "registry export", operator);

            // All that follows is on the nodes alone, and node 1 misses some of it.
            cluster.wave("many/", 3);
            cluster.wave("three/", 3);
            cluster.wave("moved/", 1, "node-2");
            cluster.appendToEach(List.of("many/after the export"));
            cluster.wave("many/after", 3);
            cluster.appendToEach(List.of("fed"));
            assertThat(cluster.json("feed follow --group all --from start --prefix fed --limit 1")
                            .get("position")
                            .asLong())
                    .isZero();
            cluster.wave("fed", 3);
            Checkpoint checkpoint =
                    Checkpoint.after(cluster.readAll("three/grown").getLast());
            local.nodes().getFirst().kill();
            fill(cluster, "three/grown", 5, 50);
            cluster.appendToEach(List.of("fed"));
            cluster.client
                    .retention("three/truncated")
                    .truncateAndLimit(1, 3_600_000, 100)
                    .join();
            cluster.client.retention("three/gone").deleteForGood().join();
            cluster.cli("wave start --prefix moved/ --factor 2 --onto node-2,node-3 --cap 0.01")
                    .succeeded();
            eventually(
                    "a move has begun",
                    () -> !cluster.blocking.describe("moved/long").next().isEmpty());
            List<Map<String, List<String>>> before = contents(cluster);

            loseRegistry(local);
            inventory(local.nodes().getLast()).failedSaying("still runs");
            local.stop();
            runbook(local, "node inventory", "");
            foundRegistry(local);
            runbook(local, "registry rebuild", " --tls " + local.nodeCertificate());
            local.start(local.nodes());

            cluster.reconnect();
            try (StreamliftClient byToken = StreamliftClient.connect(ClientOptions.of(local.addresses())
                    .withDeadline(TestCluster.PATIENCE)
                    .withCredentials(local.admin()))) {
                assertThat(withoutFactors(contents(cluster))).isEqualTo(withoutFactors(before));
                assertThat(cluster.blocking.list("many/")).hasSize(4_001).allMatch(stream -> stream.factor() == 3);
                assertThat(cluster.blocking.append("three/gone", TestCluster.oneEvent()))
                        .isInstanceOf(AppendResult.Deleted.class);
                try (EventCursor cursor = cluster.blocking.resume("three/grown", checkpoint)) {
                    assertThat(cursor.poll(TestCluster.PATIENCE).getFirst().position())
                            .isEqualTo(30);
                }
                // A new group would never be given it. The first event may be repeated, since its leader has crashed.
                eventually(
                        "the group is given the second event",
                        () -> cluster.json("feed follow --group all --prefix fed --limit 1")
                                        .path("position")
                                        .asLong(0)
                                == 1);
                assertThat(byToken.blocking().append("limited/1", TestCluster.oneEvent()))
                        .isInstanceOf(AppendResult.Appended.class);
                assertThat(cluster.blocking.describe("limited/1").nodes()).hasSize(2);
                assertThat(cluster.client
                                .retention("limited/1")
                                .get()
                                .join()
                                .retention()
                                .maxCount())
                        .isEqualTo(7);
                eventually(
                        "every node is healthy",
                        () -> cluster.status().nodes().stream().allMatch(ClusterStatus.NodeStatus::isHealthy));
                cluster.wave("moved/", 3);

                // A repeat changes nothing, and no other rebuild can touch a registry that is in use.
                runbook(local, "registry rebuild", " --tls " + local.nodeCertificate());
                rebuild(local, local.nodes(), "").failedSaying("other inventories or options");
                assertThat(cluster.blocking.describe("moved/long").nodes()).hasSize(3);
            }
        }
    }

    @Test
    void aMissingOrOldDirectoryIsRefusedByNameAndItsStreamsCanBeRecovered() throws Exception {
        try (TestCluster cluster = new TestCluster("rebuilt-without", 3)) {
            LocalCluster local = cluster.local;
            LocalProcess third = local.nodes().getLast();
            cluster.appendToEach(List.of("alone", "three"));
            cluster.wave("three", 3);
            cluster.wave("alone", 1, third.name());
            int id = cluster.status().nodes().stream()
                    .map(ClusterStatus.NodeStatus::info)
                    .filter(node -> node.name().equals(third.name()))
                    .findAny()
                    .orElseThrow()
                    .id();
            third.stop();
            third.copyDataTo(dir.resolve("copy"));
            third.start();
            cluster.appendToEach(List.of("alone", "three"));
            local.stop();
            third.copyDataTo(dir.resolve("latest"));
            local.nodes().forEach(node -> inventory(node).succeeded());
            local.start(local.registry());
            rebuild(local, local.nodes(), "").failedSaying("this registry is in use");
            loseRegistry(local);
            foundRegistry(local);

            Cli missing = rebuild(local, local.nodes().subList(0, 2), "");
            missing.failedSaying("There is no inventory of node 'node-3'");
            assertThat(missing.exitCode()).isOne();
            Path file = inventoryOf(third);
            byte[] bytes = Files.readAllBytes(file);
            Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
            rebuild(local, local.nodes(), "").failedSaying(file + " is cut short");
            third.restoreDataFrom(dir.resolve("copy"));
            inventory(third).succeeded();
            rebuild(local, local.nodes(), "").failedSaying("node 'node-3' (id " + id + ") in " + file + " is old");
            rebuild(local, local.nodes(), " --without " + id)
                    .failedSaying("1 streams are lost, and wait for `streamlift stream recover`: alone");
            assertThat(rebuild(local, local.nodes(), " --without " + id + " --accept-data-loss")
                            .exitCode())
                    .isEqualTo(Exit.INCOMPLETE);
            third.wipe();
            local.start(local.nodes());

            cluster.reconnect();
            assertThat(cluster.readAll("three")).hasSize(2);
            assertThatThrownBy(() -> cluster.readAll("alone")).hasMessageContaining("stream recover");
            cluster.cli("stream recover alone --accept-data-loss --from-dir " + dir.resolve("latest/node"))
                    .succeeded();
            cluster.appendToEach(List.of("alone", "new"));
            assertThat(cluster.readAll("alone")).hasSize(3);
            assertThat(cluster.blocking.describe("new").record().recovery().awaitsReset())
                    .isTrue();
        }
    }

    @Test
    void aDirectoryThatTurnsUpLateBringsItsDeletionsAndLimits() throws Exception {
        try (TestCluster cluster = new TestCluster("rebuilt-late", 1)) {
            LocalCluster local = cluster.local;
            LocalProcess late = local.nodes().getFirst();
            List.of("s/truncated", "s/lifted", "gone").forEach(stream -> fill(cluster, stream, 3, 10));
            local.addNodes(1);
            cluster.client.retention("s/lifted").limit(0, 3).join();
            cluster.cli("registry export " + dir.resolve("export")).succeeded();
            cluster.cli("stream truncate s/truncated --before 2").succeeded();
            cluster.client.retention("s/lifted").limit(0, 0).join();
            fill(cluster, "s/lifted", 3, 10);
            cluster.client.retention("gone").deleteForGood().join();
            Map<String, List<String>> before = under(cluster, "s/");
            local.stop();
            loseRegistry(local);
            foundRegistry(local);
            List<LocalProcess> others = local.nodes().subList(1, 2);
            inventory(others.getFirst()).succeeded();
            int id = Cli.run("node inventory " + inventoryOf(late) + " --json --data-dir " + late.dataDir())
                    .json()
                    .get("id")
                    .asInt();
            assertThat(rebuild(
                                    local,
                                    others,
                                    " --export " + dir.resolve("export") + " --accept-data-loss --without " + id)
                            .exitCode())
                    .isEqualTo(Exit.INCOMPLETE);
            local.start(others);
            cluster.reconnect();

            Cli recovered = cluster.cli("stream recover --all --accept-data-loss --on-count show --from-dir "
                            + late.dataDir().resolve("node"))
                    .succeeded();

            assertThat(recovered.out()).doesNotContain("is older");
            assertThat(under(cluster, "s/")).isEqualTo(before);
            assertThat(cluster.blocking.append("gone", TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Deleted.class);
        }
    }

    @Test
    void aTokenThatWasRevokedAfterTheLastSaveStaysRevokedAfterARebuildOrASalvage() throws Exception {
        try (TestCluster cluster = new TestCluster("rebuilt-revoked", 1, true);
                TestCluster fresh = new TestCluster("salvaged-revoked", 1, true)) {
            LocalCluster local = cluster.local;
            LocalProcess node = local.nodes().getFirst();
            cluster.appendToEach(List.of("s"));
            Token leaked = cluster.client
                    .admin()
                    .createToken("leaked", List.of(new Grant(Right.READ, "")))
                    .join();
            String read = "read s --token-file " + Files.writeString(dir.resolve("token"), leaked.text());
            cluster.cli("registry export " + dir.resolve("export") + " --tls "
                            + local.dir().resolve("certs/operator"))
                    .succeeded();
            cluster.cli("backup create " + dir.resolve("backup")).succeeded();
            cluster.client.admin().revokeToken(leaked.id()).join();
            eventually(
                    "the node has saved that", () -> Files.exists(node.dataDir().resolve("registry-members.revoked")));
            loseRegistry(local);
            local.stop();

            Cli.run("backup salvage " + dir.resolve("salvage") + " " + node.dataDir())
                    .succeeded();
            fresh.cli("backup restore " + dir.resolve("salvage")).succeeded();
            fresh.cli("backup restore --settings-only " + dir.resolve("backup")).succeeded();
            fresh.cli(read).failedSaying("revoked");

            inventory(node).succeeded();
            foundRegistry(local);
            rebuild(local, List.of(node), " --export " + dir.resolve("export") + " --tls " + local.nodeCertificate())
                    .succeeded();
            local.start(local.nodes());
            cluster.cli("read s").succeeded();
            cluster.cli(read).failedSaying("revoked");
        }
    }

    @Test
    void aRecoveredStreamThatRepairHadYetToGrowKeepsItsFactorThroughARebuildOrASalvage() throws Exception {
        try (TestCluster cluster = new TestCluster("rebuilt-owed", 3)) {
            LocalCluster local = cluster.local;
            List<LocalProcess> survivor = local.nodes().subList(0, 1);
            cluster.appendToEach(List.of("s"));
            cluster.wave("s", 3);
            List<String> retired = new ArrayList<>();
            for (LocalProcess node : local.nodes().subList(1, 3)) {
                node.stop();
                retired.add(Cli.run("node inventory " + inventoryOf(node) + " --json --data-dir " + node.dataDir())
                        .json()
                        .get("id")
                        .asString());
            }
            for (LocalProcess node : local.nodes().subList(1, 3)) {
                eventually(
                        node.name() + " is retired",
                        () -> cluster.cli("node retire " + node.name() + " --force --accept-data-loss")
                                        .exitCode()
                                == 0);
            }
            cluster.cli("stream recover s --accept-data-loss").succeeded();
            local.stop();

            Cli.run("backup salvage " + dir.resolve("salvage") + " "
                    + survivor.getFirst().dataDir());
            try (BackupDirectory backup = new BackupDirectory(dir.resolve("salvage"))) {
                assertThat(backup.finished(null, 0, _ -> {})
                                .getFirst()
                                .segments(_ -> {})
                                .next())
                        .extracting(SavedStream::factor)
                        .containsExactly(3);
            }

            inventory(survivor.getFirst()).succeeded();
            loseRegistry(local);
            foundRegistry(local);
            rebuild(local, survivor, " --accept-data-loss --without " + String.join(",", retired));
            local.start(survivor);
            cluster.reconnect();
            assertThat(cluster.status().degraded()).isOne();
        }
    }

    @Test
    void aDirectoryWhoseTableIsCutShortOrMissingIsRefusedAsDamaged() throws Exception {
        try (TestCluster cluster = new TestCluster("rebuilt-damaged", 1)) {
            LocalProcess node = cluster.local.nodes().getFirst();
            fill(cluster, "s", 30, 50_000);
            node.stop();
            node.start();
            cluster.local.stop();
            inventory(node).succeeded();
            rebuild(cluster.local, List.of(node), " --dry-run").succeeded();
            Path table;
            try (var files = Files.list(node.dataDir().resolve("node"))) {
                table = files.filter(file -> file.getFileName().toString().startsWith("history-"))
                        .findAny()
                        .orElseThrow();
            }

            Files.write(table, Arrays.copyOf(Files.readAllBytes(table), 1_000));
            inventory(node).succeeded();
            rebuild(cluster.local, List.of(node), " --dry-run").failedSaying("is damaged");
            Files.delete(table);
            inventory(node).succeeded();
            rebuild(cluster.local, List.of(node), " --dry-run").failedSaying("is damaged");
        }
    }

    private static List<Map<String, List<String>>> contents(TestCluster cluster) {
        return PREFIXES.stream().map(prefix -> under(cluster, prefix)).toList();
    }

    /** The move that was under way may end either way. */
    private static String withoutFactors(List<Map<String, List<String>>> contents) {
        return contents.toString().replaceAll("factor [12],", "factor,");
    }

    private static void loseRegistry(LocalCluster local) {
        local.kill(local.registry());
        local.registry().forEach(LocalProcess::wipe);
    }

    private static void foundRegistry(LocalCluster local) {
        local.registry().forEach(LocalProcess::launchCreating);
        local.registry().forEach(LocalProcess::awaitServing);
    }

    private void runbook(LocalCluster local, String command, String options) throws IOException {
        String members = local.registry().stream().map(LocalProcess::address).collect(Collectors.joining(","));
        String rest = options + " --timeout " + TestCluster.PATIENCE.toSeconds();
        Runbook.run(
                "lost-registry.md",
                line -> line.contains(command),
                Map.of(
                        "/backups",
                        dir.toString(),
                        "/mnt",
                        local.dir().toString(),
                        "$NODE",
                        local.addresses().getFirst() + rest,
                        "$MEMBERS",
                        members + rest));
    }

    private Path inventoryOf(LocalProcess node) {
        return dir.resolve(node.name() + ".inventory");
    }

    private Cli inventory(LocalProcess node) {
        return Cli.run("node inventory " + inventoryOf(node) + " --data-dir " + node.dataDir());
    }

    private Cli rebuild(LocalCluster local, List<LocalProcess> nodes, String options) {
        String files = nodes.stream().map(node -> inventoryOf(node).toString()).collect(Collectors.joining(" "));
        return Cli.run("registry rebuild " + files + options + " --dir " + local.dir() + " --timeout "
                + TestCluster.PATIENCE.toSeconds());
    }
}
