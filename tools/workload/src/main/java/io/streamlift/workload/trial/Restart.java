package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalProcess;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.report.Words;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.RunClock;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Kills a node under load, so that it has a journal to replay and replicas that fall behind, and starts it again at once.
 * Times run from the launch of its process.
 *
 * @param seconds of load before the kill, and again after it
 */
public record Restart(int replicas, int rate, int seconds, boolean small) implements Trial {
    private static final int BUSIEST = 1000;
    private static final long PATIENCE_NANOS = 300 * RunClock.SECOND;

    @Override
    public ClusterOptions cluster() {
        ClusterOptions options = ClusterOptions.of(Loads.NODES);
        return small ? options.withSmallNodes() : options;
    }

    @Override
    public void measure(Rig rig) {
        Plan plan = Loads.plan(
                "restart",
                replicas,
                List.of(
                        Loads.appends("before", seconds, rate, List.of()),
                        Loads.appends("after", seconds, rate, List.of())));
        rig.preload(plan);
        Population population = new Population(plan.workload(), 1);
        Recording recording = rig.play(plan, clock -> {
            clock.sleepUntil(RunClock.nanos(seconds));
            restart(rig, rig.cluster().nodes().getFirst(), population);
        });
        for (Recording.Span phase : recording.phases()) {
            rig.note(
                    "append_p99_" + phase.name() + "_ms",
                    phase.tally().all().appends().millisAt(0.99));
        }
    }

    private void restart(Rig rig, LocalProcess node, Population population) {
        rig.count("replicas", rig.statusOf(node.name()).replicas());
        node.kill();
        rig.say("Killed " + node + ". Starting it again.");
        RunClock clock = new RunClock();
        node.start();
        rig.note("serving_seconds", RunClock.seconds(clock.now()));
        // The boot that let it serve also made the registry forget that it was proven.
        await(clock, () -> rig.statusOf(node.name()).proven());
        rig.note("proven_seconds", RunClock.seconds(clock.now()));
        // Copies that differ from a peer's are left to be proven one by one, and the busiest streams' are sure to.
        for (int rank = 0; rank < Math.min(BUSIEST, replicas); rank++) {
            String stream = population.name(population.ofRank(rank)).toString();
            await(
                    clock,
                    () -> rig.client().inspect(node.name(), stream).waitsFor().isEmpty());
        }
        rig.note("busiest_proven_seconds", RunClock.seconds(clock.now()));
    }

    private static void await(RunClock clock, BooleanSupplier proven) {
        if (!clock.await(proven, PATIENCE_NANOS)) {
            throw new IllegalStateException(
                    "the node is not proven " + Words.seconds(RunClock.seconds(clock.now())) + " after its start");
        }
    }
}
