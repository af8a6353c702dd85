package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.Clients;
import java.util.List;

/**
 * Writes one stream at factor 3 for a while, then opens tails at its start, with the client's default options, while
 * the writing goes on.
 *
 * @param seconds of load once the tails are open
 */
public record CatchUp(int tails, int rate, int behindSeconds, int seconds, boolean small) implements Trial {
    /** Subscriptions open evenly over a phase's first seconds, so they get a phase of their own, this short. */
    private static final double OPENING_SECONDS = 0.01;

    @Override
    public ClusterOptions cluster() {
        ClusterOptions options = ClusterOptions.of(Loads.NODES);
        return small ? options.withSmallNodes() : options;
    }

    @Override
    public void measure(Rig rig) {
        Plan plan = Loads.plan(
                        "catch-up",
                        Loads.NODES,
                        1,
                        Loads.HEARTHLINE_EVENT_BYTES,
                        List.of(
                                Loads.tailed("warmup", behindSeconds, rate, 0, 0),
                                Loads.tailed("opening", OPENING_SECONDS, rate, tails, 0),
                                Loads.tailed("open", seconds - OPENING_SECONDS, rate, tails, 0)))
                .with(new Clients(Clients.USUAL.least(), 1, true));
        rig.preload(plan);
        Recording recording = rig.play(plan);
        Timeline timeline = new Timeline(recording);
        double taken = timeline.secondsUntilCaughtUp(behindSeconds);
        rig.note("caught_up_seconds", taken);
        rig.note("append_p99_ms", timeline.p99(behindSeconds, behindSeconds + Math.max(1, taken)));
        rig.count("failed_tails", recording.tails().failures());
    }
}
