package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.RunClock;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Pauses a node, slows its disk, and kills the registry's leader, each for one phase with a phase to recover in after it.
 * The node leads a third of the streams, and those must fail over. So half the load goes to streams that it only
 * follows, and is reported apart.
 */
public record Followers(int streams, int rate, int seconds, double diskMibPerSecond) implements Trial {
    private static final int FOLLOWED_STREAMS = 500;

    private record Step(String name, Runnable begin) {}

    @Override
    public ClusterOptions cluster() {
        return ClusterOptions.of(Loads.NODES).withFaults();
    }

    @Override
    public void measure(Rig rig) {
        Plan loaded = Loads.plan("followers", streams, List.of(Loads.appends("warmup", seconds, rate, List.of())));
        rig.preload(loaded);
        LocalProcess follower = rig.cluster().nodes().getLast();
        List<Phase.Hot> followed = followedBy(follower, rig, new Population(loaded.workload(), 1));
        List<Step> steps = steps(rig.cluster(), follower);
        List<Phase> phases = steps.stream()
                .map(step -> Loads.appends(step.name, seconds, rate / 2.0, followed))
                .toList();
        Recording recording = rig.play(Loads.plan("followers", streams, phases), clock -> {
            for (int i = 0; i < steps.size(); i++) {
                clock.sleepUntil(RunClock.nanos(i * seconds));
                steps.get(i).begin.run();
            }
        });
        List<Recording.Span> timed =
                recording.phases().stream().filter(Recording.Span::timed).toList();
        for (Recording.Span phase : timed) {
            Operations sum = Operations.none();
            phase.tally().hot().values().forEach(sum::add);
            rig.note("followed_p99_" + phase.name() + "_ms", sum.appends().millisAt(0.99));
        }
        for (Recording.Span phase : timed) {
            rig.note(
                    "all_p99_" + phase.name() + "_ms",
                    phase.tally().all().appends().millisAt(0.99));
        }
    }

    private List<Step> steps(LocalCluster cluster, LocalProcess follower) {
        return List.of(
                new Step("warmup", () -> {}),
                new Step("usual", () -> {}),
                new Step(
                        "registry_failover",
                        () -> cluster.registryLeader().orElseThrow().kill()),
                new Step("registry_rejoin", () -> cluster.start(cluster.registry())),
                new Step("paused", follower::pause),
                new Step("resumed", follower::resume),
                new Step("slow_disk", () -> cluster.faults().slowDisk(follower, diskMibPerSecond)),
                new Step("healed", () -> cluster.faults().heal(follower)));
    }

    /** Takes the least popular streams, so that the rest of the load adds little to theirs. */
    private List<Phase.Hot> followedBy(LocalProcess follower, Rig rig, Population population) {
        int[] chosen = IntStream.range(0, streams)
                .map(fromLast -> population.ofRank(streams - 1 - fromLast))
                .filter(stream -> !rig.client()
                        .describe(population.name(stream).toString())
                        .nodes()
                        .getFirst()
                        .equals(follower.name()))
                .limit(FOLLOWED_STREAMS)
                .toArray();
        return Arrays.stream(chosen)
                .mapToObj(stream -> new Phase.Hot((double) stream / streams, rate / 2.0 / chosen.length, 0, 0, 0, 0, 0))
                .toList();
    }
}
