package io.streamlift.workload.usage;

import io.streamlift.protocol.registry.Latencies;
import io.streamlift.workload.report.Wait;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** A node's histograms of waits at one moment, or the difference between two moments. Immutable. */
final class WaitCounts {
    static final WaitCounts NONE = new WaitCounts(new int[Wait.NAMES.size() * Latencies.BUCKETS]);

    /** Histogram after histogram, each with running sums as in Prometheus. They wrap around, which differences survive. */
    private final int[] counts;

    private WaitCounts(int[] counts) {
        this.counts = counts;
    }

    /** {@link #NONE} if the text lacks them. */
    static WaitCounts parse(String metrics) {
        int[] counts = new int[NONE.counts.length];
        int next = 0;
        for (String name : Wait.NAMES) {
            String prefix = "\nstreamlift_" + name + "_seconds_bucket{";
            int line = 0;
            for (int bucket = 0; bucket < Latencies.BUCKETS; bucket++) {
                int start = metrics.indexOf(prefix, line);
                line = metrics.indexOf('\n', start + 1);
                if (start < 0 || line < 0) {
                    return NONE;
                }
                String value = metrics.substring(metrics.lastIndexOf(' ', line) + 1, line);
                counts[next++] = (int) (long) Double.parseDouble(value);
            }
        }
        return new WaitCounts(counts);
    }

    boolean isEmpty() {
        return Arrays.equals(counts, NONE.counts);
    }

    WaitCounts plus(WaitCounts other) {
        int[] sums = new int[counts.length];
        Arrays.setAll(sums, i -> counts[i] + other.counts[i]);
        return new WaitCounts(sums);
    }

    /** What was counted after the earlier reading. That is everything if the node has restarted in between. */
    WaitCounts since(WaitCounts earlier) {
        int[] more = new int[counts.length];
        Arrays.setAll(more, i -> counts[i] - earlier.counts[i]);
        return Arrays.stream(more).anyMatch(count -> count < 0) ? this : new WaitCounts(more);
    }

    /** Leaves out the histograms that are empty. */
    Map<String, Wait> summaries() {
        Map<String, Wait> waits = new LinkedHashMap<>();
        int next = 0;
        for (String name : Wait.NAMES) {
            Latencies histogram = new Latencies();
            for (int bucket = 0; bucket < Latencies.BUCKETS; bucket++, next++) {
                histogram.add(bucket, counts[next] - (bucket == 0 ? 0 : counts[next - 1]));
            }
            if (histogram.count() > 0) {
                waits.put(name, Wait.of(histogram));
            }
        }
        return waits;
    }
}
