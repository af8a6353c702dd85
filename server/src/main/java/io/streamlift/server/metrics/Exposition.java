package io.streamlift.server.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.streamlift.protocol.registry.Latencies;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** One answer to a scrape, as it is being put together. */
public final class Exposition {
    private static final PrometheusTextFormatWriter WRITER = PrometheusTextFormatWriter.create();

    public static final String CONTENT_TYPE = WRITER.getContentType();

    static final String COUNTER_SUFFIX = "_total";

    private final ByteArrayOutputStream text = new ByteArrayOutputStream();

    Exposition() {}

    /** A counter if the name ends in {@code _total}, and otherwise a gauge. */
    void value(String name, String help, Number value) {
        if (name.endsWith(COUNTER_SUFFIX)) {
            counters(name, help, List.of(value), _ -> Labels.EMPTY, each -> each);
        } else {
            gauges(name, help, List.of(value), _ -> Labels.EMPTY, each -> each);
        }
    }

    <T> void counters(
            String name, String help, Collection<T> items, Function<T, Labels> labels, Function<T, Number> value) {
        CounterSnapshot.Builder counter = CounterSnapshot.builder()
                .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
                .help(help);
        for (T item : items) {
            counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(labels.apply(item))
                    .value(value.apply(item).doubleValue())
                    .build());
        }
        write(counter.build());
    }

    <T> void gauges(
            String name, String help, Collection<T> items, Function<T, Labels> labels, Function<T, Number> value) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
        for (T item : items) {
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(labels.apply(item))
                    .value(value.apply(item).doubleValue())
                    .build());
        }
        write(gauge.build());
    }

    void histogram(String name, String help, Latencies latencies, long sumNanos) {
        ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
        for (int bucket = 0; bucket < Latencies.BUCKETS; bucket++) {
            double bound =
                    bucket == Latencies.BUCKETS - 1 ? Double.POSITIVE_INFINITY : Latencies.boundNanos(bucket) / 1e9;
            buckets.bucket(bound, latencies.count(bucket));
        }
        write(HistogramSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(buckets.build())
                        .sum(sumNanos / 1e9)
                        .build())
                .build());
    }

    byte[] bytes() {
        return text.toByteArray();
    }

    private void write(MetricSnapshot metric) {
        try {
            WRITER.write(text, MetricSnapshots.of(metric));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
