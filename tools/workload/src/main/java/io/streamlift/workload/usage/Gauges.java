package io.streamlift.workload.usage;

import io.streamlift.local.LocalProcess;
import io.streamlift.local.Probe;
import io.streamlift.protocol.registry.ClusterStatus;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Reads a process's figures from the operating system or from its metrics. What cannot be had is NaN. */
public final class Gauges {
    private static final String COPIED = "copied_bytes_total";
    private static final int TIMEOUT_MILLIS = 800;

    private Gauges() {}

    static Series.Reading of(LocalProcess process, Probe probe) {
        double cpuSeconds = process.cpuSeconds();
        boolean copies = !process.isRegistryMember() && process.isRunning();
        String metrics = copies ? metrics(probe, process.http()) : "";
        return new Series.Reading(
                cpuSeconds,
                process.residentBytes(),
                sizeOf(process.dataDir()),
                sum(metrics, COPIED),
                WaitCounts.parse(metrics));
    }

    static Series.Reading of(ClusterStatus.NodeStatus node, Probe probe) {
        String metrics = metrics(probe, node.info().http());
        return new Series.Reading(
                sum(metrics, "process_cpu_seconds_total"),
                sum(metrics, "process_resident_memory_bytes"),
                node.usedBytes(),
                sum(metrics, COPIED),
                WaitCounts.parse(metrics));
    }

    /** One of a node's counters, named without its prefix and its {@code _total}. */
    public static double counter(LocalProcess node, Probe probe, String name) {
        return sum(metrics(probe, node.http()), name + "_total");
    }

    static Series.Reading ofRunner() {
        double cpuSeconds = ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos()
                / 1e9;
        return new Series.Reading(
                cpuSeconds, 1024 * sum(readOrEmpty("/proc/self/status"), "VmRSS:"), 0, 0, WaitCounts.NONE);
    }

    /** Adds up the lines of the form {@code name value} with this name, whatever its prefix and labels. */
    static double sum(String text, String name) {
        return text.lines()
                .filter(line -> line.contains(name) && !line.startsWith("#"))
                .map(line -> line.replaceAll("\\{.*}", "").split("\\s+", -1))
                .filter(words -> words.length > 1 && (words[0].equals(name) || words[0].endsWith("_" + name)))
                .mapToDouble(words -> Double.parseDouble(words[1]))
                .reduce(Double::sum)
                .orElse(Double.NaN);
    }

    private static String metrics(Probe probe, String url) {
        return probe.get(url + "/metrics", TIMEOUT_MILLIS).map(Probe.Page::text).orElse("");
    }

    static String readOrEmpty(String file) {
        try {
            return Files.readString(Path.of(file));
        } catch (IOException absent) {
            return "";
        }
    }

    private static double sizeOf(Path dir) {
        LongAdder bytes = new LongAdder();
        try {
            Files.walkFileTree(dir, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    bytes.add(attributes.size());
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException deletedMeanwhile) {
                    return FileVisitResult.CONTINUE;
                }
            });
            return bytes.sum();
        } catch (IOException e) {
            return Double.NaN;
        }
    }
}
