package io.streamlift.workload.usage;

import io.streamlift.workload.report.ProcessUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** One process's readings over time. Its counters go on rising when a restart sets the process's own back to 0. */
final class Series {
    private final String name;
    private final ProcessUse.Role role;
    private final List<Point> points = new ArrayList<>();
    private final Counter cpu = new Counter();
    private final Counter copied = new Counter();
    private WaitCounts lastWaits = WaitCounts.NONE;
    private WaitCounts totalWaits = WaitCounts.NONE;

    /** NaN stands for a figure that could not be had this time. */
    record Reading(double cpuSeconds, double residentBytes, double diskBytes, double copiedBytes, WaitCounts waits) {}

    private record Point(double at, Reading total) {}

    private static final class Counter {
        private double last;
        private double total;

        double add(double value) {
            if (!Double.isNaN(value)) {
                total += value >= last ? value - last : value;
                last = value;
            }
            return total;
        }
    }

    Series(String name, ProcessUse.Role role) {
        this.name = name;
        this.role = role;
    }

    synchronized void add(double at, Reading reading) {
        if (points.isEmpty() || points.getLast().at < at) {
            if (!reading.waits.isEmpty()) {
                totalWaits = totalWaits.plus(reading.waits.since(lastWaits));
                lastWaits = reading.waits;
            }
            points.add(new Point(
                    at,
                    new Reading(
                            cpu.add(reading.cpuSeconds),
                            reading.residentBytes,
                            reading.diskBytes,
                            copied.add(reading.copiedBytes),
                            totalWaits)));
        }
    }

    /** Empty if the process came later. Copying is counted between the readings on either side, to miss none. */
    synchronized Optional<ProcessUse> between(double start, double end) {
        if (points.isEmpty() || points.getFirst().at > end) {
            return Optional.empty();
        }
        Point before = before(start);
        Point after = after(end);
        double resident = points.stream()
                .filter(point -> point.at >= before.at && point.at <= after.at && point.total.residentBytes > 0)
                .mapToDouble(point -> point.total.residentBytes)
                .max()
                .orElse(0);
        return Optional.of(new ProcessUse(
                name,
                role,
                Math.round(1000 * (valueAt(end, Reading::cpuSeconds) - valueAt(start, Reading::cpuSeconds))) / 1000.0,
                (long) resident,
                (long) after.total.diskBytes,
                (long) (after.total.copiedBytes - before.total.copiedBytes),
                after.total.waits.since(before.total.waits).summaries()));
    }

    private double valueAt(double time, ToDoubleFunction<Reading> figure) {
        Point before = before(time);
        Point after = after(time);
        double way = after.at == before.at ? 0 : (time - before.at) / (after.at - before.at);
        double low = figure.applyAsDouble(before.total);
        return low + way * (figure.applyAsDouble(after.total) - low);
    }

    private Point before(double time) {
        return points.reversed().stream()
                .filter(point -> point.at <= time)
                .findFirst()
                .orElse(new Point(time, new Reading(0, 0, 0, 0, WaitCounts.NONE)));
    }

    private Point after(double time) {
        return points.stream().filter(point -> point.at >= time).findFirst().orElse(points.getLast());
    }
}
