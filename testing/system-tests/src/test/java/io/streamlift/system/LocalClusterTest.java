package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    /** A run that starts a cluster, pauses a node, and then hangs. */
    static final class Owner {
        private Owner() {}

        public static void main(String[] arguments) throws InterruptedException {
            LocalCluster cluster = LocalCluster.start(
                    Path.of(arguments[0]), ClusterOptions.of(1).withLoops(1));
            cluster.process("node-1").pause();
            System.out.println("up");
            Thread.sleep(TestCluster.PATIENCE);
        }
    }

    @Test
    void noProcessOutlivesARunThatIsKilledNotEvenAPausedOne(@TempDir Path dir) throws Exception {
        Process owner = Cli.java(Owner.class.getName(), dir.toString()).start();
        try {
            assertThat(owner.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("up");
            try (LocalCluster cluster = LocalCluster.open(dir)) {
                assertThat(cluster.processes()).hasSize(4).allMatch(LocalProcess::isRunning);
                assertThat(cluster.cpuSeconds()).isPositive();
                owner.destroyForcibly();
                TestCluster.eventually(
                        "they all end", () -> cluster.processes().stream().noneMatch(LocalProcess::isRunning));
            }
        } finally {
            owner.destroyForcibly();
        }
    }
}
