package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalProcess;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Grows one cluster through several sizes, and watches it at rest at each. The nodes are never restarted, so whatever
 * the loading left in their memory counts. Each figure is that of the worst node.
 *
 * @param sizes replicas on each node, rising
 * @param restSeconds from the end of the loading until the watch begins
 */
public record Idle(List<Integer> sizes, int restSeconds, int seconds, boolean small) implements Trial {
    public Idle {
        if (sizes.getFirst() < 1
                || !sizes.equals(sizes.stream().distinct().sorted().toList())) {
            throw new IllegalArgumentException("the numbers of replicas must rise from at least 1");
        }
    }

    @Override
    public ClusterOptions cluster() {
        ClusterOptions options = ClusterOptions.of(Loads.NODES);
        return small ? options.withSmallNodes() : options;
    }

    @Override
    public void measure(Rig rig) {
        List<Plan> plans = new ArrayList<>();
        int loaded = 0;
        for (int size : sizes) {
            plans.add(Loads.plan("idle-" + size, size - loaded, List.of(Loads.appends("check", 1, 1000, List.of()))));
            rig.preload(plans.getLast());
            loaded = size;
            rig.say("Resting for " + restSeconds + " s, then watching for " + seconds + " s.");
            new RunClock().sleepUntil(RunClock.nanos(restSeconds));
            watch(rig, size);
        }
        plans.forEach(rig::play);
    }

    /** Asks only the operating system, since a question to a node would be work for it. */
    private void watch(Rig rig, int size) {
        List<LocalProcess> nodes = rig.cluster().nodes();
        double[] cpuBefore =
                nodes.stream().mapToDouble(LocalProcess::cpuSeconds).toArray();
        RunClock clock = new RunClock();
        long residentBytes = 0;
        for (int second = 1; second <= seconds; second++) {
            clock.sleepUntil(second * RunClock.SECOND);
            residentBytes =
                    nodes.stream().mapToLong(LocalProcess::residentBytes).reduce(residentBytes, Math::max);
        }
        double cpuSeconds = IntStream.range(0, nodes.size())
                .mapToDouble(i -> nodes.get(i).cpuSeconds() - cpuBefore[i])
                .max()
                .orElseThrow();
        if (!nodes.stream().allMatch(LocalProcess::isServing)) {
            throw new IllegalStateException("a node stopped serving while it was idle");
        }
        rig.count("resident_mib_at_" + size, residentBytes >> 20);
        rig.note("cpu_percent_at_" + size, 100 * cpuSeconds / seconds);
    }
}
