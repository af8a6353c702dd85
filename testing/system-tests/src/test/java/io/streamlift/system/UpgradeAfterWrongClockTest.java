package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.Build;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first release stamped one event by a clock that was a year ahead, and flagged all later ones as out of order. */
class UpgradeAfterWrongClockTest {
    private static final String CHAT = "chat";
    private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

    @Test
    void whatItHadHiddenStaysHiddenOnAnotherNode(@TempDir Path scratch) throws Exception {
        ClusterOptions options =
                ClusterOptions.of(3).withLoops(2).withHeapMib(512).withFaults();
        LocalCluster local = LocalCluster.start(scratch.resolve("cluster"), options, Release.FIRST.build(scratch));
        try (TestCluster cluster = new TestCluster("upgrade-after-wrong-clock", local)) {
            cluster.appendToEach(List.of(CHAT));
            LocalProcess home = cluster.homeOf(CHAT);
            stampAhead(cluster, home);
            eventually("the stamps are right again", () -> !appendIsStampedAhead(cluster));
            cluster.client.retention(CHAT).limit(20_000, 0).join();
            eventually(
                    "every event has expired",
                    () -> cluster.blocking.read(CHAT, 0, 10).isEmpty());

            local.stop();
            local.processes().forEach(process -> process.use(Build.own()));
            local.start(local.processes());
            LocalProcess other = local.nodes().get((local.nodes().indexOf(home) + 1) % 3);
            cluster.wave(CHAT, 1, other.name());

            assertThat(cluster.blocking.read(CHAT, 0, 10)).isEmpty();
        }
    }

    /** That release goes by a clock that has stepped only until it has compared it with the others. */
    private static void stampAhead(TestCluster cluster, LocalProcess node) throws InterruptedException {
        boolean ahead = false;
        for (int attempt = 0; !ahead; attempt++) {
            assertThat(attempt).isLessThan(50);
            cluster.local.faults().setClockOffset(node, YEAR_MILLIS);
            for (int append = 0; append < 10 && !ahead; append++) {
                ahead = appendIsStampedAhead(cluster);
            }
            cluster.local.faults().setClockOffset(node, 0);
            Thread.sleep(2_000);
        }
    }

    private static boolean appendIsStampedAhead(TestCluster cluster) {
        cluster.appendToEach(List.of(CHAT));
        return cluster.readAll(CHAT).getLast().timeMillis() > System.currentTimeMillis() + YEAR_MILLIS / 2;
    }
}
