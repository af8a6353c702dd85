package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalCluster;
import io.streamlift.local.Ports;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stopped process holds no port, so another cluster on the machine may be listening at its address. */
class ReusedPortsTest {
    @TempDir
    Path stopped;

    @TempDir
    Path other;

    @AfterEach
    void killWhatIsLeft() {
        for (Path dir : List.of(stopped, other)) {
            if (LocalCluster.existsIn(dir)) {
                LocalCluster.open(dir).close();
            }
        }
    }

    @Test
    void aCommandForOneDirectoryNeverReachesTheClusterOfAnother() {
        String up = "cluster up --nodes 1 --heap-mib 256 --loops 1 --base-port " + Ports.nextBlock() + " --dir ";
        Cli.run(up + stopped).succeeded();
        Cli.run("append chat/1 mine --dir " + stopped).succeeded();
        Cli.run("cluster down --dir " + stopped).succeeded();
        Cli.run(up + other).succeeded();

        for (String command : List.of("read chat/1", "append chat/1 astray", "cluster vouch")) {
            Cli.run(command + " --dir " + stopped).failedSaying("of the cluster in " + stopped + " is running");
        }
        assertThat(Cli.run("stream list --prefix chat/ --dir " + other)
                        .succeeded()
                        .out())
                .doesNotContain("chat/1");
    }
}
