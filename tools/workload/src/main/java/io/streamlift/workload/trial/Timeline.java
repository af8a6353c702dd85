package io.streamlift.workload.trial;

import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.report.Recording;
import java.util.List;
import java.util.function.Predicate;

/** The appends of a run, by the second in which they were due. Times are seconds from the start of the first phase. */
record Timeline(Recording recording) {
    private static final int NORMAL_FOR_SECONDS = 6;

    /** Of every second that overlaps the interval. */
    List<Latencies> seconds(double from, double until) {
        return recording.timeline().stream()
                .limit((long) Math.ceil(until))
                .skip((long) from)
                .map(Operations::appends)
                .toList();
    }

    double p99(double from, double until) {
        return seconds(from, until).stream()
                .reduce(new Latencies(), Latencies::add)
                .millisAt(0.99);
    }

    /** How long it was until the first of six normal seconds in a row began, or infinity if the load ended first. */
    double secondsUntilNormal(double from, Predicate<Latencies> isNormal) {
        int first = (int) Math.ceil(from);
        List<Latencies> seconds = seconds(first, end());
        for (int i = 0; i + NORMAL_FOR_SECONDS <= seconds.size(); i++) {
            if (seconds.subList(i, i + NORMAL_FOR_SECONDS).stream().allMatch(isNormal)) {
                return first + i - from;
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    /** How long it was until the last delivery that was over a second late, or infinity if the load ended first. */
    double secondsUntilCaughtUp(double from) {
        double at = recording.tails().caughtUpAt();
        return at < end() ? Math.max(0, at - from) : Double.POSITIVE_INFINITY;
    }

    private double end() {
        return recording.phases().getLast().end();
    }
}
