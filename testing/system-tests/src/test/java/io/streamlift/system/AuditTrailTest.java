package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AuditEntry;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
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
    void anImportedErasureIsRecorded() throws InterruptedException {
        cluster.appendToEach(List.of("imported/1"));
        var erasure = new StoredEvent(
                1, System.currentTimeMillis(), Erasure.of(UUID.randomUUID(), 0), StoredEvent.Kind.ERASURE);

        cluster.client
                .transfer(StreamName.of("imported/1"))
                .importEvents(1, EventBlock.timed(erasure))
                .join();

        awaitEntries("stream.erase", List.of("'imported/1' at 0"));
    }

    @Test
    void aRestoreIntoItsOwnClusterIsRecordedUnderEitherName() {
        cluster.appendToEach(List.of("saved/1"));
        Path backup = dir.resolve("backup");
        cluster.cli("backup create --prefix saved/ --unpaced " + backup).succeeded();

        cluster.cli("backup restore --prefix saved/ --as copy/ --unpaced " + backup)
                .succeeded();
        cluster.cli("backup restore --prefix saved/ --unpaced " + backup).succeeded();

        assertThat(detailsOf("backup.restore"))
                .containsExactly("streams under 'saved/', as 'copy/'", "streams under 'saved/'");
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
