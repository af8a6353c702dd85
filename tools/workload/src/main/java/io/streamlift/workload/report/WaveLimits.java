package io.streamlift.workload.report;

import static io.streamlift.workload.measure.Tally.MOST_LAG_P99_MILLIS;

import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.report.Recording.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Judges a run by the latency limits of a wave. They hold during each wave and over the whole phase named {@code wave}, for all streams
 * together and for each hot stream alone. The baseline is the append p99 of the same streams in the phase named {@code after}.
 *
 * @param disturbances why the run's latencies say little about the store, whether or not they are within the limits
 * @param starved the single machines that lost much to their hosts. Every large cluster has some, so they void nothing
 */
public record WaveLimits(List<Limit> limits, List<String> disturbances, List<String> starved) {
    private static final int STARVED_LISTED = 12;
    private static final double APPEND_P99_MILLIS = 20;
    private static final double BASELINE_FACTOR = 1.25;
    private static final double BASELINE_MARGIN_MILLIS = 2;
    private static final double APPEND_P999_MILLIS = 100;
    private static final double SLOWEST_APPEND_MILLIS = 2_000;
    private static final double READER_P99_MILLIS = 50;
    private static final double MOST_STOLEN_SHARE = 0.05;

    /** One figure of some streams in one span, and the most that it may be. */
    public record Limit(String span, String streams, String figure, double value, double most) {
        public boolean holds() {
            return value <= most;
        }
    }

    /** Empty for a run that has no wave, or no phase {@code after}. */
    public static Optional<WaveLimits> of(Recording recording) {
        return phase(recording, "after")
                .filter(_ -> !recording.waves().isEmpty())
                .map(after -> of(recording, after));
    }

    public boolean hold() {
        return limits.stream().allMatch(Limit::holds);
    }

    /** The outcome, then every miss and every disturbance. */
    public List<String> sentences() {
        List<String> misses = limits.stream()
                .filter(limit -> !limit.holds())
                .map(limit -> Words.format(
                        "  %s, %s: %s is %s, over %.1f",
                        limit.span,
                        limit.streams,
                        limit.figure,
                        Double.isFinite(limit.value) ? Words.format("%.1f", limit.value) : "failed",
                        limit.most))
                .toList();
        List<String> lines = new ArrayList<>();
        lines.add(
                misses.isEmpty()
                        ? "All " + limits.size() + " latency limits of a wave hold."
                        : misses.size() + " of the " + limits.size() + " latency limits of a wave are missed:");
        lines.addAll(misses);
        disturbances.forEach(why -> lines.add("This run settles nothing: " + why + "."));
        starved.stream().limit(STARVED_LISTED).forEach(which -> lines.add("Starved: " + which + "."));
        if (starved.size() > STARVED_LISTED) {
            lines.add("The report lists " + (starved.size() - STARVED_LISTED) + " more such cases.");
        }
        return lines;
    }

    private static WaveLimits of(Recording recording, Span after) {
        List<Span> spans = Stream.concat(
                        recording.waves().stream().map(Recording.Wave::span), phase(recording, "wave").stream())
                .toList();
        List<Limit> limits = new ArrayList<>();
        for (Recording.Wave wave : recording.waves()) {
            // Otherwise the baseline is itself that of a wave.
            double late = wave.finished() ? Math.max(0, wave.span().end() - after.start()) : Double.POSITIVE_INFINITY;
            limits.add(new Limit(wave.span().name(), "all streams", "seconds_into_after", late, 0));
        }
        for (Span span : spans) {
            limits.addAll(judge(
                    span.name(),
                    "all streams",
                    span.tally().all(),
                    after.tally().all()));
            span.tally()
                    .hot()
                    .forEach((name, hot) -> limits.addAll(
                            judge(span.name(), name, hot, after.tally().hot().getOrDefault(name, Operations.none()))));
        }
        List<Span> judged = Stream.concat(spans.stream(), Stream.of(after)).toList();
        return new WaveLimits(
                limits,
                judged.stream().flatMap(WaveLimits::disturbances).toList(),
                judged.stream().flatMap(WaveLimits::starved).toList());
    }

    private static List<Limit> judge(String span, String streams, Operations during, Operations after) {
        Latencies appends = during.appends();
        double baseline = after.appends().millisAt(0.99);
        double nearBaseline = Math.max(BASELINE_FACTOR * baseline, baseline + BASELINE_MARGIN_MILLIS);
        double mostP99 = after.appends().count() == 0 ? APPEND_P99_MILLIS : Math.min(APPEND_P99_MILLIS, nearBaseline);
        return List.of(
                new Limit(span, streams, "append_p99_ms", appends.millisAt(0.99), mostP99),
                new Limit(span, streams, "append_p999_ms", appends.millisAt(0.999), APPEND_P999_MILLIS),
                new Limit(span, streams, "append_max_ms", appends.millisAt(1), SLOWEST_APPEND_MILLIS),
                new Limit(span, streams, "delivery_p99_ms", during.deliveries().millisAt(0.99), READER_P99_MILLIS),
                new Limit(span, streams, "read_p99_ms", during.pages().millisAt(0.99), READER_P99_MILLIS),
                new Limit(span, streams, "failed", (double) during.failed(), 0));
    }

    private static Stream<String> disturbances(Span span) {
        Stream.Builder<String> reasons = Stream.builder();
        if (span.medianStolenShare() > MOST_STOLEN_SHARE) {
            reasons.add("in " + span.name() + ", the median machine's host stole "
                    + Words.percent(span.medianStolenShare()));
        }
        if (span.worstLagP99Millis() > MOST_LAG_P99_MILLIS) {
            reasons.add("in " + span.name() + ", a runner's lag p99 was " + Words.millis(span.worstLagP99Millis()));
        }
        return reasons.build();
    }

    private static Stream<String> starved(Span span) {
        return span.machines().stream()
                .filter(machine -> span.machines().size() > 1 && machine.stolenShare() > MOST_STOLEN_SHARE)
                .map(machine -> "in " + span.name() + ", the host of " + machine.name() + " stole "
                        + Words.percent(machine.stolenShare()));
    }

    private static Optional<Span> phase(Recording recording, String name) {
        return recording.phases().stream()
                .filter(phase -> phase.name().equals(name))
                .findFirst();
    }
}
