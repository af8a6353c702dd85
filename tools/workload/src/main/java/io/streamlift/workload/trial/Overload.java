package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Sample;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.run.Plan;
import java.util.List;

/**
 * Offers three nodes half of their ceiling, then twice their ceiling, then half again. Goodput is the rate at which
 * appends are acknowledged. Refusals are expected, and break no check.
 *
 * @param ceiling the best goodput, or 0 to find it by raising the rate in steps from {@code firstRate}
 * @param seconds of the overload. The recovery lasts half as long, the warm-up a third, and each step a sixth
 */
public record Overload(int streams, int ceiling, int firstRate, int seconds, boolean small) implements Trial {
    private static final double STEP = 1.25;

    /** A cluster that acknowledges less than this share of a step's appends in time has passed its ceiling. */
    private static final double KEEPING_UP = 0.95;

    /** A second is normal if no append fails and its p99 is within twice the usual, or within this. */
    private static final double NORMAL_P99_MILLIS = 20;

    @Override
    public ClusterOptions cluster() {
        ClusterOptions options = ClusterOptions.of(Loads.NODES);
        return small ? options.withSmallNodes() : options;
    }

    @Override
    public void measure(Rig rig) {
        double best = ceiling > 0 ? ceiling : findCeiling(rig);
        Recording recording = play(
                rig,
                "overload",
                phase("warmup", 3, best / 2),
                phase("usual", 6, best / 2),
                phase("overload", 1, 2 * best),
                phase("recovery", 2, best / 2));
        Recording.Span overload = recording.phase("overload");
        Latencies served = overload.tally().all().appends().served();
        double usualP99 =
                recording.phase("usual").tally().all().appends().served().millisAt(0.99);
        double normalP99 = Math.max(2 * usualP99, NORMAL_P99_MILLIS);
        rig.count("best_goodput", Math.round(best));
        rig.count("overload_goodput", Math.round(goodput(overload)));
        rig.note("overload_goodput_share", goodput(overload) / best);
        rig.note("served_p50_ms", served.millisAt(0.5));
        rig.note("served_p99_ms", served.millisAt(0.99));
        rig.count("refused", overload.tally().refusals().count());
        rig.note("refusal_p99_ms", overload.tally().refusals().millisAt(0.99));
        rig.note("usual_p99_ms", usualP99);
        rig.note(
                "normal_seconds",
                new Timeline(recording)
                        .secondsUntilNormal(
                                overload.end(), second -> second.failed() == 0 && second.millisAt(0.99) <= normalP99));
        rig.note("runner_lag_p99_ms", overload.tally().all().lag().millisAt(0.99));
    }

    /** Each step is a run of its own, so that it inherits no backlog. The first has a long warm-up, for the compiler. */
    private double findCeiling(Rig rig) {
        double best = 0;
        for (int step = 0; ; step++) {
            double rate = firstRate * Math.pow(STEP, step);
            Recording.Span span = play(
                            rig, "step-" + step, phase("warmup", step == 0 ? 2 : 20, rate), phase("step", 6, rate))
                    .phase("step");
            rig.say("Offered " + Words.count(rate) + " appends a second, and " + Words.count(goodput(span))
                    + " were acknowledged.");
            best = Math.max(best, goodput(span));
            if (goodput(span) < KEEPING_UP * rate) {
                return best;
            }
        }
    }

    private Recording play(Rig rig, String name, Phase... phases) {
        Plan plan = Loads.plan(name, streams, List.of(phases));
        rig.preload(plan);
        return rig.play(plan);
    }

    private Phase phase(String name, int divisor, double rate) {
        return Loads.appends(name, Math.ceilDiv(seconds, divisor), rate, List.of());
    }

    private static double goodput(Recording.Span span) {
        return span.tally().answered().of(Sample.APPEND) / span.seconds();
    }
}
