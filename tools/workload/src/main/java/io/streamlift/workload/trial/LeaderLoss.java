package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.workload.format.Distribution;
import io.streamlift.workload.format.Fault;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Target;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.measure.Tally;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * The load of failover.json with tails. The leader of the busiest stream, and so of a third of all streams, is paused,
 * cut off and killed in turn, each for the first sixth of a phase.
 *
 * @param seconds of the warm-up, and of each fault's phase. The steady phase between them lasts a third as long
 */
public record LeaderLoss(int streams, int tails, int rate, int seconds, boolean small) implements Trial {
    private static final List<Fault.Kind> KINDS = List.of(Fault.Kind.PAUSE, Fault.Kind.PARTITION, Fault.Kind.KILL);

    @Override
    public ClusterOptions cluster() {
        ClusterOptions options = ClusterOptions.of(Loads.NODES).withFaults();
        return small ? options.withSmallNodes() : options;
    }

    @Override
    public void measure(Rig rig) {
        List<Phase> phases = new ArrayList<>(
                List.of(phase("warmup", seconds, rate / 2.0), phase("usual", Math.ceilDiv(seconds, 3), rate)));
        List<Fault> faults = new ArrayList<>();
        for (Fault.Kind kind : KINDS) {
            double at = phases.stream().mapToDouble(Phase::seconds).sum();
            faults.add(new Fault(at, kind, Target.HOTTEST_OWNER, seconds / 6.0, 1, 0));
            phases.add(phase(kind.label(), seconds, rate));
        }
        Plan plan = Loads.plan("failover", streams, phases, faults);
        rig.preload(plan);
        Recording recording = rig.playWithFaults(plan);
        rig.note(
                "usual_p99_ms", recording.phase("usual").tally().all().appends().millisAt(0.99));
        for (Recording.Happening fault : recording.happenings()) {
            report(rig, fault.what() + "_first_append", fault.failover().firstSecond());
            report(
                    rig,
                    fault.what() + "_first_delivery",
                    fault.deliveryFailover().firstSecond());
        }
        Operations all = recording.overall(Tally::all);
        rig.note("slowest_append_ms", all.appends().millisAt(1));
        rig.note("slowest_delivery_ms", all.deliveries().millisAt(1));
        rig.note("runner_lag_p99_ms", all.lag().millisAt(0.99));
    }

    private Phase phase(String name, double length, double appendRate) {
        return new Phase(
                name, length, appendRate, 1, 0, 1, 0, 0, 1, 0, Distribution.constant(1), 0, tails, 0, List.of());
    }

    private static void report(Rig rig, String name, Latencies waits) {
        rig.count(name + "_streams", waits.count());
        rig.note(name + "_p99_ms", waits.millisAt(0.99));
    }
}
