package io.streamlift.workload.registry;

import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.registry.link.RegistryLink;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.report.JsonReport;
import io.streamlift.workload.traffic.RunClock;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;

/** The steps of a {@link RegistryTrial}, and their figures. */
final class Course {
    private static final long PATIENCE_NANOS = 1_800 * RunClock.SECOND;

    /** Between two faults, so that each meets a registry that is at full work again. */
    private static final long CALM_NANOS = 3 * RunClock.SECOND;

    private static final int FAILOVERS = 3;
    private static final int NODE_RESTARTS = 8;

    /** About how many records are read back at the end. The counts by factor cover the rest. */
    private static final int READ_BACK = 1_000_000;

    private final RegistryTrial trial;
    private final LocalCluster cluster;
    private final Ledger ledger;
    private final Display display;
    private final RunClock clock = new RunClock();
    private final Map<String, Object> figures = new LinkedHashMap<>();

    Course(RegistryTrial trial, LocalCluster cluster, Ledger ledger, Display display) {
        this.trial = trial;
        this.cluster = cluster;
        this.ledger = ledger;
        this.display = display;
    }

    Map<String, Object> run() {
        List<String> addresses =
                cluster.registry().stream().map(LocalProcess::address).toList();
        dismissRealNodes(addresses);
        display.say("Joining " + trial.nodes() + " pretend nodes.");
        long began = clock.now();
        try (Crowd crowd = new Crowd(addresses, trial.nodes(), ledger)) {
            note("join_seconds", RunClock.seconds(clock.now() - began));
            display.say("Creating " + trial.records() + " records.");
            measureChanges("creation", crowd::createAll);
            restartNodes(crowd);
            crowd.serve(trial.lookups());
            timeWave(crowd);
            countOneNode(crowd);
            if (trial.faults()) {
                harm(crowd);
            }
            display.say("Reading back.");
            crowd.verify(Math.ceilDiv(trial.records(), READ_BACK));
            verifyCounts(crowd.any());
        }
        return figures;
    }

    /** A local cluster has at least one. */
    private void dismissRealNodes(List<String> addresses) {
        try (RegistryLink link = new RegistryLink(addresses)) {
            for (LocalProcess node : cluster.nodes()) {
                node.stop();
                await(() -> link.ask(new AdminRequest.Retire(node.name(), true, true))
                                .join()
                        instanceof RegistryReply.Done);
            }
        }
    }

    /** The registry has nothing to do meanwhile but what every node sends all the time. */
    private void restartNodes(Crowd crowd) {
        LocalProcess leader = calmLeader();
        display.say("Restarting nodes, by turns cleanly and after a crash.");
        ledger.heartbeatMicros.reset();
        ledger.countsViews = true;
        MemberUsage before = MemberUsage.of(leader);
        List<PretendNode> nodes = crowd.sample(NODE_RESTARTS);
        double seconds = timed(() -> {
            for (int i = 0; i < nodes.size(); i++) {
                nodes.get(i).agent().restart(i % 2 == 0);
            }
        });
        note(
                "restarts_heartbeat_p99_ms",
                ledger.heartbeatMicros.getIntervalHistogram().getValueAtPercentile(99) / 1e3);
        note(
                "restarts_view_bytes_per_node_and_change",
                (double) ledger.viewBytes.sum() / Math.max(1, ledger.viewChanges.sum()));
        MemberUsage used = before.since();
        note("restarts_leader_cores", used.cpuSeconds() / seconds);
        note("restarts_apply_thread_share", used.applySeconds() / seconds);
        await(crowd.any().agent()::hasFollowedRightly);
    }

    private void countOneNode(Crowd crowd) {
        display.say("Counting the streams of one node.");
        long began = clock.now();
        long wave = startWave(crowd, Selection.ofNode(crowd.any().agent().name()));
        await(() -> statusOf(crowd, wave).counted());
        note("node_count_seconds", RunClock.seconds(clock.now() - began));
        ledger.stoppedWaves.add(wave);
        // It is refused if the wave is done already.
        crowd.any().insist(new AdminRequest.CancelWave(wave), RegistryReply.class);
        calmLeader();
        await(crowd::isIdle);
    }

