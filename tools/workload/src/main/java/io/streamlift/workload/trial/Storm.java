package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.workload.format.Action;
import io.streamlift.workload.format.Distribution;
import io.streamlift.workload.format.Fault;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Target;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.measure.Tally;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.Subscribers;
import java.util.ArrayList;
import java.util.List;

/**
 * Disturbs a half-upgraded cluster four times, each time during a wave. First every subscriber reconnects at once, with a
 * burst of reads. Then a node is paused, cut off and killed in turn, and returns each time.
 *
 * @param readRate reads a second while the subscribers reconnect. At other times there is one read for four appends
 * @param seconds of the warm-up, and from one disturbance to the next. Each lasts a quarter of that
 * @param strict whether a missed target fails the trial
 */
public record Storm(int streams, int tails, int rate, int readRate, int seconds, boolean strict) implements Trial {
    /** With one node more than the factor, some replicated streams have no faulted node. */
    private static final int NODES = 4;

    private static final int FACTOR = 3;
    private static final double UPGRADED_AT_FIRST = 0.4;
    private static final double SHARE_OF_A_WAVE = 0.1;
    private static final List<Fault.Kind> KINDS = List.of(Fault.Kind.PAUSE, Fault.Kind.PARTITION, Fault.Kind.KILL);

    private static final double SLOWEST_APPEND_MILLIS = 2_000;
    private static final double FIRST_APPEND_AFTER_KILL_MILLIS = 250;
    private static final double FIRST_APPEND_AFTER_SILENCE_MILLIS = 1_000;

    @Override
    public ClusterOptions cluster() {
        return ClusterOptions.of(NODES).withFaults();
    }

    @Override
    public void measure(Rig rig) {
        Plan plan = plan();
        rig.preload(plan);
        Recording recording = rig.playWithFaults(plan);
        for (Recording.Span phase : recording.phases()) {
            if (phase.timed()) {
                Operations unfaulted = phase.tally().unfaulted();
                String prefix = phase.name() + "_unfaulted_";
                rig.note(prefix + "append_p99_ms", unfaulted.appends().served().millisAt(0.99));
                check(
                        rig,
                        prefix + "slowest_append_ms",
                        unfaulted.appends().served().millisAt(1),
                        SLOWEST_APPEND_MILLIS);
                rig.count(prefix + "failed", unfaulted.failed());
                judge(rig, prefix + "failed", unfaulted.failed() == 0);
            }
        }
        for (Recording.Happening fault : recording.happenings()) {
            if (fault.fault()) {
                Latencies waits = fault.failover().firstSecond();
                boolean killed = fault.what().equals(Fault.Kind.KILL.label());
                rig.count(fault.what() + "_first_append_streams", waits.count());
                rig.count(fault.what() + "_first_append_failed", waits.failed());
                check(
                        rig,
                        fault.what() + "_first_append_p99_ms",
                        waits.millisAt(0.99),
                        killed ? FIRST_APPEND_AFTER_KILL_MILLIS : FIRST_APPEND_AFTER_SILENCE_MILLIS);
            }
        }
        rig.note(
                "reconnect_page_p99_ms",
                recording.phase("reconnect").tally().all().pages().served().millisAt(0.99));
        rig.count("failed_tails", recording.tails().failures());
        rig.note("runner_lag_p99_ms", recording.overall(Tally::all).lag().millisAt(0.99));
    }

    private void check(Rig rig, String name, double figure, double target) {
        rig.note(name, figure);
        judge(rig, name, figure <= target);
    }

    private void judge(Rig rig, String name, boolean met) {
        if (!met) {
            rig.say("Missed the target for " + name + ".");
            rig.require(!strict);
        }
    }

    private Plan plan() {
        double burst = seconds / 4.0;
        double usualReads = rate / 4.0;
        List<Action> waves = new ArrayList<>(List.of(new Action.Wave(0, 0, UPGRADED_AT_FIRST, FACTOR, 0)));
        List<Fault> faults = new ArrayList<>();
        List<Phase> phases = new ArrayList<>(List.of(
                phase("warmup", seconds, usualReads, 0),
                phase("usual", burst, usualReads, 0),
                phase("disconnected", (double) Subscribers.OUTAGE.toSeconds(), usualReads, 1)));
        waves.add(nextWave(waves, endOf(phases)));
        phases.add(phase("reconnect", burst, readRate, 0));
        phases.add(phase("reconnected", seconds / 2.0, usualReads, 0));
        for (Fault.Kind kind : KINDS) {
            waves.add(nextWave(waves, endOf(phases)));
            faults.add(new Fault(endOf(phases) + burst / 4, kind, Target.HOTTEST_OWNER, burst, 1, 0));
            phases.add(phase(kind.label(), seconds, usualReads, 0));
        }
        Distribution eventBytes = Distribution.constant(Loads.HEARTHLINE_EVENT_BYTES);
        var workload = new Workload(
                "storm",
                1,
                NODES,
                1,
                streams,
                "storm/{i}",
                Loads.SHORT_HISTORIES,
                List.of(),
                eventBytes,
                phases,
                waves,
                faults);
        return Loads.punctual(workload);
    }

    private static Action nextWave(List<Action> earlier, double at) {
        double low = UPGRADED_AT_FIRST + (earlier.size() - 1) * SHARE_OF_A_WAVE;
        return new Action.Wave(at, low, low + SHARE_OF_A_WAVE, FACTOR, 0);
    }

    private static double endOf(List<Phase> phases) {
        return phases.stream().mapToDouble(Phase::seconds).sum();
    }

    private Phase phase(String name, double length, double reads, double reconnectShare) {
        return Loads.tailed(name, length, rate, reads, tails, reconnectShare);
    }
}
