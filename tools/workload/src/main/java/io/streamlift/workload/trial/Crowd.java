package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Reaper;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.Clients;
import io.streamlift.workload.traffic.RunClock;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Kills a one-core node that has the only copy of its streams and a crowd of clients, and starts it again beside three
 * busy loops. See journal/bugs/restarted-into-a-crowd.md.
 *
 * @param seconds of load after the kill. There is a third as much before it
 * @param sparedStart whether the busy loops begin only once the node serves, as in that journal entry
 */
public record Crowd(
        int streams, int tails, int connections, int rate, int seconds, int downSeconds, boolean sparedStart)
        implements Trial {
    private static final int BUSY_LOOPS = 3;

    @Override
    public ClusterOptions cluster() {
        return ClusterOptions.of(1).withSmallNodes();
    }

    @Override
    public void measure(Rig rig) {
        int killAt = Math.ceilDiv(seconds, 3);
        Plan plan = Loads.plan(
                        "crowd",
                        1,
                        streams,
                        Loads.HEARTHLINE_EVENT_BYTES,
                        List.of(
                                Loads.tailed("warmup", killAt, rate, tails, 0),
                                Loads.tailed("after", seconds, rate, tails, 0)))
                .with(Clients.withConnectionsInAll(connections));
        rig.preload(plan);
        LocalProcess node = rig.cluster().nodes().getFirst();
        AtomicLong servingAt = new AtomicLong();
        Recording recording = rig.play(plan, clock -> {
            clock.sleepUntil(RunClock.nanos(killAt));
            node.kill();
            rig.say("Killed " + node + ".");
            clock.sleepUntil(RunClock.nanos(killAt + downSeconds));
            node.launch();
            if (sparedStart) {
                node.awaitServing();
            }
            try (Reaper _ = rig.cluster().startBusyLoops(node, BUSY_LOOPS)) {
                node.awaitServing();
                servingAt.set(clock.now());
                rig.say(node + " serves again.");
                clock.sleepUntil(RunClock.nanos(killAt + seconds));
            }
        });
        double serving = RunClock.seconds(servingAt.get());
        rig.count(
                "failed_appends",
                recording.phases().stream()
                        .mapToLong(phase -> phase.tally().all().appends().failed())
                        .sum());
        rig.count("failed_tails", recording.tails().failures());
        rig.note("serving_seconds", serving - killAt - downSeconds);
        rig.note(
                "normal_seconds",
                new Timeline(recording).secondsUntilNormal(serving, second -> second.millisAt(0.9) <= 1000));
    }
}
