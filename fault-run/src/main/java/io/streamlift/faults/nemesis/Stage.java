package io.streamlift.faults.nemesis;

import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.faults.load.Operator;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Does single things to the cluster, records each, and knows which processes are down on purpose. */
final class Stage {
    final LocalCluster cluster;
    final Operator operator;
    final Recorder recorder;
    private final Set<LocalProcess> mayBeDown = new HashSet<>();

    Stage(LocalCluster cluster, Operator operator, Recorder recorder) {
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

    void kill(List<LocalProcess> processes) {
        processes.forEach(this::expectDown);
        say("kill " + processes);
        cluster.kill(processes);
    }

    void stop(LocalProcess process) {
        expectDown(process);
        say("stop " + process + " cleanly");
        process.stop();
    }

    void pause(LocalProcess process) {
        say("pause " + process);
        process.pause();
    }

    void partition(LocalProcess node) {
        say("cut " + node + " from the nodes and the registry");
        cluster.faults().partition(node);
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

    /** Starts it on a disk that gives it good reason to exit. */
    void launchAiling(LocalProcess process) {
        launch(process);
        mayBeDown.add(process);
    }

    /** Ends every fault, and returns whether every process then came to serve. */
    boolean heal() throws InterruptedException {
        say("heal");
        cluster.faults().healAll();
        cluster.processes().stream().filter(LocalProcess::isPaused).forEach(LocalProcess::resume);
        cluster.processes().forEach(this::launch);
        Operator.eventually(
                () -> cluster.processes().stream().allMatch(process -> !process.isRunning() || process.isServing()));
        // One that exited is a violation. It gets another chance, so that the run can go on to find more.
        cluster.processes().forEach(this::launch);
        boolean serving =
                Operator.eventually(() -> silent().stream().noneMatch(LocalProcess::isRunning)) && silent().isEmpty();
        recorder.expect(Promise.RECOVERY, serving, "every process serves again, but for " + silent());
        return serving;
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
