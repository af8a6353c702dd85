package io.streamlift.server.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The node's statistics as Prometheus text. A name that ends in {@code _total} is a counter, any other a gauge. */
record Metrics(BooleanSupplier serving, Supplier<Map<String, Long>> stats, Traffic traffic) {
    private static final String COUNTER_SUFFIX = "_total";
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");
    private static final PrometheusTextFormatWriter WRITER = PrometheusTextFormatWriter.create();

    Reply scrape() {
        boolean up = serving.getAsBoolean();
        Map<String, Long> values = new TreeMap<>(up ? stats.get() : Map.of());
        values.put("serving", up ? 1L : 0L);
        traffic.addTo(values);
        addProcessUse(values);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            // One at a time: written together, a gauge "tails" and a counter "tails_total" would be taken for twins.
            for (Map.Entry<String, Long> value : values.entrySet()) {
                WRITER.write(text, MetricSnapshots.of(snapshot(value.getKey(), value.getValue())));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Reply.ok(WRITER.getContentType(), text.toByteArray());
    }

    private static void addProcessUse(Map<String, Long> values) {
        ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .ifPresent(used -> values.put("process_cpu_millis_total", used.toMillis()));
        if (!Files.exists(PROCESS_STATUS)) {
            return;
        }
        try (Stream<String> status = Files.lines(PROCESS_STATUS)) {
            status.filter(line -> line.startsWith("VmRSS:"))
                    .forEach(line ->
                            values.put("process_resident_bytes", Long.parseLong(line.replaceAll("\\D", "")) << 10));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static MetricSnapshot snapshot(String key, long value) {
        boolean counter = key.endsWith(COUNTER_SUFFIX);
        String stem = key.substring(0, key.length() - (counter ? COUNTER_SUFFIX.length() : 0))
                .replaceAll("[^A-Za-z0-9]", "_");
        String name = "streamlift_" + stem;
        String words = stem.replace('_', ' ');
        if (counter) {
            return CounterSnapshot.builder()
                    .name(name)
                    .help("Since this node started: " + words + ".")
                    .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .value((double) value)
                            .build())
                    .build();
        }
        return GaugeSnapshot.builder()
                .name(name)
                .help("On this node now: " + words + ".")
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value((double) value)
                        .build())
                .build();
    }
}
