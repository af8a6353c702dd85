package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.AdminRequest.CheckRestart;
import io.streamlift.protocol.registry.AdminRequest.ConfirmStopped;
import io.streamlift.protocol.registry.AdminRequest.Ordered;
import io.streamlift.protocol.registry.AdminRequest.ProbePeers;
import io.streamlift.protocol.registry.AdminRequest.Recover;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.NodeRequest.Change;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RecordChange.Abort;
import io.streamlift.protocol.registry.RecordChange.Dropped;
import io.streamlift.protocol.registry.RecordChange.Plan;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.AtStake;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Rejected;
import io.streamlift.protocol.registry.RegistryReply.Ticketed;
import io.streamlift.protocol.registry.RegistryReply.Unavailable;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No disk that may hold the only copy of an event is given up without force. */
class RetirementTest {
    private static final StreamName STREAM = StreamName.of("s");

    private Scene scene = new Scene(4);

    @BeforeEach
    void createAStreamOnThreeNodes() {
        scene.create(1, "s");
        scene.move(STREAM, 1, 2, 3);
    }

    @Test
    void aDeadNodeWhosePeersAreProvenNeedsNoForce() {
        scene.kill(3);
        assertThat(scene.askUntilAnswered(new Retire("n3", false))).isInstanceOf(Done.class);
        assertThat(scene.status().lost()).isZero();
    }

    @Test
    void aPeerThatMayHaveCrashedIsWaitedForAndThenCounted() {
        scene.node(1).running = false;
        scene.node(3).running = false;
        scene.ask(scene.heartbeatOf(scene.node(3), NodeList.EMPTY, true, true));
        assertThat(scene.ask(new Retire("n3", false))).isInstanceOf(Unavailable.class);
        Scene.Node replacement = new Scene.Node(scene.token(), "n3", "");
        replacement.replacesLostDisk = true;
        assertThat(scene.ask(scene.bootOf(replacement))).isInstanceOf(Unavailable.class);

        scene.pass(5_500);

        assertThat(scene.rejection(new Retire("n3", false))).contains("1 streams", "yet to vouch for n1");
    }

    @Test
    void forceWaitsForAPeerThatHasJustDiedTogetherWithTheNode() {
        scene.node(1).running = false;
        scene.node(3).running = false;
        scene.pass(500);
        assertThat(scene.ask(ticketed(new Retire("n3", true)))).isInstanceOf(Unavailable.class);

        scene.pass(5_000);

        assertThat(((Done) scene.ask(ticketed(new Retire("n3", true)))).message())
                .contains("1 of its streams wait for `streamlift stream recover`");
    }

    @Test
    void aHeartbeatThatWasHeldUpDoesNotShowThatAPeerOutlivedTheNode() {
        scene.node(1).running = false;
        scene.node(3).running = false;
        scene.pass(8_000);

        var _ = scene.beat(scene.node(1));

        assertThat(scene.ask(ticketed(new Retire("n3", false)))).isNotInstanceOf(Done.class);
    }

    @Test
    void whatThePeersReportedForAnEarlierRequestDoesNotCount() {
        scene.kill(3);
        assertThat(scene.ask(ticketed(new Retire("n3", false)))).isInstanceOf(Unavailable.class);
        scene.pass(1_500);
        scene.node(1).running = false;

        Ordered later = ticketed(new Retire("n3", false));

        assertThat(scene.askUntilAnswered(later)).isInstanceOf(Unavailable.class);
    }

    @Test
    void aNodeThatBecomesAPeerWhileTheRequestWaitsIsProbedToo() {
        scene.node(3).running = false;
        scene.pass(2_500);
        StreamName late = StreamName.of("late");
        scene.create(1, "late");
        scene.move(late, 1, 2);
        var boot = scene.bootOf(new Scene.Node(scene.token(), "n3", ""));
        assertThat(scene.ask(boot)).isInstanceOf(Unavailable.class);

        scene.move(late, 1, 3, 4);

        assertThat(scene.record(late).quorum().contains(4)).isTrue();
        scene.askUntilAnswered(boot);
        assertThat(scene.askUntilAnswered(boot)).isInstanceOf(Booted.class);
    }

