package io.streamlift.workload.usage;

import io.streamlift.workload.report.MachineUse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** One machine's counters over time, from Linux's {@code /proc/stat}, {@code /proc/diskstats} and {@code /proc/net/dev}. */
public final class MachineSeries {
    private static final List<String> FILES = List.of("/proc/stat", "/proc/diskstats", "/proc/net/dev");
    private static final int SECTOR_BYTES = 512;

    private final String name;
    private final NavigableMap<Double, Reading> readings = new TreeMap<>();

    /** The ticks are those of user, nice, system, idle, iowait, irq, softirq and steal. The maps are by device. */
    private record Reading(
            long[] ticks, Map<String, Long> flushes, Map<String, Long> sectors, Map<String, Long> packets) {
        Reading() {
            this(new long[8], new HashMap<>(), new HashMap<>(), new HashMap<>());
        }

        /** Takes a line of any of the three files, and ignores those that it has no use for. */
        void take(String line) {
            String[] words = line.strip().split("[\\s:]+", -1);
            if (words[0].equals("cpu") && words.length > ticks.length) {
                Arrays.setAll(ticks, i -> Long.parseLong(words[i + 1]));
            } else if (line.contains(":") && words.length == 17) {
                packets.put(words[0], Long.parseLong(words[2]) + Long.parseLong(words[10]));
            } else if (words[0].matches("\\d+") && words.length >= 20) {
                sectors.put(words[2], Long.parseLong(words[9]));
                flushes.put(words[2], Long.parseLong(words[18]));
            }
        }
    }

    MachineSeries(String name) {
        this.name = name;
    }

    /**
     * Reads what {@code bin/many-machines} logs: a line {@code machine NAME}, and then for each reading a line {@code at UNIX_SECONDS} and lines of the three
     * files. Times become seconds from the start.
     */
    public static MachineSeries read(Path log, Instant start) throws IOException {
        List<String> lines = Files.readAllLines(log);
        if (lines.isEmpty() || !lines.getFirst().startsWith("machine ")) {
            throw new IllegalArgumentException(log + " is not the log of a machine");
        }
        MachineSeries series = new MachineSeries(lines.getFirst().substring("machine ".length()));
        int from = 1;
        // The last reading may be cut short, so one counts only once the next has begun.
        for (int next = 2; next < lines.size(); next++) {
            if (lines.get(next).startsWith("at ")) {
                double at = Double.parseDouble(lines.get(from).substring("at ".length()));
                series.add(at - start.toEpochMilli() / 1e3, lines.subList(from + 1, next));
                from = next;
            }
        }
        return series;
    }

    /** Reads this machine, unless it has no such files. */
    void readNow(double at) {
        add(at, FILES.stream().flatMap(file -> Gauges.readOrEmpty(file).lines()).toList());
    }

    /** Between the readings on either side of the two times, or as near as there are any. */
    public synchronized Optional<MachineUse> between(double start, double end) {
        if (readings.isEmpty()) {
            return Optional.empty();
        }
        var first = Optional.ofNullable(readings.floorEntry(start)).orElseGet(readings::firstEntry);
        var last = Optional.ofNullable(readings.ceilingEntry(end)).orElseGet(readings::lastEntry);
        double[] ticks = new double[first.getValue().ticks.length];
        Arrays.setAll(ticks, i -> last.getValue().ticks[i] - first.getValue().ticks[i]);
        double all = Arrays.stream(ticks).sum();
        if (all <= 0) {
            return Optional.empty();
        }
        return Optional.of(new MachineUse(
                name,
                (ticks[0] + ticks[1]) / all,
                (ticks[2] + ticks[5] + ticks[6]) / all,
                ticks[7] / all,
                highestRate(first, last, Reading::flushes),
                SECTOR_BYTES * highestRate(first, last, Reading::sectors),
                highestRate(first, last, Reading::packets)));
    }

    private synchronized void add(double at, List<String> lines) {
        Reading reading = new Reading();
        lines.forEach(reading::take);
        readings.put(at, reading);
    }

    /** Not the sum, since a partition repeats its disk's counts, and a tunnel those of its interface. */
    private static double highestRate(
            Map.Entry<Double, Reading> first,
            Map.Entry<Double, Reading> last,
            Function<Reading, Map<String, Long>> counters) {
        Map<String, Long> before = counters.apply(first.getValue());
        return counters.apply(last.getValue()).entrySet().stream()
                        .mapToLong(
                                device -> device.getValue() - before.getOrDefault(device.getKey(), device.getValue()))
                        .max()
                        .orElse(0)
                / (last.getKey() - first.getKey());
    }
}
