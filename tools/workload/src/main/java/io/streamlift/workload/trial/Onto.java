package io.streamlift.workload.trial;

import io.streamlift.client.BlockingClient;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Stutter;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.workload.format.Distribution;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.measure.Tally;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.RunClock;
import java.time.Duration;
import java.util.List;

/**
 * Takes every stream from factor 1 to 3 on new nodes, under load. Some of those may be stopped for a third of the time, from before the
 * wave, so that the cluster has had time to notice.
 *
 * @param seconds of load after the wave's start. The trial fails if the wave takes longer
 */
public record Onto(
        int nodes, int added, int stopped, int stopMillis, int streams, int rate, int onsetSeconds, int seconds)
        implements Trial {
    private static final int FACTOR = 3;
    private static final double STOPPED_SHARE = 1 / 3.0;

    @Override
    public ClusterOptions cluster() {
        return ClusterOptions.of(nodes);
    }

    @Override
    public void measure(Rig rig) {
        Plan plan = plan();
        rig.preload(plan);
        List<LocalProcess> targets = rig.cluster().addNodes(added);
        // The first of the new nodes are in different zones.
        List<LocalProcess> victims = targets.subList(0, stopped);
        Recording recording = rig.play(plan, clock -> {
            clock.sleepUntil(0);
            List<Stutter> stutters = victims.stream()
                    .map(node -> new Stutter(node, Duration.ofMillis(stopMillis), STOPPED_SHARE))
                    .toList();
            try {
                clock.sleepUntil(RunClock.nanos(onsetSeconds));
                timeWave(rig, clock, targets);
            } finally {
                stutters.forEach(Stutter::close);
            }
        });
        long onVictims = victims.stream()
                .mapToLong(node -> rig.statusOf(node.name()).replicas())
                .sum();
        rig.note("share_on_stopped_nodes", (double) onVictims / FACTOR / streams);
        rig.note(
                "append_p99_ms",
                recording.phase("wave").tally().all().appends().served().millisAt(0.99));
        rig.note("stolen_share", recording.phase("wave").stolenShare());
        rig.note("runner_lag_p99_ms", recording.overall(Tally::all).lag().millisAt(0.99));
    }

    private void timeWave(Rig rig, RunClock clock, List<LocalProcess> targets) {
        WaveSpec spec = WaveSpec.of(Selection.EVERYTHING, FACTOR)
                .withOnto(targets.stream().map(LocalProcess::name).toList());
        WaveStatus wave = BlockingClient.await(rig.admin().startWave(spec));
        long began = clock.now();
        long mostOpen = 0;
        while (!wave.hasEnded() && clock.now() - began < RunClock.nanos(seconds)) {
            clock.sleepUntil(clock.now() + RunClock.SECOND / 2);
            mostOpen = Math.max(
                    mostOpen, BlockingClient.await(rig.admin().status()).syncing());
            wave = BlockingClient.await(rig.admin().wave(wave.id()));
        }
        rig.require(wave.state() == WaveStatus.State.DONE);
        rig.count("upgraded", wave.upgraded());
        rig.count("most_open_moves", mostOpen);
        rig.note("wave_seconds", wave.hasEnded() ? (wave.endedMillis() - wave.startedMillis()) / 1e3 : seconds);
    }

    private Plan plan() {
        List<Phase> phases =
                List.of(Loads.tailed("onset", onsetSeconds, rate, 0, 0), Loads.tailed("wave", seconds, rate, 0, 0));
        return Loads.punctual(new Workload(
                "onto",
                1,
                nodes,
                1,
                streams,
                "onto/{i}",
                Loads.SHORT_HISTORIES,
                List.of(),
                Distribution.constant(Loads.HEARTHLINE_EVENT_BYTES),
                phases,
                List.of(),
                List.of()));
    }
}