    @Test
    void aNodeWhoseRetirementWasGivenUpIsAWitnessAgain() {
        assertThat(scene.ask(new Retire("n3", true))).isInstanceOf(Unavailable.class);
        scene.pass(2_000);
        assertThat(scene.node(1).panel.members().contains(3)).isFalse();

        scene.pass(5_000);

        assertThat(scene.node(1).panel.members().contains(3)).isTrue();
    }

    @Test
    void aNodeThatRunsIsRetiredByForceOnceItsPeersHaveOutlivedTheRequest() {
        Ordered retire = ticketed(new Retire("n3", true));
        assertThat(scene.ask(retire)).isInstanceOf(Unavailable.class);

        scene.pass(2_000);

        assertThat(scene.ask(retire)).isInstanceOf(Done.class);
    }

    @Test
    void forceGivesUpNoMoreStreamsThanWereAgreedTo() {
        scene.create(3, "alone");
        scene.kill(1);
        scene.kill(3);

        assertThat(((AtStake) scene.ask(new Retire("n3", true, false, 0))).streams())
                .isEqualTo(2);
        assertThat(scene.ask(new Retire("n3", true, true, 1))).isInstanceOf(AtStake.class);
        assertThat(scene.status().lost()).isZero();

        assertThat(scene.ask(new Retire("n3", true, false, 2))).isInstanceOf(Done.class);
        assertThat(scene.status().lost()).isEqualTo(1);
        assertThat(scene.status().waiting()).isEqualTo(1);
    }

    private Ordered ticketed(Retire retire) {
        return new Ordered(((Ticketed) scene.ask(new Ordered(Ticket.NONE, retire))).ticket(), retire);
    }

    @Test
    void forceLeavesSuchAStreamWaitingAndUnrepairedEvenAfterARestart() {
        scene.kill(1);
        scene.kill(3);
        assertThat(((Done) scene.ask(new Retire("n3", true))).message())
                .contains("1 of its streams wait for `streamlift stream recover`");

        scene.registry = new Registry(scene.store);
        scene.start(scene.node(1));

        assertThat(scene.status().lost()).isZero();
        assertThat(scene.status().waiting()).isEqualTo(1);
        assertThat(scene.view().needsRetiredDisk(scene.record(STREAM))).isTrue();
        assertThat(scene.jobKinds(1)).isEmpty();
    }

    @Test
    void suchAStreamKeepsAWaveFromBeingDoneAndItsOtherDisksFromBeingGivenUp() {
        scene.kill(1);
        scene.kill(3);
        scene.ask(new Retire("n3", true));
        scene.start(scene.node(1));
        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        scene.settle();

        assertThat(scene.wave(wave).hasEnded()).isFalse();
        assertThat(scene.wave(wave).obstacle()).contains("stream recover");
        assertThat(scene.rejection(new Retire("n2", false))).contains("1 streams would be lost");

        scene.askUntilAnswered(new Recover(STREAM, scene.record(STREAM).epoch(), "n2", 0, 0));
        scene.settle();
        assertThat(scene.wave(wave).hasEnded()).isTrue();
    }

    @Test
    void suchAStreamIsNotRecoveredWhileAMajorityThatHasNotHeardOfTheLossMayServeIt() {
        List.of(1, 2, 3).forEach(scene::kill);
        scene.ask(new Retire("n3", true));
        Recover recover = new Recover(STREAM, scene.record(STREAM).epoch(), "n4", 0, 0);
        assertThat(scene.rejection(recover)).contains("may still serve");

        scene.start(scene.node(1));
        scene.ask(new ConfirmStopped(3));

        assertThat(scene.askUntilAnswered(recover)).isInstanceOf(Records.class);
    }

    @Test
    void norWhileTheirHeartbeatsArriveButTheAnswersDoNot() {
        scene.kill(1);
        scene.kill(3);
        assertThat(scene.askUntilAnswered(new Retire("n3", true))).isInstanceOf(Done.class);
        Recover recover = new Recover(STREAM, scene.record(STREAM).epoch(), "n4", 0, 0);
        scene.ask(new ConfirmStopped(3));

        scene.ask(scene.heartbeatOf(scene.node(2), NodeList.EMPTY, false, true));

        assertThat(scene.ask(recover)).isInstanceOf(Unavailable.class);
        assertThat(scene.askUntilAnswered(recover)).isInstanceOf(Records.class);
    }

