package io.streamlift.faults.nemesis;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.faults.load.Load;
import io.streamlift.faults.load.Operator;
import io.streamlift.faults.load.Waves;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AdminRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Does single things to the cluster, records each, and knows which processes are down on purpose. */
final class Stage {
    final LocalCluster cluster;
    final Operator operator;
    final Recorder recorder;
    final Load load;
    private final Set<LocalProcess> mayBeDown = new HashSet<>();

    /** Decides which kills are reboots. It is apart from the episodes' draws, so it changes no seed's deck or victims. */
    private final SplittableRandom reboots;

    Stage(LocalCluster cluster, Operator operator, Load load, Recorder recorder, long seed) {
        this.reboots = new SplittableRandom(~seed);
        this.load = load;
        this.cluster = cluster;
        this.operator = operator;
        this.recorder = recorder;
    }

    static <T> List<T> some(List<T> from, int count, SplittableRandom random) {
        List<T> shuffled = new ArrayList<>(from);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }

    static <T> T one(List<T> from, SplittableRandom random) {
        return from.get(random.nextInt(from.size()));
    }

    void say(String text) {
        recorder.announce(Recorder.FAULT, text);
    }

    LocalProcess registryLeader() {
        return cluster.registryLeader().orElse(cluster.registry().getFirst());
    }

    /** The members of the quorum of a steady stream that is in constant use. */
    List<LocalProcess> busyQuorum() throws InterruptedException {
        return operator.quorumOf(load.population().busySteadyStream()).stream()
                .map(cluster::process)
                .toList();
    }

    /** Deals a fault, or none if the time is to be calm, and holds it so long. Requests are timed meanwhile. */
    void span(boolean calm, int millis, Waves.Procedure fault) throws InterruptedException, IOException {
        long start = recorder.now();
        fault.run();
        Thread.sleep(millis);
        recorder.add(new Entry.Span(start, recorder.now(), calm));
    }

    /** Returns at the first instant that a tool says what the operator is waiting for. The run ends if it never does. */
    void await(String what, Operator.Condition tool) throws InterruptedException {
        if (!Operator.asSoonAs(Operator.PATIENCE, tool)) {
            recorder.expect(Promise.RECOVERY, false, what);
            throw new IllegalStateException("gave up waiting until " + what);
        }
        say("the operator sees that " + what);
    }

    /** Starts it, and returns as soon as it answers {@code /healthz}. */
    void start(LocalProcess process) throws InterruptedException {
        launch(process);
        await(process + " serves", process::isServing);
    }

    /** Kills, pauses or cuts off a node. */
    void fail(LocalProcess node, SplittableRandom random) {
        switch (random.nextInt(3)) {
            case 0 -> kill(List.of(node));
            case 1 -> pause(node);
            default -> partition(node);
        }
    }

    /** The machines of none, some or all of them reboot too, and so cannot prove their disks. */
    void kill(List<LocalProcess> processes) {
        int halves = reboots.nextInt(3);
        kill(
                processes,
                processes.stream().filter(_ -> reboots.nextInt(2) < halves).toList());
    }

    void cutPower(List<LocalProcess> processes) {
        kill(processes, processes);
    }

    private void kill(List<LocalProcess> processes, List<LocalProcess> rebooted) {
        processes.forEach(this::expectDown);
        say("kill " + processes + (rebooted.isEmpty() ? "" : ", and reboot " + rebooted));
        noteDown(processes);
        cluster.kill(processes);
        rebooted.forEach(LocalProcess::clearSharedMemory);
    }

    void stop(LocalProcess process) {
        expectDown(process);
        say("stop " + process + " cleanly");
        noteDown(List.of(process));
        process.stop();
    }

    void pause(LocalProcess process) {
        say("pause " + process);
        noteHindered(List.of(process));
        process.pause();
    }

    void partition(LocalProcess node) {
        say("cut " + node + " from the nodes and the registry");
        noteHindered(List.of(node));
        cluster.faults().partition(node);
    }

    void cutFromNodes(LocalProcess node) {
        say("cut " + node + " from the nodes");
        noteHindered(List.of(node));
        cluster.faults().cutFromNodes(node);
    }

