package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import io.streamlift.local.Build;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.ClusterVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster at version 2 or 3 cannot roll onto this build. An operator who tries loses nothing, and is told what to do. */
class WholeRestartTest {
    private static final List<String> STREAMS = TestCluster.names("chat/", 12);

    @TempDir
    Path scratch;

    @Test
    void aClusterOfTheSecondReleaseIsOnlyUpgradedAsAWhole() throws Exception {
        Build second = Release.SECOND.build(scratch);
        try (TestCluster cluster = start("whole-restart-second", second)) {
            assertThatThrownBy(() -> cluster.client
                            .withDeadline(Duration.ofSeconds(3))
                            .blocking()
                            .read("chat/0", 0, 1))
                    .hasMessageContaining("too old for this client");

            tryToRollAndThenRestart(cluster, second);
        }
    }

    @Test
    void soIsOneOfTheThirdRelease() throws Exception {
        Build third = Release.THIRD.build(scratch);
        try (TestCluster cluster = start("whole-restart-third", third)) {
            tryToRollAndThenRestart(cluster, third);
        }
    }

    @Test
    void soIsOneOfTheFourthReleaseThatWasNeverFinalized() throws Exception {
        Build fourth = Release.FOURTH.build(scratch);
        try (TestCluster cluster = start("whole-restart-fourth", Release.THIRD.build(scratch))) {
            new OldCluster(cluster.local).restartOn(fourth);

            tryToRollAndThenRestart(cluster, fourth);
        }
    }

    private TestCluster start(String label, Build build) throws Exception {
        ClusterOptions options = ClusterOptions.of(3).withLoops(1).withHeapMib(512);
        return new TestCluster(label, LocalCluster.start(scratch.resolve("cluster"), options, build));
    }

    private static void tryToRollAndThenRestart(TestCluster cluster, Build older) throws Exception {
        LocalCluster local = cluster.local;
        OldCluster old = new OldCluster(local);
        LocalProcess node = local.nodes().getFirst();
        STREAMS.forEach(old::append);

        waitsAndGoesBack(old, local.registry().getFirst(), older, "from which this build makes no rolling upgrade");
        waitsAndGoesBack(old, node, older, "It stays as it is");

        // The operator overlooks that node.
        cluster.expectHalt(node, "start the newer release on this directory");
        List<LocalProcess> others =
                local.processes().stream().filter(each -> !each.equals(node)).toList();
        others.reversed().forEach(LocalProcess::stop);
        local.processes().forEach(process -> process.use(Build.own()));
        local.start(others);
        eventually("the overlooked node stops", () -> !node.isRunning());
        node.start();

        old.awaitHealthy();
        assertThat(cluster.json("cluster versions").get("cluster").asInt()).isEqualTo(ClusterVersion.CURRENT);
        assertThat(cluster.status().nodes()).as("no disk has been set aside").hasSize(3);
        cluster.appendToEach(STREAMS);
        STREAMS.forEach(stream -> assertThat(cluster.readAll(stream)).as(stream).hasSize(2));
    }

    private static void waitsAndGoesBack(OldCluster old, LocalProcess process, Build older, String words)
            throws Exception {
        old.awaitHealthy();
        process.stop();
        process.use(Build.own());
        process.launch();
        eventually(
                process + " says why it waits",
                () -> contentOf(process.log().toFile()).contains(words));
        Thread.sleep(2_000);
        assertThat(process.isServing()).isFalse();

        process.stop();
        process.use(older);
        process.start();
        old.awaitHealthy();
    }
}
