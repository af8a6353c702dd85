package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.client.EventCursor;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.tls.Role;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts this build on the data directories that each release wrote. */
class ReleasedDataTest {
    /** Each counted something that no longer happens, and has an upgrade step in the changelog. */
    private static final List<String> WITHDRAWN_METRICS = List.of("streamlift_moves_held_commits_total counter");

    @TempDir
    Path scratch;

    private FileChannel turn;

    /** The directories hold their processes' ports, so runs in one network take turns. */
    @BeforeEach
    void takeTurn() throws IOException {
        Path namespace = Path.of("/proc/self/ns/net");
        String network =
                Files.exists(namespace) ? Files.readSymbolicLink(namespace).toString() : "net";
        turn = FileChannel.open(
                Path.of("/tmp/streamlift-released-data-%s-%s.lock".formatted(System.getProperty("user.name"), network)),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        turn.lock();
    }

    @AfterEach
    void endTurn() throws IOException {
        turn.close();
    }

    @Test
    void aStoppedClusterOfTheFirstReleaseIsUntouchedByLoneProcessesAndThenOpensWhole() throws Exception {
        assertStoppedClusterOpensWhole(Release.FIRST);
    }

    @Test
    void aStoppedClusterOfTheSecondReleaseOpensWhole() throws Exception {
        assertStoppedClusterOpensWhole(Release.SECOND);
    }

    @Test
    void aStoppedClusterOfTheThirdReleaseOpensWhole() throws Exception {
        assertStoppedClusterOpensWhole(Release.THIRD);
    }

    @Test
    void aStoppedClusterOfTheFourthReleaseOpensWhole() throws Exception {
        assertStoppedClusterOpensWhole(Release.FOURTH);
    }

    @Test
    void aClusterOfTheFirstReleaseThatLostPowerOpensWhole() throws Exception {
        assertKilledClusterOpensWhole(Release.FIRST);
    }

    @Test
    void aClusterOfTheSecondReleaseThatLostPowerOpensWhole() throws Exception {
        assertKilledClusterOpensWhole(Release.SECOND);
    }

    @Test
    void aClusterOfTheThirdReleaseThatLostPowerOpensWhole() throws Exception {
        assertKilledClusterOpensWhole(Release.THIRD);
    }

    @Test
    void aClusterOfTheFourthReleaseThatLostPowerOpensWhole() throws Exception {
        assertKilledClusterOpensWhole(Release.FOURTH);
    }

    @Test
    void aVouchOfTheThirdReleaseOutlivesTheUpgrade() throws Exception {
        assertVouchOutlivesTheUpgrade(Release.THIRD);
    }

    @Test
    void aVouchOfTheFourthReleaseOutlivesTheUpgrade() throws Exception {
        assertVouchOutlivesTheUpgrade(Release.FOURTH);
    }

    /** The standby lacks the last event of some streams. The mirror brings those before the clusters are finalized, and more afterwards. */
    @Test
    void aStandbyOfTheFourthReleaseGoesOnAndIsPromoted() throws Exception {
        try (TestCluster source = open(Release.FOURTH, "source");
                TestCluster standby = open(Release.FOURTH, "standby")) {
            source.local.start(source.local.processes());
            standby.local.start(standby.local.processes());
            Process mirror = Cli.java(
                            "io.streamlift.cli.Main",
                            "mirror run --from-dir %s --to-dir %s"
                                    .formatted(source.local.dir(), standby.local.dir())
                                    .split(" ", -1))
                    .inheritIO()
                    .start();
            try {
                eventually(
                        "the standby has caught up",
                        () -> TestCluster.names("three/", 4).stream()
                                .allMatch(stream -> standby.readAll(stream).size() == 6));
                standby.cli("cluster finalize").succeeded();
                source.cli("cluster finalize").succeeded();
                assertContents(standby.local);
                source.appendToEach(List.of("one/0"));
                eventually("the mirror goes on", () -> standby.readAll("one/0").size() == 6);
                eventually(
                        "the mirror is well", () -> standby.cli("mirror status").exitCode() == 0);
            } finally {
                mirror.destroyForcibly().waitFor();
            }

            standby.cli("mirror promote").succeeded();

            assertThat(standby.readAll("one/0")).hasSize(6);
            assertThat(standby.cli("token list").succeeded().out()).contains("reader");
            standby.appendToEach(List.of("one/0", "three/0", "kept/1", "new"));
        }
    }

    /** Its streams went on without the third node after a vouch, which was true. That node returns with the upgrade. */
    private void assertVouchOutlivesTheUpgrade(Release release) throws Exception {
        try (TestCluster cluster = open(release, "vouched")) {
            cluster.local.start(cluster.local.processes());
            assertContents(cluster.local);

            cluster.cli("cluster finalize").succeeded();

            eventually("the cluster is healthy", () -> cluster.status().isHealthy());
            cluster.wave("", 3);
            cluster.local.nodes().getFirst().kill();
            cluster.local.nodes().getFirst().start();
            assertContents(cluster.local);
            cluster.appendToEach(TestCluster.names("three/", 12));
            assertThat(cluster.status().nodes())
                    .as("no disk has been set aside")
                    .hasSize(3);
        }
    }

    private void assertStoppedClusterOpensWhole(Release release) throws Exception {
        try (TestCluster cluster = open(release, "stopped")) {
            if (release == Release.FIRST) {
                assertLoneProcessesChangeNothing(cluster.local);
            }

            cluster.local.start(cluster.local.processes());

            assertThat(cluster.status().graceMillis()).isEqualTo(600_000);
            assertThat(metricsOf(cluster.local.nodes().getFirst()))
                    .containsAll(Files.readAllLines(release.file("metrics.txt")).stream()
                            .filter(metric -> !WITHDRAWN_METRICS.contains(metric))
                            .toList());
            assertWhole(release, cluster);

            cluster.local.stop();
            Authority.create(cluster.local.dir().resolve("certs"))
                    .issue(new Holder(Role.OPERATOR, "operator", List.of()), Duration.ofDays(90));
            try (LocalCluster secured = LocalCluster.open(cluster.local.dir())) {
                secured.start(secured.processes());
                readWith("reader.token", "one/0", secured).succeeded();
                readWith("reader.token", "three/0", secured).failedSaying("read");
                readWith("revoked.token", "one/0", secured).failedSaying("revoked");
            }
        }
    }

    private void assertKilledClusterOpensWhole(Release release) throws Exception {
        try (TestCluster cluster = open(release, "killed")) {
            cluster.local.start(cluster.local.processes());

            for (String stream : TestCluster.names("unsealed/", 8)) {
                assertThat(cluster.readAll(stream)).as(stream).hasSize(1);
            }
            assertWhole(release, cluster);
            String processes = Cli.run("cluster status --json --dir " + cluster.local.dir())
                    .json()
                    .toString();
            if (release == Release.FIRST) {
                NodeJs.run("release/replacing-metadata.test.js", Map.of("CLUSTER", processes));
            }
        }
    }

    /** The release's nodes had hidden the only event of each expired stream, 45 s after the last time that their registry knew. */
    @Test
    void whatExpiredWhileTheNodesOutlivedTheirRegistryNeverShowsAgain() throws Exception {
        try (TestCluster cluster = open(Release.FIRST, "outlived")) {
            cluster.local.start(cluster.local.processes());

            assertThat(cluster.readAll("young")).hasSize(1);
            cluster.appendToEach(List.of("expired1"));
            assertThat(cluster.blocking.read("expired1", 1, 10)).hasSize(1);
            cluster.wave("expired1", 2);
            cluster.wave(
                    "expired1", 1, cluster.blocking.describe("expired1").nodes().getLast());
            var kept = cluster.client.retention("expired1").get();
            var lifted = cluster.client.retention("expired3").limit(0, 0);
            try (EventCursor tail = cluster.blocking.subscribe("expired1", 0)) {
                assertThat(cluster.blocking.read("expired1", 0, 10)).noneMatch(event -> event.position() == 0);
                cluster.appendToEach(List.of("expired1"));
                assertThat(tail.poll(TestCluster.PATIENCE)).isNotEmpty().noneMatch(event -> event.position() == 0);
            }
            assertThat(kept.join().firstPosition()).isPositive();
            assertThat(lifted.join().firstPosition()).isEqualTo(1);
            assertThat(cluster.blocking.read("expired3", 0, 10)).isEmpty();
        }
    }

    private TestCluster open(Release release, String name) throws Exception {
        return new TestCluster("released-" + release + "-" + name, LocalCluster.open(release.unpack(name, scratch)));
    }

    private static void assertLoneProcessesChangeNothing(LocalCluster local) throws Exception {
        LocalProcess node = local.nodes().getFirst();
        LocalProcess member = local.registry().getFirst();
        Map<Path, UUID> before = digestsOfData(local.dir());

        local.start(List.of(node, member));
        eventually("the node waits", () -> logOf(node).contains("It stays as it is"));
        eventually("the member waits", () -> logOf(member).contains("does not vote yet"));
        local.stop();

        assertThat(digestsOfData(local.dir())).containsExactlyInAnyOrderEntriesOf(before);
    }

    private static void assertWhole(Release release, TestCluster cluster) throws Exception {
        Path dir = cluster.local.dir();
        assertContents(cluster.local);
        String processes = Cli.run("cluster status --json --dir " + dir).json().toString();
        NodeJs.install();
        NodeJs.run(
                "release/metadata.test.js",
                Map.of("CLUSTER", processes, "LARGE_METADATA", Integer.toString(release.largeMetadata)));
        assertThat(cluster.blocking.describe("recovered/0").record().recovery()).isNotEqualTo(ForcedRecovery.NONE);
        assertThat(cluster.blocking.describe("three/0").factor()).isEqualTo(3);
        assertThat(cluster.json("cluster versions").get("cluster").asInt())
                .isEqualTo(release == Release.LAST ? ClusterVersion.SERVED.oldest() : ClusterVersion.CURRENT);
        if (release.compareTo(Release.THIRD) >= 0) {
            assertRestoredStreamsKeepTheirCuts(cluster);
            cluster.cli("cluster finalize").succeeded();
            assertRestoredStreamsKeepTheirCuts(cluster);
        }
        if (release.compareTo(Release.FOURTH) >= 0) {
            assertGroupGoesOnWhereItWas(cluster);
            assertThat(cluster.cli("audit").succeeded().out()).contains("erased/1");
        }

        assertThat(cluster.blocking.describe("moving/0").factor()).isEqualTo(1);
        long wave = cluster.client.admin().waves().join().getLast().id();
        cluster.cli("wave cap " + wave + " 0").succeeded();
        eventually(
                "the move ends", () -> cluster.client.admin().wave(wave).join().state() == WaveStatus.State.DONE);
        assertThat(cluster.blocking.describe("moving/0").factor()).isEqualTo(3);
        cluster.wave("", 3);
        cluster.local.nodes().getLast().kill();
        assertContents(cluster.local);
        cluster.appendToEach(List.of("one/0", "three/0", "moving/0", "kept1/3", "kept3/4", "recovered/0", "new/0"));

        for (LocalProcess node : cluster.local.nodes()) {
            assertThat(node.dataDir().resolve("set-aside-1")).doesNotExist();
            assertThat(Files.readAllBytes(node.dataDir().resolve("node/identity"))[0])
                    .as("the format")
                    .isEqualTo((byte) 5);
        }
        for (LocalProcess member : cluster.local.registry()) {
            assertThat(Files.readAllLines(member.dataDir().resolve("member.properties")))
                    .contains("format=6");
        }
    }

    /** It had handled two events of each stream. */
    private static void assertGroupGoesOnWhereItWas(TestCluster cluster) {
        assertThat(cluster.cli("feed follow --group indexer --prefix fed/ --limit 4 --json")
                        .succeeded()
                        .out()
                        .lines())
                .hasSize(4)
                .allMatch(line -> line.contains("\"position\":2"));
    }

    /** The subscribers of "plain" were reset after its restore. Those of the others may hold positions of another history. */
    private static void assertRestoredStreamsKeepTheirCuts(TestCluster cluster) {
        assertThat(Stream.of("plain", "truncated", "three", "copied", "recovered/0")
                        .filter(stream -> cluster.blocking
                                .describe(stream)
                                .record()
                                .recovery()
                                .awaitsReset()))
                .containsExactly("truncated", "three", "recovered/0");
        assertThat(cluster.blocking.describe("truncated").record().recovery().cut())
                .isEqualTo(16);
    }

    private static void assertContents(LocalCluster local) throws Exception {
        Process contents = Release.start(
                "Contents",
                System.getProperty("java.class.path"),
                List.of(
                        local.addresses().getFirst(),
                        local.dir().resolve("streams.txt").toString()));
        assertThat(contents.inputReader(StandardCharsets.UTF_8).readAllLines())
                .containsExactlyElementsOf(Files.readAllLines(local.dir().resolve("contents.txt")));
    }

    private static Cli readWith(String token, String stream, LocalCluster local) {
        return Cli.run("read %s --timeout 90 --connect %s --tls %s --token-file %s"
                .formatted(
                        stream,
                        local.addresses().getFirst(),
                        local.dir().resolve("certs/ca.pem"),
                        local.dir().resolve(token)));
    }

    private static List<String> metricsOf(LocalProcess node) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String path : List.of("/metrics", "/metrics/cluster")) {
            try (InputStream in = URI.create(node.http() + path).toURL().openStream()) {
                lines.addAll(new String(in.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .toList());
            }
        }
        return lines.stream()
                .filter(line -> line.startsWith("# TYPE "))
                .map(line -> line.substring("# TYPE ".length()))
                .toList();
    }

    /** Leaves out a member's working copy of its state, which every start deletes and makes again. */
    private static Map<Path, UUID> digestsOfData(Path dir) throws IOException {
        Map<Path, UUID> digests = new TreeMap<>();
        try (Stream<Path> files = Files.walk(dir)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (dir.relativize(file).toString().matches("[^/]+/data/(?!state/).*")) {
                    digests.put(file, UUID.nameUUIDFromBytes(Files.readAllBytes(file)));
                }
            }
        }
        return digests;
    }

    private static String logOf(LocalProcess process) {
        try {
            return Files.readString(process.log());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