    @Test
    void aRetirementJustAfterAVouchLeavesNoStreamWaitingThoughTheComparisonIsStillOwed() {
        rebootBesideTheDeadThird();
        scene.vouch();

        assertThat(scene.askUntilAnswered(new Retire("n3", true))).isInstanceOf(Done.class);
        assertThat(scene.status().needsRecovery(scene.record(STREAM).quorum())).isFalse();
    }

    @Test
    void beforeTheClusterIsFinalizedItWaitsForReportsFromAfterTheVouch() {
        scene = new Scene(0);
        scene.versions = VersionRange.ofBuild(ClusterVersion.THIRD);
        IntStream.range(0, 4).forEach(_ -> scene.add());
        createAStreamOnThreeNodes();
        rebootBesideTheDeadThird();
        scene.vouch();
        assertThat(scene.askUntilAnswered(new Retire("n3", true))).isInstanceOf(Unavailable.class);

        scene.running().forEach(node -> node.health = NodeHealth.FINE);

        assertThat(scene.askUntilAnswered(new Retire("n3", true))).isInstanceOf(Done.class);
        assertThat(scene.status().needsRecovery(scene.record(STREAM).quorum())).isFalse();
    }

    @Test
    void aVouchAfterTheRetirementEndsTheWaitForItsDisk() {
        NodeList quorum = retireTheThirdUnvouched();
        scene.registry = new Registry(scene.store);

        scene.vouch();

        assertThat(scene.status().needsRecovery(quorum)).isFalse();
    }

    @Test
    void butNotOnceTheStreamHasBeenRecoveredElsewhere() {
        NodeList quorum = retireTheThirdUnvouched();
        assertThat(scene.askUntilAnswered(
                        new Recover(STREAM, scene.record(STREAM).epoch(), "n4", 0, 0)))
                .isInstanceOf(Records.class);

        scene.vouch();

        assertThat(scene.status().needsRecovery(quorum)).isTrue();
    }

    private NodeList retireTheThirdUnvouched() {
        rebootBesideTheDeadThird();
        assertThat(scene.askUntilAnswered(new Retire("n3", true))).isInstanceOf(Done.class);
        NodeList quorum = scene.record(STREAM).quorum();
        assertThat(scene.status().needsRecovery(quorum)).isTrue();
        return quorum;
    }

    private void rebootBesideTheDeadThird() {
        NodeList none = NodeList.EMPTY;
        NodeList third = NodeList.of(3);
        scene.node(1).health = new NodeHealth(true, third, 1, third, none, none, Fitness.FIT, false, false, 0, none);
        scene.node(2).health = scene.node(1).health;
        scene.kill(3);
    }

    @Test
    void acceptingTheLossLetsItGoOn() {
        scene.kill(1);
        scene.kill(3);
        assertThat(((Done) scene.ask(new Retire("n3", true, true))).message()).contains("1 streams go on");
        assertThat(scene.status().lost()).isZero();
    }

    @Test
    void theLossCannotBeAcceptedAfterwardsAndTheAnswerSaysWhatToDo() {
        scene.kill(1);
        scene.kill(3);
        assertThat(scene.askUntilAnswered(new Retire("n3", true))).isInstanceOf(Done.class);

        assertThat(scene.rejection(new Retire("n3", true, true))).contains("1 streams wait", "stream recover");
        scene.ask(new ConfirmStopped(3));

        assertThat(scene.askUntilAnswered(
                        new Recover(STREAM, scene.record(STREAM).epoch(), "n2", 0, 0)))
                .isInstanceOf(Records.class);
        assertThat(scene.ask(new Retire("n3", true, true))).isInstanceOf(Done.class);
    }

    @Test
    void norWhileAPeerMayYetTurnOutToNeedTheDisk() {
        assertThat(scene.askUntilAnswered(new Retire("n3", true))).isInstanceOf(Done.class);

        assertThat(scene.rejection(new Retire("n3", true, true))).contains("n1, n2 have yet to report");
    }

    @Test
    void aLostStreamThatANodeNeverHadDoesNotMakeItsDiskNeeded() {
        scene.move(STREAM, 1, 2);
        scene.create(4, "lost");
        scene.retire(4);
        scene.kill(3);

        assertThat(scene.askUntilAnswered(scene.bootOf(new Scene.Node(scene.token(), "n3", ""))))
                .isInstanceOf(Booted.class);
    }

