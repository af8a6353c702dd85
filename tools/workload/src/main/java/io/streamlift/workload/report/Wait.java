package io.streamlift.workload.report;

import io.streamlift.protocol.registry.Latencies;
import java.util.List;

/** One of a node's own histograms, over a phase or a wave. Times are in milliseconds, and as coarse as its buckets. */
public record Wait(long count, double p50, double p99, double p999, double max) {
    /** The metrics, without their prefix and unit. See docs/operations/monitoring.md. */
    public static final List<String> NAMES = List.of(
            "append_duration",
            "append_queue",
            "append_prepare",
            "append_flush",
            "append_peers",
            "journal_flush",
            "loop_delay");

    public static Wait of(Latencies histogram) {
        return new Wait(
                histogram.count(),
                histogram.microsAt(0.5) / 1e3,
                histogram.microsAt(0.99) / 1e3,
                histogram.microsAt(0.999) / 1e3,
                histogram.microsAt(1) / 1e3);
    }
}
