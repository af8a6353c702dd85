package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Events;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimeLookupTest {
    private static final long EVENTS = 40_000;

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

    @Test
    void aSearchIsExactAndShortWhereverTimesFall() throws IOException {
        Map<String, LongUnaryOperator> shapes = new TreeMap<>(Map.of(
                "one-just-late", at -> at == EVENTS - 10 ? usual(at - 1) - 1 : usual(at),
                "one-far-behind", at -> at == 20_000 ? 5 : usual(at),
                "one-far-ahead", at -> at == 100 ? usual(2 * EVENTS) : usual(at),
                "clock-set-back", at -> usual(at < 25_000 ? at : at - 15_000),
                "jitter", at -> usual(at) - at * 7_919 % 20_000));
        try (TestCluster cluster = new TestCluster("falling-times", 1)) {
            LocalProcess node = cluster.local.process("node-1");
            for (var shape : shapes.entrySet()) {
                LongUnaryOperator timeOf = shape.getValue();
                importAll(cluster, shape.getKey(), timeOf);
                for (long time :
                        new long[] {4, 6, usual(50), usual(12_345) + 1, usual(EVENTS - 11), usual(3 * EVENTS)}) {
                    for (boolean backward : new boolean[] {false, true}) {
                        LongStream all = LongStream.range(0, EVENTS);
                        OptionalLong expected = backward
                                ? all.filter(at -> timeOf.applyAsLong(at) <= time)
                                        .max()
                                : all.filter(at -> timeOf.applyAsLong(at) >= time)
                                        .min();
                        String search = shape.getKey() + (backward ? " backward from " : " from ") + time;
                        double before = readsOf(node);

                        var found = cluster.client.eventAt(shape.getKey(), Instant.ofEpochMilli(time), backward);

                        assertThat(found.join().map(StoredEvent::position).orElse(-1L))
                                .as(search)
                                .isEqualTo(expected.orElse(-1));
                        assertThat(readsOf(node) - before)
                                .as("reads for " + search)
                                .isLessThanOrEqualTo(20);
                    }
                }
            }
        }
    }

    private static long usual(long position) {
        return 1_000_000 + 1_000 * position;
    }

    private static void importAll(TestCluster cluster, String stream, LongUnaryOperator timeOf) {
        String data = '"' + "x".repeat(1_000) + '"';
        for (long first = 0; first < EVENTS; first += 1_000) {
            List<EventBlock> events = LongStream.range(first, first + 1_000)
                    .mapToObj(at -> EventBlock.timed(Events.json("t", data), timeOf.applyAsLong(at)))
                    .toList();
            cluster.client
                    .transfer(StreamName.of(stream))
                    .importEvents(first, EventBlock.concat(events))
                    .join();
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
