package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.Build;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.RocksStore;
import io.streamlift.registry.state.Registry;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the steps in docs/operations/upgrades.md for a cluster that 0.2.0 took over from 0.1.0. One member was down while two nodes
 * restarted under the first, so it replayed those starts under the second, and diverged: it lacks the streams that one node has since made.
 */
class DivergedUpgradeTest {
    private static final List<String> OLD = TestCluster.names("old/", 30);
    private static final List<String> NEW = TestCluster.names("new/", 30);

    @TempDir
    Path scratch;

    @Test
    void theLeadersDirectoryAloneTakesTheClusterOver() throws Exception {
        ClusterOptions options = ClusterOptions.of(3).withLoops(1).withHeapMib(512);
        LocalCluster local = LocalCluster.start(scratch.resolve("cluster"), options, Release.FIRST.build(scratch));
        try (TestCluster cluster = new TestCluster("diverged-member", local)) {
            LocalProcess diverged = local.registry().getLast();
            diverge(new OldCluster(local), diverged);

            local.nodes().forEach(LocalProcess::stop);
            LocalProcess leader = local.registryLeader().orElseThrow();
            assertThat(leader).isNotEqualTo(diverged);
            List<LocalProcess> followers = local.registry().stream()
                    .filter(each -> !each.equals(leader))
                    .toList();
            followers.forEach(LocalProcess::stop);
            leader.stop();
            local.processes().forEach(process -> process.use(Build.own()));
            assertThat(streamsUnknownTo(leader)).isEmpty();
            assertThat(streamsUnknownTo(diverged)).as("the member has diverged").isNotEmpty();
            followers.forEach(LocalProcess::wipe);
            leader.launchTrustingItsDirectory();
            local.start(local.processes());

            eventually("the cluster is healthy", () -> cluster.status().isHealthy());
            assertWhole(cluster, 1);
            leader.kill();
            cluster.appendToEach(Stream.concat(OLD.stream(), NEW.stream()).toList());
            cluster.appendToEach(List.of("afterwards"));
            assertWhole(cluster, 2);
        }
    }

    private void diverge(OldCluster old, LocalProcess member) throws Exception {
        LocalCluster local = old.local();
        LocalProcess first = local.nodes().get(0);
        LocalProcess second = local.nodes().get(1);
        List<LocalProcess> others =
                local.registry().stream().filter(each -> !each.equals(member)).toList();
        old.awaitHealthy();
        OLD.forEach(old::append);
        second.stop();
        member.stop();
        Thread.sleep(8_000);
        first.stop();
        second.start();
        first.start();
        awaitSnapshots(others);
        first.stop();
        local.stop();

        Build next = Release.SECOND.build(scratch);
        local.processes().forEach(process -> process.use(next));
        local.start(
                local.processes().stream().filter(each -> !each.equals(first)).toList());
        first.start();
        // The member is to be a follower, or the streams would be missing before the upgrade.
        while (member.isLeader()) {
            member.stop();
            eventually("another member leads", () -> local.registryLeader().isPresent());
            member.start();
        }
        old.awaitHealthy();
        first.kill();
        first.start();
        NEW.forEach(old::append);
        awaitSnapshots(local.registry());
    }

    /** By its latest snapshot. */
    private static List<String> streamsUnknownTo(LocalProcess member) {
        File latest = snapshotsIn(member.dataDir())
                .max(Comparator.comparingLong(DivergedUpgradeTest::madeMillis))
                .orElseThrow();
        try (RocksStore store = RocksStore.openReadOnly(latest.toPath(), Registry.FAMILIES, 16 << 20)) {
            Registry state = new Registry(store);
            return NEW.stream()
                    .filter(stream -> !((RegistryReply.Records)
                                    state.query(new AdminRequest.Describe(StreamName.of(stream))))
                            .records()
                            .getFirst()
                            .exists())
                    .toList();
        }
    }

    private static void assertWhole(TestCluster cluster, int events) {
        Stream.concat(OLD.stream(), NEW.stream())
                .forEach(
                        stream -> assertThat(cluster.readAll(stream)).as(stream).hasSize(events));
        assertThat(cluster.status().nodes()).as("no disk has been set aside").hasSize(3);
    }

    private static void awaitSnapshots(List<LocalProcess> members) throws InterruptedException {
        long sinceMillis = System.currentTimeMillis() + 2_000;
        eventually(
                "the members make a snapshot",
                Duration.ofMinutes(3),
                () -> members.stream()
                        .allMatch(member ->
                                snapshotsIn(member.dataDir()).anyMatch(each -> madeMillis(each) > sinceMillis)));
    }

    /** The directory's own time changes later, as when it is being deleted. */
    private static long madeMillis(File snapshot) {
        return new File(snapshot, "CURRENT").lastModified();
    }

    private static Stream<File> snapshotsIn(Path data) {
        return childrenOf(data.resolve("raft").toFile())
                .flatMap(group -> childrenOf(new File(group, "sm")))
                .filter(snapshot -> snapshot.getName().matches("\\d+_\\d+"));
    }

    private static Stream<File> childrenOf(File directory) {
        return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
    }
}