    private void timeWave(Crowd crowd) {
        display.say("Taking " + trial.wave() + " streams to factor 3.");
        ledger.heartbeatMicros.reset();
        ledger.lookupMicros.reset();
        ledger.freshLookupMicros.reset();
        ledger.refusedChanges.reset();
        long looked = ledger.lookups.sum();
        double seconds = measureChanges("wave", () -> {
            long began = clock.now();
            long wave = startWave(
                    crowd,
                    trial.wave() == trial.records()
                            ? Selection.EVERYTHING
                            : Selection.ofRange(null, Ledger.name(trial.wave())));
            await(() -> ledger.promotions.sum() > 0);
            note("wave_first_move_seconds", RunClock.seconds(clock.now() - began));
            await(() -> statusOf(crowd, wave).hasEnded());
            WaveStatus end = statusOf(crowd, wave);
            if (end.selected() != trial.wave() || end.upgraded() != trial.wave()) {
                ledger.complain("the wave ended as " + end);
            }
        });
        note("wave_streams_per_second", trial.wave() / seconds);
        note("wave_refused_changes", (double) ledger.refusedChanges.sum());
        note("wave_lookups_per_second", (ledger.lookups.sum() - looked) / seconds);
        note(
                "wave_heartbeat_p99_ms",
                ledger.heartbeatMicros.getIntervalHistogram().getValueAtPercentile(99) / 1e3);
        Histogram lookups = ledger.lookupMicros.getIntervalHistogram();
        note("wave_lookup_p50_ms", lookups.getValueAtPercentile(50) / 1e3);
        note("wave_lookup_p99_ms", lookups.getValueAtPercentile(99) / 1e3);
        note(
                "wave_fresh_lookup_p99_ms",
                ledger.freshLookupMicros.getIntervalHistogram().getValueAtPercentile(99) / 1e3);
        note(
                "member_resident_mib",
                cluster.registry().stream()
                                .mapToLong(LocalProcess::residentBytes)
                                .max()
                                .orElseThrow()
                        / 0x1p20);
    }

    /** Returns the seconds taken. The processor time is all that a member used meanwhile, for lookups and heartbeats too. */
    private double measureChanges(String name, Runnable work) {
        List<MemberUsage> usedBefore =
                cluster.registry().stream().map(MemberUsage::of).toList();
        long before = ledger.changes.sum();
        double seconds = timed(work);
        long changes = ledger.changes.sum() - before;
        List<MemberUsage> used = usedBefore.stream().map(MemberUsage::since).toList();
        DoubleSummaryStatistics cpu =
                used.stream().mapToDouble(MemberUsage::cpuSeconds).summaryStatistics();
        DoubleSummaryStatistics applying =
                used.stream().mapToDouble(MemberUsage::applySeconds).summaryStatistics();
        DoubleSummaryStatistics written =
                used.stream().mapToDouble(MemberUsage::writtenBytes).summaryStatistics();
        note(name + "_changes_per_second", changes / seconds);
        note(name + "_busiest_member_cores", cpu.getMax() / seconds);
        note(name + "_member_cpu_us_per_change", cpu.getAverage() * 1e6 / changes);
        note(name + "_apply_thread_us_per_change", applying.getAverage() * 1e6 / changes);
        note(name + "_written_bytes_per_change", written.getAverage() / changes);
        return seconds;
    }