    void cutOneWay(LocalProcess from, LocalProcess to) {
        noteHindered(List.of(from, to));
        cluster.faults().cutOneWay(from, to);
    }

    void noteHindered(List<LocalProcess> processes) {
        recorder.add(new Entry.Hindered(
                recorder.now(), processes.stream().map(LocalProcess::name).toList()));
    }

    /** Starts it without waiting. It has a sound disk, so from now on it must not exit. */
    void launch(LocalProcess process) {
        if (!process.isRunning()) {
            expectDown(process);
            say("start " + process);
            process.launch();
        }
        mayBeDown.remove(process);
    }

    /** Starts a process that has never run. */
    void launchNew(LocalProcess process) {
        mayBeDown.add(process);
        launch(process);
    }

    /** Every member was listed as up before this one was stopped, so the others must be able to commit a change. */
    void expectRegistryToServeWithout(LocalProcess member) throws InterruptedException {
        AdminRequest change = new AdminRequest.SetGracePeriod(Nemesis.GRACE_MILLIS);
        boolean serves = Operator.within(Duration.ofMinutes(1), () -> operator.accepts(change));
        recorder.expect(Promise.HEALTHY, serves, "the registry commits a change without " + member);
    }

    /** Gives the operator's word that no disk has been restored. The episode must know that to be true. */
    void vouch() throws InterruptedException, IOException {
        say("vouch for every disk");
        recorder.expect(
                Promise.RECOVERY, !cluster.command(List.of("cluster", "vouch")).isEmpty(), "the vouch is taken");
    }

    /** Starts it on a disk that gives it good reason to exit. */
    void launchAiling(LocalProcess process) {
        launch(process);
        mayBeDown.add(process);
    }

    /** It has exited, for a reason that the episode has checked. */
    void excuseExit(LocalProcess process) {
        mayBeDown.add(process);
    }

    /** From now on, it is a violation if the process exits by itself. */
    void expectUp(LocalProcess process) {
        mayBeDown.remove(process);
    }

    /** The operator's answer to a process that has exited at its start, having logged that. */
    interface Remedy {
        void apply(LocalProcess process, String log) throws InterruptedException;
    }

    boolean heal() throws InterruptedException {
        return heal((_, _) -> {});
    }

    /** Ends every fault, and returns whether every process then came to serve. */
    boolean heal(Remedy remedy) throws InterruptedException {
        Map<LocalProcess, Long> logBytes = new HashMap<>();
        cluster.processes()
                .forEach(process -> logBytes.put(process, process.log().toFile().length()));
        say("heal");
        cluster.faults().healAll();
        cluster.processes().stream().filter(LocalProcess::isPaused).forEach(LocalProcess::resume);
        cluster.processes().forEach(this::launch);
        Operator.eventually(
                () -> cluster.processes().stream().allMatch(process -> !process.isRunning() || process.isServing()));
        for (LocalProcess process : cluster.processes()) {
            if (!process.isRunning()) {
                remedy.apply(process, DiskFaults.logSince(process, logBytes.getOrDefault(process, 0L)));
            }
        }
        // One that exited is a violation, unless the remedy has excused it. It gets another chance, so that the run can
        // go on to find more.
        cluster.processes().forEach(this::launch);
        List<LocalProcess> lastSilent = new ArrayList<>(cluster.processes());
        Operator.eventually(() -> {
            lastSilent.clear();
            lastSilent.addAll(silent());
            return lastSilent.stream().noneMatch(LocalProcess::isRunning);
        });
        recorder.expect(Promise.RECOVERY, lastSilent.isEmpty(), "every process serves again, but for " + lastSilent);
        return lastSilent.isEmpty();
    }

    private void noteDown(List<LocalProcess> processes) {
        noteHindered(processes);
        if (!Collections.disjoint(processes, cluster.nodes())) {
            recorder.add(new Entry.Downtime(recorder.now(), true));
        }
    }

    private List<LocalProcess> silent() {
        return cluster.processes().stream()
                .filter(process -> !process.isServing())
                .toList();
    }

    void expectDown(LocalProcess process) {
        if (mayBeDown.add(process)) {
            recorder.expect(
                    Promise.PROCESSES,
                    process.isRunning(),
                    process + " has not exited by itself; see " + process.log());
        }
    }
}
