package io.streamlift.workload.trial;

import io.streamlift.client.BlockingClient;
import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.workload.format.Distribution;
import io.streamlift.workload.format.Phase;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.measure.Operations;
import io.streamlift.workload.measure.Tally;
import io.streamlift.workload.report.Recording;
import io.streamlift.workload.run.Plan;
import io.streamlift.workload.traffic.RunClock;
import java.util.List;

/**
 * Kills one node for good under load, and times the return of its streams to three copies. Each of the six survivors sends and takes
 * about a sixth of its replicas. In a large cluster a dozen nodes send and a dozen take, so there the same time holds for twice as many.
 *
 * @param seconds of load after the kill. The trial fails if the repair takes longer
 */
public record Repair(int streams, int tails, int rate, int seconds) implements Trial {
    private static final int NODES = 7;
    private static final int FACTOR = 3;
    private static final int GRACE_SECONDS = 1;

    @Override
    public ClusterOptions cluster() {
        return ClusterOptions.of(NODES).inOneZone();
    }

    @Override
    public void measure(Rig rig) {
        int killAt = Math.ceilDiv(seconds, 6);
        Plan plan = plan(killAt);
        rig.preload(plan);
        BlockingClient.await(
                rig.admin().send(new AdminRequest.SetGracePeriod(GRACE_SECONDS * 1_000L), RegistryReply.Done.class));
        LocalProcess lost = rig.cluster().nodes().getFirst();
        Recording recording = rig.play(plan, clock -> {
            clock.sleepUntil(RunClock.nanos(killAt));
            long replicas = rig.statusOf(lost.name()).replicas();
            lost.kill();
            rig.say("Killed " + lost + ".");
            long end = RunClock.nanos(killAt + seconds);
            rig.require(clock.await(() -> rig.statusOf(lost.name()).info().state() == NodeInfo.State.DOWN, end));
            long began = clock.now() + RunClock.nanos(GRACE_SECONDS);
            rig.require(clock.await(() -> rig.statusOf(lost.name()).replicas() == 0, end));
            double taken = RunClock.seconds(clock.now() - began);
            long repaired = replicas - rig.statusOf(lost.name()).replicas();
            rig.count("lost_replicas", replicas);
            rig.count("repaired_replicas", repaired);
            rig.note("repair_seconds", taken);
            rig.note("repairs_per_second_and_survivor", repaired / taken / (NODES - 1));
        });
        Operations after = recording.phase("after").tally().all();
        rig.note("append_p99_ms", after.appends().served().millisAt(0.99));
        rig.note("slowest_append_ms", after.appends().served().millisAt(1));
        rig.note("slowest_delivery_ms", after.deliveries().millisAt(1));
        rig.count("failed_tails", recording.tails().failures());
        rig.note("runner_lag_p99_ms", recording.overall(Tally::all).lag().millisAt(0.99));
    }

    private Plan plan(int killAt) {
        List<Phase> phases = List.of(
                Loads.tailed("warmup", killAt, rate, rate / 4.0, tails, 0),
                Loads.tailed("after", seconds, rate, rate / 4.0, tails, 0));
        Distribution eventBytes = Distribution.constant(Loads.HEARTHLINE_EVENT_BYTES);
        return Loads.punctual(new Workload(
                "repair",
                1,
                NODES,
                FACTOR,
                streams,
                "repair/{i}",
                Loads.SHORT_HISTORIES,
                List.of(),
                eventBytes,
                phases,
                List.of(),
                List.of()));
    }
}
