package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with {@code --replace-lost-disk} starts once without its volume, and then with it again. */
class ReturnedDiskTest {
    private static final List<String> STREAMS = List.of("one/1", "two/1");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsStreamsServeWholeWithNoCommand(boolean crashed) throws Exception {
        try (TestCluster cluster = new TestCluster("returned-disk-" + crashed, 3, true)) {
            cluster.appendToEach(STREAMS);
            cluster.wave("one/", 1, "node-1");
            cluster.wave("two/", 2, "node-1", "node-2");
            cluster.appendToEach(STREAMS);
            LocalProcess node = cluster.local.process("node-1");
            Path volume = node.dataDir().resolveSibling("volume");
            if (crashed) {
                node.kill();
                node.clearSharedMemory();
            } else {
                node.stop();
            }
            node.copyDataTo(volume);
            node.wipe();
            node.start();
            assertThat(cluster.status().lost()).isEqualTo(2);
            node.stop();

            node.restoreDataFrom(volume);
            node.start();

            eventually("none is lost", () -> cluster.status().lost() == 0);
            for (String stream : STREAMS) {
                assertThat(cluster.blocking.describe(stream).record().recovery().awaitsReset())
                        .isFalse();
            }
            var record = cluster.blocking.describe("one/1").record();
            assertThat(record.epoch())
                    .as("no later epoch, of which its node would not hear")
                    .isEqualTo(record.recovery().epoch());
            cluster.appendToEach(STREAMS);
            STREAMS.forEach(stream -> assertThat(cluster.readAll(stream)).hasSize(3));
        }
    }
}
