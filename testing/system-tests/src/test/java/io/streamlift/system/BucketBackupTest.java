package io.streamlift.system;

import static io.streamlift.system.StreamContents.fill;
import static io.streamlift.system.StreamContents.under;
import static io.streamlift.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Backups in a real S3 server. */
class BucketBackupTest {
    private static S3Server server;
    private static S3Client objects;
    private static TestCluster cluster;
    private static String keys;

    @TempDir
    Path dir;

    @BeforeAll
    static void start(@TempDir Path serverDir) throws Exception {
        server = new S3Server(serverDir);
        objects = server.connect();
        keys = server.options(server.port, "writer", "secret");
        cluster = new TestCluster("bucket-backup", 1);
    }

    @AfterAll
    static void stop() {
        try (var _ = server;
                var _ = objects;
                var _ = cluster) {
            // Any of them is null if the start was cut short.
        }
    }

    @Test
    void generationsAreSavedRestoredAndPruned() throws IOException {
        String backup = "s3://backups/runbook/a+b=1" + keys;
        fill(cluster, "runbook/long", 2_500, 10_000);
        cluster.appendToEach(TestCluster.names("runbook/short-", 300));
        create(backup, "runbook/");
        Map<String, List<String>> first = under(cluster, "runbook/");
        fill(cluster, "runbook/long", 3, 10);

        assertThat(create(backup, "runbook/")).isEqualTo(3);
        assertThat(Cli.run("backup prune " + backup).succeeded().out()).contains("still needed");
        assertRestored(backup + " --generation 1", "runbook/", first);

        create(backup + " --full", "runbook/");
        assertThat(Cli.run("backup prune --keep 2 " + backup).succeeded().out()).contains("still needed");
        assertThat(Cli.run("backup prune --dry-run " + backup).succeeded().out())
                .contains("Would delete generation 2");
        Cli.run("backup verify --generation 2 " + backup).succeeded();
        Cli.run("backup prune " + backup).succeeded();

        assertThat(keysUnder("runbook/")).allMatch(key -> key.matches(".*/(source|lock|000003/.*)"));
        assertRestored(
                "s3://backups/runbook/a+b=1/" + server.options(server.port, "reader", "secret"),
                "runbook/",
                under(cluster, "runbook/"));
    }

    @Test
    void aBackupCanBeCopiedBetweenADirectoryAndABucketAndContinued() throws IOException {
        fill(cluster, "moved/1", 1_000, 10_000);
        create(dir.resolve("first").toString(), "moved/");
        try (Stream<Path> files = Files.walk(dir.resolve("first"))) {
            files.filter(Files::isRegularFile)
                    .forEach(file -> objects.putObject(
                            put -> put.bucket("backups")
                                    .key("moved/" + dir.resolve("first").relativize(file)),
                            RequestBody.fromFile(file)));
        }
        fill(cluster, "moved/1", 2_000, 10_000);

        assertThat(create("s3://backups/moved" + keys, "moved/")).isEqualTo(2_000);

        assertThat(keysUnder("moved/")).anyMatch(key -> key.contains(".data.more/"));
        for (String key : keysUnder("moved/")) {
            Files.createDirectories(dir.resolve(key).getParent());
            objects.getObject(get -> get.bucket("backups").key(key), dir.resolve(key));
        }
        assertThat(create(dir.resolve("moved").toString(), "moved/")).isZero();
        assertRestored(dir.resolve("moved").toString(), "moved/", under(cluster, "moved/"));
    }

    @Test
    void aLostObjectIsNamedAndStopsAPrune() {
        String backup = "s3://backups/lost" + keys;
        fill(cluster, "lost/1", 5, 50);
        create(backup, "lost/");
        create(backup + " --full", "lost/");
        objects.deleteObject(delete -> delete.bucket("backups").key("lost/part-1-of-1/000002/000000.data"));

        Cli.run("backup verify " + backup).failedSaying("s3://backups/lost/part-1-of-1/000002/000000.data is missing");
        Cli.run("backup prune " + backup).failedSaying("nothing is deleted");
        Cli.run("backup prune --keep 2 " + backup).failedSaying("is not whole");
        Cli.run("backup verify --generation 1 " + backup).succeeded();
    }

