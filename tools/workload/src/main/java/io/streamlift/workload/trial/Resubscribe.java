package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.Subscribers;
import java.util.List;

/**
 * Cuts every subscription to three nodes, and lets them all resume at once. Times run from when they may resume.
 *
 * @param seconds over which append latency is taken, before the cut and after they resume. The load lasts twice as long
 *     after they resume, to show a slow catch-up
 */
public record Resubscribe(int streams, int tails, int rate, int seconds, boolean small) implements Trial {
    @Override
    public ClusterOptions cluster() {
        ClusterOptions options = ClusterOptions.of(Loads.NODES);
        return small ? options.withSmallNodes() : options;
    }

    @Override
    public void measure(Rig rig) {
        long outage = Subscribers.OUTAGE.toSeconds();
        Plan plan = Loads.plan(
                "resubscribe",
                Loads.NODES,
                streams,
                Loads.HEARTHLINE_EVENT_BYTES,
                List.of(
                        Loads.tailed("warmup", seconds, rate, tails, 0),
                        Loads.tailed("usual", seconds, rate, tails, 0),
                        Loads.tailed("cut", outage + 2.0 * seconds, rate, tails, 1)));
        rig.preload(plan);
        Recording recording = rig.play(plan);
        Timeline timeline = new Timeline(recording);
        double resumed = recording.phase("cut").start() + outage;
        rig.note(
                "usual_p99_ms", recording.phase("usual").tally().all().appends().millisAt(0.99));
        rig.note("append_p99_ms", timeline.p99(resumed, resumed + seconds));
        rig.note(
                "worst_second_p99_ms",
                timeline.seconds(resumed, resumed + seconds).stream()
                        .mapToDouble(second -> second.millisAt(0.99))
                        .max()
                        .orElse(0));
        rig.note("caught_up_seconds", timeline.secondsUntilCaughtUp(resumed));
        rig.count("failed_tails", recording.tails().failures());
    }
}
