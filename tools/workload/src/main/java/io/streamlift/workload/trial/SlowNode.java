package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalProcess;
import io.streamlift.local.Stutter;
import io.streamlift.workload.format.Distribution;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.measure.Tally;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.RunClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Hearthline's appends and tails on streams at factor 3, first on a calm cluster, and then while some nodes are stopped for a
 * quarter of the time. In each turn other nodes are the slow ones. A turn's first seconds, its onset, are reported apart.
 *
 * @param seconds of the warm-up, of the calm phase, and of each turn after its onset
 */
public record SlowNode(int nodes, int slow, int turns, int streams, int tails, int rate, int seconds, int onsetSeconds)
        implements Trial {
    private static final int FACTOR = 3;
    private static final Duration STOP = Duration.ofMillis(8);
    private static final double STOPPED_SHARE = 0.25;

    @Override
    public ClusterOptions cluster() {
        return ClusterOptions.of(nodes);
    }

    @Override
    public void measure(Rig rig) {
        Plan plan = plan();
        rig.preload(plan);
        Recording recording = rig.play(plan, clock -> {
            clock.sleepUntil(RunClock.nanos(2.0 * seconds));
            rig.count("demotions_when_calm", demotionsOf(rig.cluster().nodes(), rig));
            for (int turn = 0; turn < turns; turn++) {
                List<Stutter> stutters = victims(rig, turn).stream()
                        .map(node -> new Stutter(node, STOP, STOPPED_SHARE))
                        .toList();
                try {
                    clock.sleepUntil(RunClock.nanos(2.0 * seconds + (turn + 1.0) * (onsetSeconds + seconds)));
                } finally {
                    stutters.forEach(Stutter::close);
                }
            }
        });
        List<LocalProcess> slowed = IntStream.range(0, turns)
                .boxed()
                .flatMap(turn -> victims(rig, turn).stream())
                .distinct()
                .toList();
        long deserved = demotionsOf(slowed, rig);
        rig.count("demotions_of_slowed_nodes", deserved);
        rig.count("demotions_of_other_nodes", demotionsOf(rig.cluster().nodes(), rig) - deserved);
        rig.note(
                "stolen_share",
                recording.phases().stream()
                        .mapToDouble(Recording.Span::stolenShare)
                        .max()
                        .orElse(0));
        rig.note("runner_lag_p99_ms", recording.overall(Tally::all).lag().millisAt(0.99));
        rig.note("delivery_p99_calm_ms", worstP99(recording, "calm", Operations::deliveries));
        rig.note("delivery_p99_slowed_ms", worstP99(recording, "slowed", Operations::deliveries));
        rig.note("append_p99_onset_ms", worstP99(recording, "onset", Operations::appends));
        rig.note("append_p99_calm_ms", worstP99(recording, "calm", Operations::appends));
        rig.note("append_p99_slowed_ms", worstP99(recording, "slowed", Operations::appends));
    }

    private Plan plan() {
        List<Phase> phases = new ArrayList<>(List.of(phase("warmup", seconds), phase("calm", seconds)));
        for (int turn = 1; turn <= turns; turn++) {
            phases.add(phase("onset-" + turn, onsetSeconds));
            phases.add(phase("slowed-" + turn, seconds));
        }
        return Loads.punctual(new Workload(
                "slow-node",
                1,
                nodes,
                FACTOR,
                streams,
                "slow-node/{i}",
                Distribution.constant(1),
                List.of(),
                Distribution.constant(Loads.HEARTHLINE_EVENT_BYTES),
                phases,
                List.of(),
                List.of()));
    }

    private Phase phase(String name, int length) {
        return Loads.tailed(name, length, rate, tails, 0);
    }

    /** Neighbours, which share the most quorums. */
    private List<LocalProcess> victims(Rig rig, int turn) {
        return IntStream.range(turn * slow, (turn + 1) * slow)
                .mapToObj(index -> rig.cluster().nodes().get(index % nodes))
                .toList();
    }

    private static long demotionsOf(List<LocalProcess> some, Rig rig) {
        return some.stream()
                .mapToLong(node -> (long) rig.counterOf(node, "demotions"))
                .sum();
    }

    /** Of the phases whose names begin so. */
    private static double worstP99(Recording recording, String kind, Function<Operations, Latencies> what) {
        return recording.phases().stream()
                .filter(phase -> phase.name().startsWith(kind))
                .mapToDouble(phase -> what.apply(phase.tally().all()).millisAt(0.99))
                .max()
                .orElseThrow();
    }
}