    @Test
    void ofTheCopiesThatANodeHasYetToDropOnlyThoseOfLostStreamsAreCounted() {
        scene.create(3, "left");
        scene.move(StreamName.of("left"), 4);
        scene.move(STREAM, 1, 2);
        scene.create(4, "never there");
        scene.retire(4);
        scene.kill(3);

        assertThat(scene.rejection(scene.bootOf(new Scene.Node(scene.token(), "n3", ""))))
                .contains("the last copy of 1 lost streams");
    }

    /** A reading of a million copies would stop the registry for seconds. */
    @Test
    void theCopiesAreCountedWithoutBeingRead() {
        leaveOnThreeAndLose("left");
        AtomicInteger readings = new AtomicInteger();
        scene.registry = new Registry(new KeyValueStore() {
            @Override
            public byte @Nullable [] get(Family family, byte[] key) {
                return scene.store.get(family, key);
            }

            @Override
            public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
                readings.addAndGet(family.name().equals("drops") ? 1 : 0);
                return scene.store.forward(family, from, toExclusive);
            }

            @Override
            public void write(Batch batch) {
                scene.store.write(batch);
            }

            @Override
            public void close() {}
        });
        scene.kill(3);
        Scene.Node replacement = new Scene.Node(scene.token(), "n3", "");

        for (int tries = 0; tries < 3; tries++) {
            assertThat(scene.rejection(scene.bootOf(replacement))).contains("the last copy of 1 lost streams");
            // As repairs go on taking streams from the dead node.
            StreamName other = StreamName.of("other" + tries);
            scene.create(1, other.toString());
            scene.move(other, 2);
            scene.pass(1_000);
        }

