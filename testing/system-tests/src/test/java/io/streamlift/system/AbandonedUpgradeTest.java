package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;

import io.streamlift.local.Build;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.ClusterVersion;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbandonedUpgradeTest {
    @Test
    void aNodeThatWentBackAfterAnUnansweredStartHoldsUpFinalize(@TempDir Path scratch) throws Exception {
        Build older = Release.LAST.build(scratch);
        ClusterOptions options =
                ClusterOptions.of(2).withLoops(2).withHeapMib(512).withFaults();
        try (TestCluster cluster =
                new TestCluster("abandoned-upgrade", LocalCluster.start(scratch.resolve("cluster"), options, older))) {
            LocalProcess node = cluster.local.nodes().getFirst();
            cluster.local.processes().reversed().forEach(LocalProcess::stop);
            cluster.local.processes().forEach(process -> process.use(Build.own()));
            cluster.local.start(cluster.local.registry());
            cluster.local.nodes().getLast().start();
            cluster.local.faults().cutRegistryReplies(node);
            node.launch();
            eventually(
                    "the registry has issued a boot to the newer build",
                    () -> cluster.cli("cluster versions")
                            .out()
                            .lines()
                            .anyMatch(line ->
                                    line.contains(node.name()) && line.contains(ClusterVersion.SERVED.toString())));
            node.kill();
            cluster.local.faults().healAll();

            node.use(older);
            node.start();

            cluster.cli("cluster finalize").failedSaying("not been reported by " + node.name() + ".");
        }
    }
}
