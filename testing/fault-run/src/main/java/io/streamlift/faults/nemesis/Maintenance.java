package io.streamlift.faults.nemesis;

import io.streamlift.faults.history.Promise;
import io.streamlift.faults.load.Operator;
import io.streamlift.faults.load.Survey;
import io.streamlift.faults.load.Waves;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.registry.VouchAdvice;
import io.streamlift.protocol.registry.WaveSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/** The episodes in which the operator upgrades streams, changes the cluster's membership or looks into an outage. */
final class Maintenance {
    /** How old a fault must be before the count of waiting streams is promised to include it. */
    private static final int NOTICED_MILLIS = 6_000;

    private static final JsonMapper JSON = new JsonMapper();

    private final Stage stage;
    private final Operator operator;
    private final Waves waves;
    private final Survey survey;
    private final DiskFaults disks;
    private final Salvage salvage;

    Maintenance(Stage stage, DiskFaults disks, Salvage salvage) {
        this.stage = stage;
        this.operator = stage.operator;
        this.waves = stage.load.waves();
        this.survey = stage.load.survey();
        this.disks = disks;
        this.salvage = salvage;
    }

    /**
     * Takes the gateway's steady streams back to factor 1, has a new gateway subscribe, and upgrades them again. A disk
     * fails at the instant that the wave is done, and every one of those tails then has an event to deliver.
     */
    void upgrade(boolean cancelFirst, LocalProcess node) throws InterruptedException, IOException {
        Selection selection = Selection.ofPrefix(stage.load.population().upgradedPrefix());
        WaveSpec back = WaveSpec.of(selection, 1).withExistingOnly(true);
        WaveSpec up = WaveSpec.of(selection, 3).withExistingOnly(true);
        int id = operator.idOf(node.name());
        complete(back);
        waves.checkAll(back);
        stage.load.gateway().subscribe();
        if (cancelFirst) {
            startAndCancel(up);
            complete(back);
            waves.checkAll(back);
        }
        complete(up);
        stage.span(false, Restarts.TIMED_MILLIS, () -> {
            disks.remove(node);
            survey.appendToSteadyStreams();
            waves.checkAll(up);
        });
        survey.replicatedStreamsServeWithout(id, Promise.WAVES);
    }

    /** The groups' waves are held, since the registry refuses a rebalance beside a wave that names its targets. */
    void addAndDrain() throws InterruptedException, IOException {
        waves.holdDuring(() -> {
            stage.say("add a node");
            LocalProcess node = stage.cluster.addNodes(1).getFirst();
            int id = operator.idOf(node.name());
            rebalanceOnto(node);
            stage.say("drain " + node);
            waves.complete(new AdminRequest.Drain(UUID.randomUUID(), node.name(), 0));
            stage.stop(node);
            List<StreamEntry> left = operator.streamsOn(id);
            stage.recorder.expect(Promise.WAVES, left.isEmpty(), "a drain left no stream, not " + left.size());
            survey.allStreamsServe(Promise.WAVES);
            // Its copies of streams at factor 1 are kept until their new nodes have read theirs back.
            stage.start(node);
            stage.await(
                    node + " has freed its copies",
                    () -> operator.shows(status -> status.nodes().get(id - 1).toDrop() == 0));
            stage.stop(node);
            // Without force, the registry refuses if a stream would be lost. No harm is recorded, so none may be.
            retire(node, false);
            stage.cluster.remove(node);
            survey.allStreamsServe(Promise.WAVES);
        });
    }

    /** The streams are salvaged from its disk before a new machine takes its name, if the others can do without that. */
    void retireDead(LocalProcess node) throws InterruptedException, IOException {
        waves.holdDuring(() -> {
            stage.span(false, Restarts.TIMED_MILLIS, () -> {
                disks.remove(node);
                retire(node, true);
            });
            salvage.recoverLostStreams(node);
            stage.start(node);
            rebalanceOnto(node);
        });
    }

