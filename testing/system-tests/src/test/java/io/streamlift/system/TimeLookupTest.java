package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Events;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class TimeLookupTest {
    @Test
    void aSearchAmongLargeEventsReadsOnlyAFewOfThem() throws IOException {
        try (TestCluster cluster = new TestCluster("time-lookup", 1)) {
            String data = '"' + "x".repeat(600_000) + '"';
            for (int at = 0; at < 120; at++) {
                cluster.client
                        .transfer(StreamName.of("large"))
                        .importEvents(at, EventBlock.timed(Events.json("t", data), 1_000L * (at + 1)))
                        .join();
            }
            LocalProcess node = cluster.local.process("node-1");
            double before = readsOf(node);

            assertThat(cluster.blocking.positionAt("large", Instant.ofEpochSecond(111)))
                    .isEqualTo(110);

            assertThat(readsOf(node) - before).isBetween(1.0, 15.0);
        }
    }

    private static double readsOf(LocalProcess node) throws IOException {
        try (InputStream metrics = URI.create(node.http() + "/metrics").toURL().openStream()) {
            return new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("streamlift_reads_total "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                    .sum();
        }
    }
}