    @Test
    void cutConnectionsCostOnlyTime() throws IOException {
        fill(cluster, "cut/long", 3_000, 10_000);
        cluster.appendToEach(TestCluster.names("cut/short-", 100));
        try (CuttingProxy proxy = new CuttingProxy(server.port, 1, 20 << 20)) {
            String backup = "s3://backups/cut" + server.options(proxy.port(), "writer", "secret");

            create(backup, "cut/");
            create(backup + " --full", "cut/");
            Cli.run("backup prune " + backup).succeeded();

            assertRestored(backup, "cut/", under(cluster, "cut/"));
            assertThat(proxy.cuts).hasValueGreaterThan(2);
        }
    }

    @Test
    void aRunThatIsKilledLeavesItsWorkToTheNext() throws Exception {
        String backup = "s3://backups/killed" + keys;
        fill(cluster, "killed/1", 4_000, 10_000);
        Process run = Cli.java(
                        "io.streamlift.cli.Main",
                        ("backup create " + backup + " --prefix killed/ --cap 1 --dir " + cluster.local.dir())
                                .split(" ", -1))
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("output").toFile())
                .start();
        try {
            eventually(
                    "it has a checkpoint",
                    () -> keysUnder("killed/").stream().anyMatch(key -> key.endsWith(".checkpoint")));
        } finally {
            run.destroyForcibly().waitFor();
        }
        Cli.run("backup verify " + backup).failedSaying("no finished generation");

