package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import io.streamlift.registry.kv.RocksStore;
import io.streamlift.registry.state.Registry;
import io.streamlift.registry.table.Tables;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The process of a registry member whose state is not the leader's ends, and takes the leader's state on an empty directory. */
@Timeout(480)
class DivergedMemberTest {
    @Test
    void itStopsAndRejoinsFromTheLeadersSnapshot() throws Exception {
        try (TestCluster cluster = new TestCluster("diverged-member", 1)) {
            List<LocalProcess> members = cluster.local.registry();
            eventually("every member has a snapshot", Duration.ofMinutes(4), () -> {
                cluster.appendToEach(TestCluster.names(UUID.randomUUID() + "/", 20));
                return members.stream().noneMatch(member -> snapshotsOf(member).isEmpty());
            });
            LocalProcess diverged = members.stream()
                    .filter(member -> !member.isLeader())
                    .findFirst()
                    .orElseThrow();
            diverged.stop();
            snapshotsOf(diverged).forEach(DivergedMemberTest::changeASetting);
            cluster.expectHalt(diverged, "cannot apply entry");

            diverged.launch();

            eventually("it stops", () -> !diverged.isRunning());
            assertThat(diverged.log()).content().contains("differs from the one that the leader had");
            cluster.appendToEach(List.of("meanwhile"));

            diverged.wipe();
            diverged.start();

            eventually("the cluster is healthy", () -> cluster.status().isHealthy());
            assertThat(members)
                    .anySatisfy(member -> assertThat(member.log()).content().contains("sending " + diverged.name()));
        }
    }

    private static void changeASetting(Path snapshot) {
        try (RocksStore store = RocksStore.open(snapshot, Registry.FAMILIES, 16 << 20)) {
            Tables tables = new Tables(store);
            tables.globals.graceMillis++;
            tables.commit();
            // Only a checkpoint flushes the store.
            store.checkpoint(snapshot.resolve("../../../../flushed-" + snapshot.getFileName())
                    .normalize());
        }
    }

    private static List<Path> snapshotsOf(LocalProcess member) {
        return entriesOf(member.dataDir().resolve("raft"))
                .flatMap(group -> entriesOf(group.resolve("sm")))
                .toList();
    }

    private static Stream<Path> entriesOf(Path directory) {
        return Stream.ofNullable(directory.toFile().listFiles())
                .flatMap(Arrays::stream)
                .map(File::toPath);
    }
}