        var probe = (RegistryReply.Probe) scene.ask(new ProbePeers("n3"));
        scene.pass(1_000);
        assertThat(((RegistryReply.RestartSafety) scene.ask(new CheckRestart("n3", probe.number()))).reason())
                .contains("the last copy of up to 1 streams");
        assertThat(readings).hasValue(0);
    }

    @Test
    void theCountOfCopiesOfLostStreamsFollowsRecoveriesAndDrops() {
        leaveOnThreeAndLose("first", "second", "third");
        assertThat(scene.rejection(new Retire("n3", false))).contains("the last copy of 3 lost streams");

        StreamName first = StreamName.of("first");
        scene.change(3, new Dropped(first, scene.record(first).epoch()));
        assertThat(scene.rejection(new Retire("n3", false))).contains("the last copy of 2 lost streams");

        StreamName second = StreamName.of("second");
        scene.record(second).quorum().stream().forEach(id -> scene.ask(new ConfirmStopped(id)));
        assertThat(scene.ask(new Recover(second, scene.record(second).epoch(), "n1", 0, 0)))
                .isInstanceOf(Records.class);
        assertThat(scene.rejection(new Retire("n3", false))).contains("the last copy of 1 lost streams");
    }

    /** Its last process may have freed the copy for the plan, and not have reported that. */
    @Test
    void aRestartedNodeIsAskedAboutItsCopyOfAStreamThatWasLostWhileMovingBackToIt() {
        StreamName back = StreamName.of("back");
        scene.create(3, "back");
        int epoch = scene.move(back, 4).epoch();
        scene.change(3, new RecordChange.Left(back, epoch));
        scene.change(4, new RecordChange.Plan(back, epoch, NodeList.of(3)));
        scene.retire(4);
        scene.pass(3 * Limits.LEFT_COPY_MILLIS);
        Scene.Node three = scene.node(3);
        assertThat(scene.work(three, scene.beat(three).jobs().getLast())).isEmpty();

        scene.start(three);
        scene.pass(3 * Limits.LEFT_COPY_MILLIS);
        var items = scene.work(three, scene.beat(three).jobs().getLast(), true);

        assertThat(items)
                .singleElement()
                .satisfies(item -> assertThat(item.target()).isEqualTo(NodeList.EMPTY));
    }

    @Test
    void aCopyIsCountedWhereverItsStreamHasMovedSinceUnlessThatBroughtItBack() {
        StreamName onward = StreamName.of("onward");
        StreamName back = StreamName.of("back");
        scene.move(STREAM, 1, 2);
        for (StreamName stream : List.of(onward, back)) {
            scene.create(3, stream.toString());
            scene.move(stream, 1);
        }
        scene.move(onward, 4);
        scene.move(back, 3);
        scene.move(back, 4);
        scene.change(3, new Dropped(back, scene.record(back).epoch()));
        scene.retire(4);
        scene.registry = new Registry(scene.store);

        assertThat(scene.rejection(new Retire("n3", false))).contains("the last copy of 1 lost streams");
    }

    @Test
    void aLeftCopyCountsWhileItsNodeIsASyncNodeAgain() {
        StreamName back = leaveOnThreeAndPlanBack();
        scene.kill(3);
        scene.registry = new Registry(scene.store);

        assertThat(scene.askUntilAnswered(new Retire("n3", false)))
                .isInstanceOfSatisfying(
                        RegistryReply.Rejected.class,
                        refusal -> assertThat(refusal.reason()).contains("copies of 1 streams that have left it"));

        scene.change(4, new Abort(back, scene.record(back).epoch()));
        assertThat(scene.status().nodes().get(2).toDrop()).isOne();
        scene.change(3, new Dropped(back, scene.record(back).epoch() - 1));
        assertThat(scene.rejection(new Retire("n3", false))).contains("copies of 1 streams that have left it");
    }

    @Test
    void suchACopyCountsNoMoreOnceItIsFreed() {
        StreamName back = leaveOnThreeAndPlanBack();
        scene.change(3, new Dropped(back, scene.record(back).epoch()));
        scene.kill(3);

        assertThat(scene.askUntilAnswered(new Retire("n3", false))).isInstanceOf(Done.class);
    }

    @Test
    void aLostStreamWithSuchACopyIsCountedOnce() {
        leaveOnThreeAndPlanBack();
        scene.retire(4);

        assertThat(scene.askUntilAnswered(new Retire("n3", true, false, 0)))
                .isInstanceOfSatisfying(
                        RegistryReply.AtStake.class,
                        stake -> assertThat(stake.streams()).isOne());
    }

    @Test
    void aPeerThatWaitsToCompareWithTheNodeDoesNotPutOffTheAnswerForEver() {
        scene.move(STREAM, 1, 2);
        scene.kill(3);
        NodeList none = NodeList.EMPTY;
        scene.node(1).health =
                new NodeHealth(true, NodeList.of(3), 0, none, none, none, Fitness.FIT, false, false, 0, none);

        RegistryReply reply = scene.askUntilAnswered(new Retire("n3", true, false, 0));

        assertThat(reply)
                .isInstanceOfSatisfying(
                        RegistryReply.AtStake.class,
                        stake -> assertThat(stake.description()).contains("copies of 1 streams that have left it"));
    }

    private StreamName leaveOnThreeAndPlanBack() {
        StreamName back = StreamName.of("back");
        scene.move(STREAM, 1, 2);
        scene.change(3, new Dropped(STREAM, scene.record(STREAM).epoch()));
        scene.create(3, "back");
        scene.move(back, 4);
        scene.change(4, new Plan(back, scene.record(back).epoch(), NodeList.of(4, 3, 1), 0));
        assertThat(scene.record(back).lists(3)).isTrue();
        return back;
    }

    private void leaveOnThreeAndLose(String... names) {
        scene.move(STREAM, 1, 2);
        for (String name : names) {
            scene.create(3, name);
            scene.move(StreamName.of(name), 4);
        }
        scene.retire(4);
    }

    @Test
    void aCopyThatWasLeftEarlierInTheSameCommandIsCounted() {
        StreamName left = StreamName.of("left");
        int epoch = scene.create(3, "left").epoch();
        StreamRecord moving =
                scene.change(3, new Plan(left, epoch, NodeList.of(4))).getFirst();

        List<RegistryReply> replies = scene.apply(List.of(
                new Change(scene.node(3).disk(), List.of(scene.promotion(left, moving))),
                new Retire("n4", true, true),
                new Retire("n3", false)));

        assertThat(((Rejected) replies.getLast()).reason()).contains("the last copy of 1 lost streams");
    }

    @Test
    void theLastCopyOfALostStreamIsGivenUpOnlyByForce() {
        scene.move(STREAM, 1, 2);
        scene.retire(1);
        scene.kill(2);

        assertThat(scene.rejection(new Retire("n2", false))).contains("1 streams are lost", "last copy");
        assertThat(scene.rejection(scene.bootOf(new Scene.Node(scene.token(), "n2", ""))))
                .contains("1 streams are lost", "last copy");
    }
}
