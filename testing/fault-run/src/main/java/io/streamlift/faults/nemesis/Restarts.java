package io.streamlift.faults.nemesis;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.load.Operator;
import io.streamlift.faults.load.Waves;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * The episodes that test "safe", "proven" and "healthy". Each takes a process out at the first instant that the status
 * says the cluster can do without it, and keeps it out until the streams have shown whether that was true.
 */
final class Restarts {
    /** Long enough for a request to overrun the 5 s that it is allowed. */
    static final int TIMED_MILLIS = 7_000;

    private final Stage stage;
    private final Operator operator;
    private final DiskFaults disks;

    Restarts(Stage stage, DiskFaults disks) {
        this.stage = stage;
        this.operator = stage.operator;
        this.disks = disks;
    }

    /** The three members of a busy quorum in turn, so that each stop relies on the node that has just come back. */
    void rolling(int millis, SplittableRandom random) throws InterruptedException, IOException {
        for (LocalProcess node : Stage.some(stage.busyQuorum(), 3, random)) {
            whenSafe(node, millis, () -> stage.stop(node));
            stage.start(node);
        }
    }

    /** The operator does not know of the peer's fault, and keeps asking before, while and after the peer comes back. */
    void afterFault(boolean crash, SplittableRandom random) throws InterruptedException, IOException {
        List<LocalProcess> two = Stage.some(stage.busyQuorum(), 2, random);
        LocalProcess peer = two.getFirst();
        LocalProcess node = two.getLast();
        if (crash) {
            stage.kill(List.of(peer));
        } else if (random.nextBoolean()) {
            stage.pause(peer);
        } else {
            stage.cutFromNodes(peer);
        }
        int id = operator.idOf(node.name());
        if (Operator.asSoonAs(Duration.ofSeconds(6), () -> operator.isSafeToRestart(node.name()))) {
            stage.say("the operator sees that " + node + " is safe to restart");
            testWithout(id, Promise.SAFE, TIMED_MILLIS, () -> stage.stop(node));
            return;
        }
        stage.load.survey().appendToSteadyStreams();
        stage.say("bring " + peer + " back");
        stage.cluster.faults().healAll();
        peer.resume();
        stage.launch(peer);
        whenSafe(node, TIMED_MILLIS, () -> stage.stop(node));
    }

    /** When the asking begins, the disk that is to be replaced holds the only copy of an event of many streams. */
    void replaceDisk(SplittableRandom random) throws InterruptedException, IOException {
        List<LocalProcess> quorum = Stage.some(stage.busyQuorum(), 3, random);
        LocalProcess laggard = quorum.get(1);
        LocalProcess node = quorum.get(2);
        stage.stop(laggard);
        Thread.sleep(1_000);
        LocalProcess victim = quorum.get(0);
        int victimId = operator.idOf(victim.name());
        if (random.nextBoolean()) {
            disks.rollBack(victim, true, stage.load.survey()::appendToSteadyStreams, () -> stage.launch(laggard));
        } else {
            Set<String> shared = steadyStreamsOf(quorum);
            disks.hideFromWitnesses(victim, node);
            disks.rollBack(victim, true, () -> stage.load.survey().appendTo(shared), () -> {
                stage.pause(node);
                stage.launch(laggard);
            });
            stage.say("resume " + node);
            node.resume();
        }
        if (operator.idOf(victim.name()) == victimId) {
            whenSafe(node, TIMED_MILLIS, () -> disks.remove(node));
        } else {
            // Streams were lost with the old disk. This one may have their last copy, and so could not be replaced.
            whenSafe(node, TIMED_MILLIS, () -> stage.cutPower(List.of(node)));
        }
    }

    /** "Proven" promises that the node's votes count, and nothing about its speed, so requests are not timed. */
    void faultWhenProven(SplittableRandom random) throws InterruptedException {
        List<LocalProcess> two = Stage.some(stage.busyQuorum(), 2, random);
        LocalProcess crashed = two.getFirst();
        int crashedId = operator.idOf(crashed.name());
        int otherId = operator.idOf(two.getLast().name());
        stage.kill(List.of(crashed));
        stage.load.survey().appendToSteadyStreams();
        stage.start(crashed);
        stage.await(crashed + " is proven", () -> operator.shows(status -> isProven(status, crashedId)));
        stage.fail(two.getLast(), random);
        stage.load.survey().replicatedStreamsServeWithout(otherId, Promise.PROVEN);
    }

    void faultWhenHealthy(SplittableRandom random) throws InterruptedException, IOException {
        List<LocalProcess> quorum = stage.busyQuorum();
        LocalProcess node = Stage.one(quorum, random);
        int id = operator.idOf(node.name());
        List<LocalProcess> crashed = random.nextInt(3) == 0 ? quorum : stage.cluster.processes();
        stage.kill(crashed);
        Thread.sleep(random.nextInt(3_000));
        crashed.forEach(stage::launch);
        stage.await("every process serves", () -> crashed.stream().allMatch(LocalProcess::isServing));
        if (operator.awaitHealth()) {
            stage.say("the operator sees that the cluster is healthy");
            testWithout(id, Promise.HEALTHY, TIMED_MILLIS, () -> stage.fail(node, random));
        }
    }

    /** Each member is stopped as soon as all are listed as up, and the others must then commit a change without it. */
    void rollingRegistry(SplittableRandom random) throws InterruptedException, IOException {
        for (LocalProcess member : Stage.some(stage.cluster.registry(), 3, random)) {
            stage.await(
                    "every member is up",
                    () -> operator.shows(status -> status.members().size() == 3
                            && status.members().stream().allMatch(ClusterStatus.MemberStatus::up)));
            stage.span(false, random.nextInt(2_000), () -> stage.stop(member));
            stage.expectRegistryToServeWithout(member);
            if (random.nextInt(3) == 0) {
                stage.say("empty the disk of " + member);
                member.wipe();
            }
            stage.launch(member);
        }
    }

    private Set<String> steadyStreamsOf(List<LocalProcess> quorum) throws InterruptedException {
        Set<Integer> ids = new HashSet<>();
        for (LocalProcess member : quorum) {
            ids.add(operator.idOf(member.name()));
        }
        return operator.streamsOn(ids.iterator().next()).stream()
                .filter(entry -> entry.record().quorum().stream().allMatch(ids::contains))
                .map(entry -> entry.stream().toString())
                .filter(name -> name.contains(Entry.STEADY))
                .collect(Collectors.toSet());
    }

    private void whenSafe(LocalProcess node, int millis, Waves.Procedure takeOut)
            throws InterruptedException, IOException {
        int id = operator.idOf(node.name());
        stage.await(node + " is safe to restart", () -> operator.isSafeToRestart(node.name()));
        testWithout(id, Promise.SAFE, millis, takeOut);
    }

    private void testWithout(int node, Promise status, int millis, Waves.Procedure takeOut)
            throws InterruptedException, IOException {
        stage.span(false, millis, takeOut);
        stage.load.survey().replicatedStreamsServeWithout(node, status);
    }

    static boolean isProven(ClusterStatus status, int id) {
        return status.nodes().stream()
                .anyMatch(node -> node.info().id() == id && node.info().state() == NodeInfo.State.UP && node.proven());
    }
}
