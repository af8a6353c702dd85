package io.streamlift.server.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.server.loop.ProcessLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The figures that nodes and registry members both have. */
final class ProcessMetrics {
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");

    private ProcessMetrics() {}

    /** Those that begin with {@code process_} have the names that every Prometheus client uses. */
    static void addTo(Exposition out) {
        out.gauges(
                "streamlift_build_info",
                "Always 1. Its labels are this server's release, and the cluster versions that it serves.",
                List.of(1),
                _ -> Labels.of("version", Build.VERSION, "serves", ClusterVersion.SERVED.toString()),
                one -> one);
        ProcessHandle.Info process = ProcessHandle.current().info();
        process.totalCpuDuration()
                .ifPresent(
                        used -> out.value("process_cpu_seconds_total", "Processor time used.", used.toMillis() / 1e3));
        out.value(
                "process_start_time_seconds",
                "When the process started, since the Unix epoch.",
                ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3);
        residentBytes().ifPresent(bytes -> out.value("process_resident_memory_bytes", "Memory in use.", bytes));
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        out.value("streamlift_heap_used_bytes", "The Java heap in use, garbage included.", heap.getUsed());
        out.value("streamlift_heap_limit_bytes", "The most that the Java heap may take.", heap.getMax());
        out.value(
                "streamlift_log_lines_dropped_total",
                "Lines that were left out of the log, because it was not being read.",
                ProcessLog.droppedLines());
    }

    private static Optional<Long> residentBytes() {
        if (!Files.exists(PROCESS_STATUS)) {
            return Optional.empty();
        }
        try (Stream<String> status = Files.lines(PROCESS_STATUS)) {
            return status.filter(line -> line.startsWith("VmRSS:"))
                    .findFirst()
                    .map(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
