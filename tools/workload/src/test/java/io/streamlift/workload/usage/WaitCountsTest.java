package io.streamlift.workload.usage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.streamlift.protocol.registry.Latencies;
import io.streamlift.workload.report.ProcessUse;
import io.streamlift.workload.report.Wait;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class WaitCountsTest {
    private final Series series = new Series("node-1", ProcessUse.Role.NODE);

    @Test
    void aPhaseHasOnlyItsOwnWaits() {
        read(0, metrics(100, 7));
        read(1, metrics(300, 7));
        Wait flush = requireNonNull(waits(0, 1).get("journal_flush"));
        assertEquals(200, flush.count());
        assertEquals(0.1, flush.max());
    }

    @Test
    void aRestartAndAMissedReadingLoseNothing() {
        read(0, metrics(100, 0));
        read(1, metrics(150, 0));
        read(2, "");
        read(3, metrics(20, 3));
        Wait flush = requireNonNull(waits(0, 3).get("journal_flush"));
        assertEquals(73, flush.count());
        assertEquals(2000, flush.max());
    }

    private void read(int second, String metrics) {
        series.add(second, new Series.Reading(0, 0, 0, 0, WaitCounts.parse(metrics)));
    }

    private Map<String, Wait> waits(double start, double end) {
        return series.between(start, end).orElseThrow().waits();
    }

    /** In each histogram, the quick ones are in the first bucket and the slow ones in the last. */
    private static String metrics(int quick, int slow) {
        StringBuilder text = new StringBuilder("# TYPE\n");
        for (String name : Wait.NAMES) {
            for (int bucket = 0; bucket < Latencies.BUCKETS; bucket++) {
                int sum = quick + (bucket == Latencies.BUCKETS - 1 ? slow : 0);
                text.append("streamlift_%s_seconds_bucket{le=\"%d\"} %d\n".formatted(name, bucket, sum));
            }
        }
        return text.toString();
    }
}