    private void harm(Crowd crowd) {
        long wave = startWave(crowd, Selection.ofRange(Ledger.name(trial.wave()), null));
        double failover = 0;
        double rejoin = 0;
        for (int round = 0; round < FAILOVERS; round++) {
            LocalProcess leader = calmLeader();
            display.say("Killing the leader, " + leader + ".");
            // Not from the end of the process, which takes a while to give back its memory.
            long killed = clock.now();
            ProcessHandle.of(leader.pid().orElseThrow()).ifPresent(ProcessHandle::destroyForcibly);
            crowd.any().agent().awaitCommit();
            double seconds = RunClock.seconds(clock.now() - killed);
            display.say("  the next commit came after " + JsonReport.number(seconds) + " s");
            failover = Math.max(failover, seconds);
            leader.kill();
            rejoin = Math.max(rejoin, timed(() -> serve(List.of(leader))));
        }
        note("failover_worst_seconds", failover);
        note("member_restart_worst_seconds", rejoin);

        LocalProcess leader = calmLeader();
        LocalProcess follower = cluster.registry().stream()
                .filter(member -> !member.equals(leader))
                .findAny()
                .orElseThrow();
        display.say("Replacing " + follower + " with an empty one.");
        follower.kill();
        follower.wipe();
        long before = ledger.changes.sum();
        double seconds = timed(() -> serve(List.of(follower)));
        note("new_member_seconds", seconds);
        note("changes_per_second_meanwhile", (ledger.changes.sum() - before) / seconds);

        calmLeader();
        display.say("Killing every member.");
        cluster.kill(cluster.registry());
        note("restart_all_seconds", timed(() -> {
            cluster.registry().forEach(LocalProcess::launch);
            crowd.any().agent().awaitCommit();
        }));
        serve(cluster.registry());

        boolean lasted = !statusOf(crowd, wave).hasEnded();
        figures.put("faults_met_a_running_wave", lasted);
        if (lasted) {
            ledger.stoppedWaves.add(wave);
            crowd.any().insist(new AdminRequest.PauseWave(wave), RegistryReply.class);
        }
        calmLeader();
        await(crowd::isIdle);
    }

    private void verifyCounts(PretendNode node) {
        ClusterStatus status = node.insist(new AdminRequest.Status(), RegistryReply.Cluster.class)
                .status();
        long promoted = ledger.promotions.sum();
        List<Long> counted = List.of(
                status.streamsByFactor().get(0), status.streamsByFactor().get(Ledger.FACTOR - 1), status.syncing());
        List<Long> confirmed = List.of(trial.records() - promoted, promoted, 0L);
        if (!counted.equals(confirmed)) {
            ledger.complain(
                    "streams at factor 1, at factor 3 and in mid-move should be " + confirmed + ", but are " + counted);
        }
    }

    private LocalProcess calmLeader() {
        clock.sleepUntil(clock.now() + CALM_NANOS);
        await(() -> cluster.registryLeader().isPresent());
        return cluster.registryLeader().orElseGet(this::calmLeader);
    }

    private void serve(List<LocalProcess> members) {
        members.stream().filter(member -> !member.isRunning()).forEach(LocalProcess::launch);
        await(() -> members.stream().allMatch(LocalProcess::isServing));
    }

    private static long startWave(Crowd crowd, Selection selection) {
        var start = new AdminRequest.StartWave(UUID.randomUUID(), WaveSpec.of(selection, Ledger.FACTOR));
        return crowd.any().insist(start, RegistryReply.Wave.class).status().id();
    }

    private static WaveStatus statusOf(Crowd crowd, long wave) {
        return crowd.any()
                .insist(new AdminRequest.GetWave(wave), RegistryReply.Wave.class)
                .status();
    }

    private void await(BooleanSupplier condition) {
        boolean met = clock.await(() -> ledger.wrong() > 0 || condition.getAsBoolean(), clock.now() + PATIENCE_NANOS);
        if (!met || ledger.wrong() > 0) {
            throw new IllegalStateException(
                    met ? "the registry answered wrongly: " + ledger.complaints() : "the registry has made no headway");
        }
    }

    private double timed(Runnable work) {
        long began = clock.now();
        work.run();
        return RunClock.seconds(clock.now() - began);
    }

    private void note(String name, double figure) {
        figures.put(name, JsonReport.number(figure));
        display.say("  " + name + " " + JsonReport.number(figure));
    }
}
