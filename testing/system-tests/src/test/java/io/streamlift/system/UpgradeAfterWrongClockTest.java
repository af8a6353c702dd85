package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.Build;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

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
            OldCluster old = new OldCluster(local);
            old.append(CHAT);
            LocalProcess home = old.homeOf(CHAT);
            stampAhead(old, home);
            eventually("the stamps are right again", () -> !appendIsStampedAhead(old));
            old.require("PUT", CHAT, "/retention", "{\"max_age_seconds\": 20}");
            eventually("every event has expired", () -> old.events(CHAT).isEmpty());

            old.restartOn(Build.own());
            LocalProcess other = local.nodes().get((local.nodes().indexOf(home) + 1) % 3);
            cluster.wave(CHAT, 1, other.name());

            assertThat(cluster.blocking.read(CHAT, 0, 10)).isEmpty();
        }
    }

    /** That release goes by a clock that has stepped only until it has compared it with the others. */
    private static void stampAhead(OldCluster old, LocalProcess node) throws InterruptedException {
        boolean ahead = false;
        for (int attempt = 0; !ahead; attempt++) {
            assertThat(attempt).isLessThan(50);
            old.local().faults().setClockOffset(node, YEAR_MILLIS);
            for (int append = 0; append < 10 && !ahead; append++) {
                ahead = appendIsStampedAhead(old);
            }
            old.local().faults().setClockOffset(node, 0);
            Thread.sleep(2_000);
        }
    }

    private static boolean appendIsStampedAhead(OldCluster old) {
        old.append(CHAT);
        JsonNode events = old.events(CHAT);
        return Instant.parse(events.get(events.size() - 1).get("time").asString())
                        .toEpochMilli()
                > System.currentTimeMillis() + YEAR_MILLIS / 2;
    }
}
