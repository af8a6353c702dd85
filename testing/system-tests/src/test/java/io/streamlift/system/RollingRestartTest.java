package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Every server in turn comes back at a new address under its name, and the next goes as soon as {@code /readyz} allows. */
@EnabledOnOs(OS.LINUX)
class RollingRestartTest implements PodScenario {
    @Test
    void noRequestAtFactorThreeFailsOrTakesLong(@TempDir Path dir) throws Exception {
        PodScenario.run(RollingRestartTest.class, dir);
    }

    @Override
    public void play(Path dir) throws Exception {
        try (PodCluster cluster = new PodCluster(dir, List.of("n1", "n2", "n3"))) {
            cluster.operator
                    .admin()
                    .send(new AdminRequest.SetDefaultFactor(3), RegistryReply.Done.class)
                    .join();
            TimedLoad load = new TimedLoad(cluster.operator, TestCluster.names("s", 24));
            load.takeSlowest("warming up");
            for (boolean kill : List.of(false, true)) {
                for (List<String> servers : List.of(cluster.nodes, PodCluster.MEMBERS)) {
                    for (String server : servers) {
                        cluster.replace(server, kill);
                    }
                    assertThat(load.takeSlowest((kill ? "SIGKILL to " : "SIGTERM to ") + servers))
                            .isLessThan(SLOWEST_ALLOWED);
                }
            }
            load.stop();
        }
    }
}
