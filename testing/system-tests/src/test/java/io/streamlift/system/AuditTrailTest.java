package io.streamlift.system;

import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AuditEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever way an erasure, a deletion for good or a restore takes, the audit trail gets its entry. */
class AuditTrailTest {
    @TempDir
    static Path dir;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new TestCluster("audit-trail", 3);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void deletionsThatWaitForTheRegistryAreRecorded() throws InterruptedException {
        List<String> unused = TestCluster.names("barred/", 20);

        unused.stream()
                .map(stream -> cluster.client.retention(stream).deleteForGood())
                .toList()
                .forEach(CompletableFuture::join);

        awaitEntries(
                "stream.delete-for-good",
                unused.stream().map(stream -> "'" + stream + "'").toList());
    }

    @Test
    void anImportedErasureIsRecorded() throws IOException, InterruptedException {
        cluster.appendToEach(List.of("imported/1"));
        String line = """
                {"stream":"imported/1","position":1,"time":"%s","type":"$erased","erasure":true,"data":{"positions":[0]}}
                """.formatted(Instant.ofEpochMilli(System.currentTimeMillis()));

        cluster.cli("import --unpaced " + Files.writeString(dir.resolve("erasure.jsonl"), line))
                .succeeded();

        awaitEntries("stream.erase", List.of("'imported/1' at 0"));
    }

    @Test
    void erasuresAreRecordedThoughTheirNodeIsKilledBeforeTheRegistryIsBack() throws InterruptedException, IOException {
        List<String> streams = TestCluster.names("outage/", 20);
        cluster.appendToEach(streams);
        List<LocalProcess> all = cluster.local.processes();

        cluster.local.kill(all.stream()
                .filter(process -> !cluster.local.nodes().contains(process))
                .toList());
        try {
            streams.stream()
                    .map(stream -> cluster.client.erase(stream, List.of(0L)))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            cluster.local.kill(cluster.local.nodes());
            cluster.local.start(all);
        }

        awaitEntries(
                "stream.erase",
                streams.stream().map(stream -> "'" + stream + "' at 0").toList());
    }

    private static void awaitEntries(String action, List<String> details) throws InterruptedException {
        TestCluster.eventually(
                "the trail has " + details, () -> detailsOf(action).containsAll(details));
    }

    private static List<String> detailsOf(String action) {
        return cluster.client.admin().audit(0, 1_000).join().entries().stream()
                .filter(entry -> entry.action().equals(action))
                .map(AuditEntry::detail)
                .toList();
    }
}
