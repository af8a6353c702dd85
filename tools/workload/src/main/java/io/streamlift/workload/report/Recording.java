package io.streamlift.workload.report;

import io.streamlift.workload.format.Scaling;
import io.streamlift.workload.measure.Failover;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.measure.Tally;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The measurements of one runner, or of several merged. Times are seconds from the start of the first phase.
 *
 * @param timeline the operations of each second
 */
public record Recording(
        Setup setup,
        List<Span> phases,
        List<Wave> waves,
        List<Operations> timeline,
        List<Happening> happenings,
        Tails tails,
        Verdict verdict) {

    private static final int WINDOW_SECONDS = 10;

    /**
     * What was run, and how.
     *
     * @param nodes at the start, after scaling
     * @param shares those of the {@code runners} that this recording covers
     */
    public record Setup(
            String workload,
            long seed,
            Scaling scaling,
            int nodes,
            int streams,
            boolean paced,
            long capBytesPerSecond,
            boolean cachesDropped,
            String startedAt,
            int runners,
            List<Integer> shares,
            Preload preload) {}

    /** The bytes are payload only. */
    public record Preload(long events, long bytes, double seconds) {}

    /**
     * A phase, or the time that a wave took.
     *
     * @param lagP99Millis of each runner
     */
    public record Span(
            String name,
            boolean timed,
            double start,
            double end,
            Tally tally,
            List<ProcessUse> processes,
            List<MachineUse> machines,
            List<Double> lagP99Millis) {
        /** Of the machine that lost the most. */
        public double stolenShare() {
            return machines.stream().mapToDouble(MachineUse::stolenShare).max().orElse(0);
        }

        public double medianStolenShare() {
            return machines.stream()
                    .mapToDouble(MachineUse::stolenShare)
                    .sorted()
                    .skip(machines.size() / 2)
                    .findFirst()
                    .orElse(0);
        }

        /** Of the runner that was latest. */
        public double worstLagP99Millis() {
            return lagP99Millis.stream().mapToDouble(lag -> lag).max().orElse(0);
        }

        public double seconds() {
            return end - start;
        }

        /** Of all nodes and registry members together. */
        public double serverCpuSeconds() {
            return processes.stream()
                    .filter(process -> process.role() != ProcessUse.Role.RUNNER)
                    .mapToDouble(ProcessUse::cpuSeconds)
                    .sum();
        }

        public double appendsPerCpuSecond() {
            return serverCpuSeconds() == 0 ? 0 : tally.acknowledged() / serverCpuSeconds();
        }

        public long bytesCopied() {
            return processes.stream().mapToLong(ProcessUse::bytesCopied).sum();
        }
    }

    /** A wave. Those of its streams that are {@code lost} could not be upgraded: a fault destroyed their only copy. */
    public record Wave(
            Span span,
            int factor,
            long streams,
            long lost,
            boolean finished,
            List<Step> progress,
            List<Appends> appends) {
        /** The share of the appends to its streams that were at its factor, in the twentieth of its time up to that part of it. NaN if there were none. */
        public double shareOfAppendsAtFactor(double part, boolean withHot) {
            double until = span.start() + part * span.seconds();
            double from = until - Math.max(1, span.seconds() / 20);
            Appends sum = appends.stream()
                    .filter(each -> each.second() + 0.5 > from && each.second() + 0.5 <= until)
                    .filter(each -> withHot || !each.hot())
                    .reduce(new Appends(0, withHot, 0, 0), Appends::plus);
            return sum.atFactor() / sum.all();
        }

        public double streamsPerSecond() {
            return progress.isEmpty() ? 0 : progress.getLast().upgraded() / span.seconds();
        }
    }

    public record Step(double at, long upgraded) {}

    /** One runner's appends to a wave's hot streams, or to its others, in one second, as estimated from a sample. */
    public record Appends(long second, boolean hot, double all, double atFactor) {
        public Appends plus(Appends other) {
            return new Appends(second, hot, all + other.all, atFactor + other.atFactor);
        }
    }

    /** An action or a fault, as it was carried out. */
    public record Happening(
            double at,
            double until,
            String what,
            boolean fault,
            List<String> targets,
            String note,
            Failover failover,
            Failover deliveryFailover) {}

    /**
     * How the subscriptions fared.
     *
     * @param failures how often one ended with an error
     * @param caughtUpAt when the last delivery came that was over a second late, or 0 if none was
     */
    public record Tails(long failures, double caughtUpAt) {
        Tails plus(Tails other) {
            return new Tails(failures + other.failures, Math.max(caughtUpAt, other.caughtUpAt));
        }
    }

    public Span phase(String name) {
        return phases.stream()
                .filter(phase -> phase.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** One class of operations, over every phase but the warm-up. */
    public Operations overall(Function<Tally, Operations> kind) {
        Operations sum = Operations.none();
        phases.stream().filter(Span::timed).forEach(phase -> sum.add(kind.apply(phase.tally)));
        return sum;
    }

    /** The highest p99 of any ten whole seconds in a row, or that of the span itself if it has no ten. */
    public double worstWindowP99(Span span, Function<Operations, Latencies> kind) {
        int first = (int) Math.ceil(span.start);
        int end = Math.min(timeline.size(), (int) span.end);
        return IntStream.rangeClosed(first, end - WINDOW_SECONDS)
                .mapToDouble(from -> {
                    Latencies window = new Latencies();
                    timeline.subList(from, from + WINDOW_SECONDS).forEach(second -> window.add(kind.apply(second)));
                    return window.millisAt(0.99);
                })
                .max()
                .orElseGet(() -> kind.apply(span.tally.all()).millisAt(0.99));
    }
}