    /** With two new members, the registry has five for a moment. */
    void swapMembers(SplittableRandom random) throws InterruptedException, IOException {
        List<LocalProcess> old = Stage.some(stage.cluster.registry(), 1 + random.nextInt(2), random);
        for (int count = 0; count < old.size(); count++) {
            LocalProcess member = stage.cluster.addRegistryMember();
            stage.await(member + " may join", () -> operator.accepts(new AdminRequest.AddMember(member.name())));
            stage.launchNew(member);
            stage.await(
                    member + " is up",
                    () -> operator.shows(status -> status.members().stream()
                            .anyMatch(each -> each.up() && each.name().equals(member.name()))));
            disks.backUp(member);
        }
        for (LocalProcess member : old) {
            stage.expectDown(member);
            AdminRequest remove = new AdminRequest.RemoveMember(member.name());
            stage.await(
                    member + " is removed",
                    () -> operator.accepts(remove)
                            || operator.shows(status -> status.members().stream()
                                    .noneMatch(each -> each.name().equals(member.name()))));
            stage.stop(member);
            stage.cluster.remove(member);
            stage.expectRegistryToServeWithout(member);
        }
    }

    /**
     * One member of a busy quorum dies, and a second dies too, crashes and returns unproven, or is cut from its peers.
     * No wave or repair runs, so the same streams wait throughout.
     */
    void listWaiting(SplittableRandom random) throws InterruptedException, IOException {
        waves.holdDuring(() -> {
            setGracePeriod(Duration.ofHours(1).toMillis());
            List<LocalProcess> two = Stage.some(stage.busyQuorum(), 2, random);
            int kind = random.nextInt(3);
            stage.cutPower(kind == 0 ? two.subList(0, 1) : two);
            if (kind == 0) {
                stage.cutFromNodes(two.getLast());
            } else if (kind == 1) {
                stage.start(two.getLast());
            }
            Thread.sleep(NOTICED_MILLIS);
            survey.waitingStreams(this::waitingStreams);
            if (kind == 1) {
                vouchBeside(two.getFirst(), two.getLast());
            }
            stage.heal();
            setGracePeriod(Nemesis.GRACE_MILLIS);
        });
    }

    private void vouchBeside(LocalProcess dead, LocalProcess rebooted) throws InterruptedException, IOException {
        int id = operator.idOf(rebooted.name());
        stage.await("the status names the vouch", () -> operator.shows(status -> VouchAdvice.of(status) != null));
        // They exclude the dead node, and are then listed on it no more.
        var streams = survey.replicatedOn(operator.idOf(dead.name()));
        stage.vouch();
        stage.await(rebooted + " is proven", () -> operator.shows(status -> Restarts.isProven(status, id)));
        survey.serve(streams, Promise.PROVEN);
    }

    private Set<String> waitingStreams() throws InterruptedException, IOException {
        return stage.cluster.command(List.of("stream", "list", "--waiting")).stream()
                .map(line -> JSON.readTree(line).get("stream").asString())
                .collect(Collectors.toSet());
    }

    private void complete(WaveSpec spec) throws InterruptedException {
        waves.complete(new AdminRequest.StartWave(UUID.randomUUID(), spec));
        stage.say("the operator sees that the gateway's streams are at factor " + spec.factor());
    }

    private void startAndCancel(WaveSpec spec) throws InterruptedException {
        long id = waves.command(new AdminRequest.StartWave(UUID.randomUUID(), spec))
                .id();
        stage.await(
                "wave " + id + " has begun",
                () -> waves.command(new AdminRequest.GetWave(id)).upgraded() > 0);
        stage.say("pause, resume and cancel wave " + id);
        waves.steer(id, new AdminRequest.PauseWave(id));
        waves.steer(id, new AdminRequest.ResumeWave(id));
        waves.steer(id, new AdminRequest.CancelWave(id));
    }

    private void rebalanceOnto(LocalProcess node) throws InterruptedException {
        stage.say("rebalance");
        waves.complete(new AdminRequest.Rebalance(UUID.randomUUID(), 0));
        boolean filled = !operator.streamsOn(operator.idOf(node.name())).isEmpty();
        stage.recorder.expect(Promise.WAVES, filled, "a rebalance gave streams to " + node);
    }

    private void retire(LocalProcess node, boolean force) throws InterruptedException {
        stage.say("retire " + node);
        operator.ask(new AdminRequest.Retire(node.name(), force, force), RegistryReply.Done.class);
    }

    private void setGracePeriod(long millis) throws InterruptedException {
        operator.ask(new AdminRequest.SetGracePeriod(millis), RegistryReply.Done.class);
    }
}