        assertThat(create(backup, "killed/")).isBetween(1L, 3_999L);
        assertRestored(backup, "killed/", under(cluster, "killed/"));
    }

    @Test
    void runsThatBeginTogetherLeaveAWholeBackup() {
        String backup = "s3://backups/raced" + keys;
        fill(cluster, "raced/1", 100, 10_000);

        List<Cli> runs = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> cluster.cli("backup create " + backup + " --prefix raced/ --unpaced"),
                        Thread::startVirtualThread))
                .limit(2)
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();

        assertThat(runs)
                .anyMatch(run -> run.exitCode() == 0)
                .allMatch(run -> run.exitCode() == 0 || run.err().contains("has finished first"));
        assertRestored(backup + " --generation 2", "raced/", under(cluster, "raced/"));
    }

    @Test
    void aSalvageGoesToABucket() throws IOException {
        try (TestCluster stopped = new TestCluster("bucket-salvage", 1)) {
            fill(stopped, "salvaged/1", 5, 50);
            Map<String, List<String>> had = under(stopped, "salvaged/");
            stopped.local.kill(stopped.local.processes());

            Cli.run("backup salvage s3://backups/salvaged "
                            + stopped.local.nodes().getFirst().dataDir() + keys)
                    .succeeded();
            Cli restore =
                    cluster.cli("backup restore s3://backups/salvaged" + keys).succeeded();

            assertThat(under(cluster, "salvaged/")).isEqualTo(had);
            assertThat(restore.err()).doesNotContain("confirm-reset");
            assertThat(keysUnder("salvaged/")).anyMatch(key -> key.contains("restored-into-"));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "backups, writer, wrong, the secret key in --s3-credentials is wrong",
        "backups, nobody, secret, does not know the access key",
        "missing, writer, secret, there is no bucket 'missing'"
    })
    void whatIsWrongWithAKeyOrABucketIsNamed(String bucket, String keyId, String secret, String complaint)
            throws IOException {
        String backup = " s3://" + bucket + "/refused" + server.options(server.port, keyId, secret);

        cluster.cli("backup create" + backup).failedSaying(complaint);
        cluster.cli("backup restore" + backup).failedSaying(complaint);
        Cli.run("backup verify" + backup).failedSaying(complaint);
        Cli.run("backup prune" + backup).failedSaying(complaint);
    }

    @Test
    void nothingIsWrittenWithoutTheRightOrTheOptions() throws IOException {
        cluster.cli("backup create s3://backups/refused" + server.options(server.port, "reader", "secret"))
                .failedSaying("lacks a right");
        cluster.cli("backup create s3://backups/refused").failedSaying("needs --s3-credentials");
        cluster.cli("backup create s3://backups/refused" + keys.substring(keys.indexOf(" --s3-cred")))
                .failedSaying("needs --s3-endpoint");
        cluster.cli("backup create s3://backups/a/../refused" + keys)
                .failedSaying("is not of the form s3://BUCKET/PATH");
        cluster.cli("backup create " + dir + keys).failedSaying("is a local directory");

        assertThat(keysUnder("refused")).isEmpty();
        assertThat(dir).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"200, ignores conditional puts", "501, such as conditional puts"})
    void aServerWithoutConditionalPutsIsRefused(int status, String complaint) throws IOException {
        HttpServer old =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", request -> {
                    request.getRequestBody().readAllBytes();
                    if (request.getRequestMethod().equals("PUT")) {
                        request.getResponseHeaders().add("ETag", "\"1-1\"");
                        answer(request, status, status == 200 ? "" : "<Error><Code>NotImplemented</Code></Error>");
                    } else {
                        answer(request, 200, "<ListBucketResult><Name>backups</Name></ListBucketResult>");
                    }
                });
        old.start();
        try {
            cluster.cli("backup create s3://backups/old"
                            + server.options(old.getAddress().getPort(), "writer", "secret"))
                    .failedSaying(complaint);
        } finally {
            old.stop(0);
        }
    }

    /** Every address here is the test's own, so a client that heeded them would still reach nothing else. */
    @Test
    void theEnvironmentAndTheHomeDirectoryAreIgnored() throws Exception {
        fill(cluster, "alone/1", 5, 50);
        create("s3://backups/alone" + keys, "alone/");
        try (CuttingProxy decoy = new CuttingProxy(server.port, 1, 1)) {
            String address = "http://127.0.0.1:" + decoy.port();
            String unreadable = Files.writeString(dir.resolve("config"), "[default\nnonsense")
                    .toString();
            ProcessBuilder verify =
                    Cli.java("io.streamlift.cli.Main", ("backup verify s3://backups/alone" + keys).split(" ", -1));
            Stream.of("AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "http_proxy")
                    .forEach(name -> verify.environment().put(name, address));
            verify.environment().keySet().removeAll(List.of("no_proxy", "NO_PROXY"));
            verify.environment()
                    .putAll(Map.of(
                            "AWS_DEFAULTS_MODE",
                            "auto",
                            "AWS_USE_FIPS_ENDPOINT",
                            "true",
                            "AWS_ACCESS_KEY_ID",
                            "nobody",
                            "AWS_CONFIG_FILE",
                            unreadable,
                            "AWS_SHARED_CREDENTIALS_FILE",
                            unreadable));

            Process process = verify.redirectErrorStream(true).start();

            String output = process.inputReader().readAllAsString();
            assertThat(process.waitFor()).as(output).isZero();
            assertThat(decoy.cuts).hasValue(0);
        }
    }

    private static void answer(HttpExchange request, int status, String body) throws IOException {
        try (request) {
            request.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            request.getResponseBody().write(body.getBytes(UTF_8));
        }
    }

    /** Returns how many events it copied. */
    private static long create(String backup, String prefix) {
        return cluster.json("backup create " + backup + " --unpaced --prefix " + prefix)
                .get("events")
                .asLong();
    }

    private static void assertRestored(String backup, String prefix, Map<String, List<String>> expected) {
        String copy = "copy-" + System.nanoTime() + "/";
        cluster.cli("backup restore " + backup + " --unpaced --prefix " + prefix + " --as " + copy)
                .succeeded();
        assertThat(under(cluster, copy)).isEqualTo(expected);
    }

    private static List<String> keysUnder(String prefix) {
        return objects.listObjectsV2Paginator(list -> list.bucket("backups").prefix(prefix)).contents().stream()
                .map(S3Object::key)
                .toList();
    }
}
