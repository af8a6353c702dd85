package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.CancelWave;
import io.streamlift.protocol.registry.AdminRequest.Drain;
import io.streamlift.protocol.registry.AdminRequest.DryRun;
import io.streamlift.protocol.registry.AdminRequest.GetWave;
import io.streamlift.protocol.registry.AdminRequest.ListWaves;
import io.streamlift.protocol.registry.AdminRequest.PauseWave;
import io.streamlift.protocol.registry.AdminRequest.Rebalance;
import io.streamlift.protocol.registry.AdminRequest.ResumeWave;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.AdminRequest.StartWave;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RecordChange.Create;
import io.streamlift.protocol.registry.RecordChange.Plan;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Estimate;
import io.streamlift.protocol.registry.RegistryReply.NotFound;
import io.streamlift.protocol.registry.RegistryReply.Waves;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveEstimate;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.registry.WaveStatus.State;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.RecordTable;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WavesTest {
    private final Scene scene = new Scene(6);

    private static WaveSpec to(String prefix, int factor) {
        return WaveSpec.of(Selection.ofPrefix(prefix), factor);
    }

    private void assertDone(long id, long streams) {
        WaveStatus status = scene.wave(id);
        assertThat(List.of(status.state(), status.selected(), status.upgraded()))
                .containsExactly(State.DONE, streams, streams);
    }

    @Test
    void theLastStreamsAreGivenLittleOfWhatIsLeftUntilTheDeadline() {
        int worker =
                scene.record(scene.createAtHome("a", 1).getFirst()).quorum().get(0);
        scene.startWave(to("a", 3).withFinishIn(60_000));

        scene.pass(50_000);
        assertThat(scene.beat(scene.node(worker)).jobs().getFirst().millisLeft())
                .isEqualTo(1_000);

        scene.pass(20_000);
        assertThat(scene.beat(scene.node(worker)).jobs().getFirst().millisLeft())
                .isEqualTo(3_000);
    }

    @Test
    void upgradesAreLimitedAndLeaveRoomForADrain() {
        IntStream.range(0, 64).forEach(number -> scene.startWave(to("p" + number, 3)));

        assertThat(scene.rejection(new AdminRequest.StartWave(scene.token(), to("more", 3))))
                .contains("too many waves");
        assertThat(scene.idOf(new AdminRequest.Drain(
                        scene.token(), scene.view().nodes().getFirst().name(), 0)))
                .isEqualTo(65);
    }

    @Test
    void theAdminOfAPrefixLeavesRoomForOthersAndAllOfThemForTheOperator() {
        for (int delegate = 1; delegate <= 4; delegate++) {
            for (int i = 0; i < 16; i++) {
                scene.startWave(to(delegate + "/" + i, 3).withDelegate(delegate));
            }
            assertThat(scene.rejection(
                            new StartWave(scene.token(), to("more", 3).withDelegate(delegate))))
                    .contains("too many waves");
        }

        assertThat(scene.startWave(to("chat/", 3))).isEqualTo(65);
    }

    @Test
    void anOldWaveOfAPrefixesAdminDoesNotLimitHowManyTheOperatorStarts() {
        scene.createAtHome("a", 1);
        scene.startWave(to("a", 3).withDelegate(1));
        for (int i = 1; i < 300; i++) {
            scene.ask(new AdminRequest.CancelWave(scene.startWave(to("p" + i, 3))));
        }

        assertThat(scene.startWave(to("more", 3))).isEqualTo(301);
    }

    @Test
    void aDrainCancelsTheWaveOfAPrefixesAdminThatItMakesImpossible() {
        scene.createAtHome("a", 1);
        long wave =
                scene.startWave(to("a", 3).withOnto(List.of("n1", "n2", "n3")).withDelegate(1));

        assertThat(scene.idOf(new AdminRequest.Drain(scene.token(), "n1", 0))).isEqualTo(wave + 1);
        assertThat(scene.wave(wave).state()).isEqualTo(State.CANCELLED);
    }

    @Test
    void onlySoManyUpgradesMayBeStartedWhileAnOlderOneRuns() {
        scene.createAtHome("a", 1);
        scene.startWave(to("a", 3));
        for (int i = 1; i < 256; i++) {
            scene.ask(new AdminRequest.CancelWave(scene.startWave(to("p" + i, 3))));
        }

        assertThat(scene.rejection(new AdminRequest.StartWave(scene.token(), to("more", 3))))
                .contains("too many waves");
    }

    @Test
    void wavesCannotBeStartedAndCancelledFasterThanTheyAreForgotten() {
        String node = scene.view().nodes().getFirst().name();
        for (int i = 0; i < 1_400; i++) {
            scene.ask(new AdminRequest.CancelWave(scene.idOf(new AdminRequest.Drain(scene.token(), node, 0))));
        }
        assertThat(scene.rejection(new AdminRequest.Rebalance(scene.token(), 0)))
                .contains("too many waves");

        scene.pass(30_000);

        assertThat(scene.idOf(new AdminRequest.Rebalance(scene.token(), 0))).isEqualTo(1_401);
    }

    @Test
    void aWaveGrowsItsStreamsAcrossZonesKeepsTheirOwnersAndTouchesNoOthers() {
        List<StreamName> inside = scene.createAtHome("a", 500);
        List<StreamName> outside = scene.createAtHome("b", 50);
        long id = scene.startWave(to("a", 3));
        scene.settle();

        assertDone(id, 500);
        ClusterView view = scene.view();
        for (StreamName stream : inside) {
            NodeList quorum = scene.record(stream).quorum();
            assertThat(quorum.get(0)).isEqualTo(view.slotOf(stream).get(0));
            assertThat(quorum.stream().map(node -> node % 3).distinct()).hasSize(3);
        }
        assertThat(outside).allMatch(stream -> scene.record(stream).epoch() == 1);
    }

    @Test
    void streamsCreatedOnEitherSideOfTheCountingSweepAreNotMissed() {
        int existing = RecordTable.SCAN_ROWS + 100;
        scene.createAtHome("a5", existing);
        long id = scene.startWave(to("a", 2));
        scene.tick();
        assertThat(scene.wave(id).counted()).isFalse();
        scene.create(1, "a0");
        scene.create(1, "a9");
        scene.settle();

        assertDone(id, existing + 2);
        assertThat(scene.status().streamsByFactor().get(1)).isEqualTo(existing + 2);
    }

    @Test
    void theLaterWaveWinsEvenAfterItIsDoneButNotOverStreamsCreatedSince() {
        scene.createAtHome("a", 20);
        List<StreamName> contested = scene.createAtHome("ab", 20);
        long earlier = scene.startWave(to("a", 3));
        scene.ask(new PauseWave(earlier));
        long later = scene.startWave(to("ab", 2));
        scene.settle();
        assertDone(later, 20);

        scene.pass(40_000);
        scene.create(1, "abz");
        scene.ask(new ResumeWave(earlier));
        scene.settle();
        assertThat(scene.wave(earlier).state()).isEqualTo(WaveStatus.State.OVERRULED);
        assertThat(List.of(scene.wave(earlier).selected(), scene.wave(earlier).upgraded()))
                .containsExactly(41L, 21L);
        assertThat(scene.quorums(contested)).allMatch(quorum -> quorum.size() == 2);
        assertThat(scene.record(StreamName.of("abz")).factor()).isEqualTo(3);
    }

    @Test
    void aLaterWaveByNodeKeepsTheStreamsItHasMovedOffThatNode() {
        scene.create(1, "s");
        long earlier = scene.startWave(to("", 3));
        scene.ask(new PauseWave(earlier));
        long later = scene.startWave(WaveSpec.of(Selection.ofNode("n1"), 1).withOnto(List.of("n2")));
        scene.settle();
        scene.ask(new ResumeWave(earlier));
        scene.settle();

        assertDone(later, 1);
        assertThat(scene.record(StreamName.of("s")).quorum()).isEqualTo(NodeList.of(2));
    }

    @Test
    void aWaveThatHasEndedKeepsTheStreamsThatWereOnItsNodeButTakesNoneThatComeThereLater() {
        StreamName was = StreamName.of("was there");
        StreamName came = StreamName.of("came later");
        scene.create(1, was.toString());
        scene.create(2, came.toString());
        long earlier = scene.startWave(to("", 3));
        scene.ask(new PauseWave(earlier));
        long later = scene.startWave(WaveSpec.of(Selection.ofNode("n1"), 1));
        scene.settle();
        assertDone(later, 1);

        scene.move(came, 1);
        scene.move(was, 2);
        scene.registry = new Registry(scene.store);
        scene.ask(new ResumeWave(earlier));
        scene.settle();

        assertThat(scene.record(came).factor()).isEqualTo(3);
        assertThat(scene.record(was).factor()).isEqualTo(1);
    }

    @Test
    void aPlanFetchedForAnOverruledWaveIsRefused() {
        StreamRecord created = scene.create(1, "s");
        scene.startWave(to("s", 3));
        long later = scene.startWave(to("s", 1));
        scene.settle();
        assertDone(later, 1);
        assertThat(scene.change(1, new Plan(StreamName.of("s"), 1, NodeList.of(1, 2, 3))))
                .containsExactly(created);
    }

    @Test
    void aWaveWaitsForALaterOneThatTakesItsStreamsToTheSameGoal() {
        scene.createAtHome("s", 20);
        long first = scene.startWave(to("s", 3));
        long second = scene.startWave(to("s", 3));
        scene.pass(5_000);
        assertThat(scene.wave(first).state()).isEqualTo(WaveStatus.State.RUNNING);

        scene.settle();

        assertDone(first, 20);
        assertDone(second, 20);
    }

    @Test
    void aWaveIsNotDoneBecauseADuplicateTookItsStreamsAndWasCancelled() {
        scene.createAtHome("s", 20);
        long first = scene.startWave(to("s", 3));
        scene.ask(new CancelWave(scene.startWave(to("s", 3))));
        scene.settle();

        assertThat(scene.wave(first).state()).isEqualTo(WaveStatus.State.OVERRULED);
        assertThat(scene.wave(first).upgraded()).isZero();
        assertThat(scene.wave(first).obstacle()).contains("20 streams");
    }

    @Test
    void aWaveIsNotDoneWhileAStreamCountsARetiredNode() {
        scene.create(1, "s");
        scene.move(StreamName.of("s"), 1, 2, 3);
        scene.retire(3);
        long wave = scene.startWave(to("s", 3));
        scene.pass(1_000);
        assertThat(scene.wave(wave).state()).isEqualTo(WaveStatus.State.RUNNING);
        assertThat(scene.wave(wave).obstacle()).contains("1 streams have a retired node");

        scene.settle();

        assertDone(wave, 1);
    }

    @Test
    void aDrainIsNotDoneWhileAStreamThatHasLeftCountsARetiredNode() {
        StreamName stream = StreamName.of("s");
        scene.create(1, "s");
        scene.move(stream, 1, 2, 3);
        long drain = ((RegistryReply.Wave) scene.ask(new Drain(scene.token(), "n1", 0)))
                .status()
                .id();
        scene.move(stream, 4, 2, 3);
        scene.retire(3);
        scene.registry = new Registry(scene.store);
        scene.pass(1_000);
        assertThat(scene.wave(drain).state()).isEqualTo(WaveStatus.State.RUNNING);
        assertThat(scene.wave(drain).obstacle()).contains("1 streams have a retired node");

        scene.settle();

        assertDone(drain, 1);
    }

    @Test
    void aPlanOfACancelledWaveIsRefusedHoweverLateItComes() {
        StreamName stream = StreamName.of("s");
        scene.create(1, "s");
        StreamRecord replicated = scene.move(stream, 1, 2, 3);
        long wave = scene.startWave(to("s", 1));
        scene.ask(new CancelWave(wave));
        scene.pass(60_000);

        assertThat(scene.change(1, new Plan(stream, replicated.epoch(), NodeList.of(1), wave)))
                .containsExactly(replicated);
    }

    @Test
    void aDrainIsRefusedIfAWaveWouldHaveTooFewNodesLeft() {
        scene.createAtHome("s", 20);
        long wave = scene.startWave(to("s", 3).withOnto(List.of("n1", "n2", "n3")));

        assertThat(scene.rejection(new Drain(scene.token(), "n3", 0))).contains("wave " + wave, "fewer nodes");
    }

    @Test
    void aDrainIsRefusedIfAMoveUnderWayWouldHaveTooFewNodesLeft() {
        Scene three = new Scene(3);
        three.create(1, "s");
        three.change(1, new Plan(StreamName.of("s"), 1, NodeList.of(1, 2, 3)));

        assertThat(three.rejection(new Drain(three.token(), "n3", 0))).contains("higher factor");
    }

    @Test
    void aWaveEndsThoughAStreamIsCreatedInItsRangeBeforeEveryTick() {
        long wave = scene.startWave(to("s", 2).withOnto(List.of("n2", "n3")));

        assertThat(scene.create(1, "s").quorum().stream()).containsExactlyInAnyOrder(2, 3);
        scene.tick();

        assertDone(wave, 1);
    }

    @Test
    void ontoSpreadsReplicasAndLeadersEvenlyOverThoseNodesOnly() {
        scene.createAtHome("s", 3000);
        List<String> added = Stream.generate(() -> scene.add().name).limit(6).toList();
        scene.startWave(to("s", 3).withOnto(added));
        scene.settle();

        List<ClusterStatus.NodeStatus> nodes = scene.status().nodes();
        assertThat(nodes.subList(0, 6)).allMatch(node -> node.replicas() == 0 && node.toDrop() == 0);
        assertThat(nodes.subList(6, 12))
                .allMatch(node -> Math.abs(node.replicas() - 1500) < 150 && Math.abs(node.leads() - 500) < 75);
    }

    @Test
    void ontoGivesEachTargetOnlyItsShareOfTheSenders() {
        Scene large = new Scene(120);
        large.pass(3_000);
        List<StreamName> streams = large.createAtHome("s", 12_000);
        List<NodeList> before = large.quorums(streams);
        assertThat(before.stream().distinct()).hasSize(120);
        List<String> added = Stream.generate(() -> large.add().name).limit(21).toList();
        large.startWave(to("s", 3).withOnto(added));
        large.settle();

        List<NodeList> after = large.quorums(streams);
        for (int target = 121; target <= 141; target++) {
            int id = target;
            int[] senders = IntStream.range(0, streams.size())
                    .filter(index -> after.get(index).contains(id))
                    .map(index -> before.get(index).get(0))
                    .toArray();
            assertThat(senders.length).isBetween(1_550, 1_900);
            // Its share is 17 of them.
            assertThat(IntStream.of(senders).distinct().count()).isLessThanOrEqualTo(35);
        }
    }

    @Test
    void aFewSendersStillUseEveryTarget() {
        Scene large = new Scene(12);
        large.pass(3_000);
        List<StreamName> streams = large.createAtHome("s", 6_000);
        List<String> rest =
                IntStream.rangeClosed(2, 12).mapToObj(id -> "n" + id).toList();
        List<StreamName> leaving = streams.stream()
                .filter(stream -> large.record(stream).quorum().contains(1))
                .toList();
        large.startWave(to("s", 1).withOnto(rest));
        large.settle();

        assertThat(large.quorums(leaving).stream().distinct()).hasSize(11);
    }

    @Test
    void ontoIsAsEvenAsItsZonesAllow() {
        scene.createAtHome("s", 10_000);
        List<String> added = Stream.generate(() -> scene.add().name).limit(20).toList();
        scene.startWave(to("s", 3).withOnto(added));
        scene.settle();

        // Each of the six nodes in the smallest zone must hold 1,667.
        assertThat(scene.status().nodes()).allMatch(node -> node.replicas() < 1_850);
    }

    @Test
    void aDiskThatIsFillingUpIsSparedWhileAnotherInItsZoneHasRoom() {
        scene.createAtHome("s", 600);
        // Nodes 1 and 4 make up one zone, and 2 and 5 another.
        IntStream.of(1, 2, 5).forEach(id -> scene.node(id).freeBytes = 200);
        scene.pass(500);
        long held = scene.status().nodes().getFirst().replicas();
        scene.startWave(to("s", 3));
        scene.settle();

        List<ClusterStatus.NodeStatus> nodes = scene.status().nodes();
        assertThat(nodes.getFirst().replicas()).isEqualTo(held);
        assertThat(nodes.get(1).replicas() + nodes.get(4).replicas())
                .as("spanning the zones comes first")
                .isEqualTo(600);
    }

    @Test
    void deadAndFullTargetsAreReplacedOnTheNextPass() {
        List<StreamName> streams =
                IntStream.range(0, 50).mapToObj(i -> StreamName.of("s" + i)).toList();
        streams.forEach(stream -> scene.change(1, new Create(stream), new Plan(stream, 1, NodeList.of(1, 2, 3))));
        long id = scene.startWave(to("s", 3));
        scene.node(3).freeBytes = 10;
        scene.kill(2);
        scene.settle();

        assertDone(id, 50);
        assertThat(scene.quorums(streams)).noneMatch(quorum -> quorum.contains(2) || quorum.contains(3));
    }

    @Test
    void aWaveSaysForWhomItWaitsAndEndsOnceThoseStreamsAreLost() {
        scene.create(1, "a");
        scene.create(2, "b");
        scene.kill(2);
        long id = scene.startWave(to("", 3));
        scene.settle();
        assertThat(scene.wave(id).state()).isEqualTo(State.RUNNING);
        assertThat(scene.wave(id).obstacle()).isEqualTo("1 streams wait for nodes that are down: n2");

        scene.retire(2);
        scene.settle();
        WaveStatus status = scene.wave(id);
        assertThat(List.of(status.state(), status.selected(), status.upgraded(), status.lost()))
                .containsExactly(State.DONE, 2L, 1L, 1L);
    }

    @Test
    void aWaveOnANodeGoesOnCountingTheStreamsThatALaterWaveMovesOffThatNode() {
        scene.create(1, "stays");
        scene.create(1, "taken");
        long first = scene.startWave(WaveSpec.of(Selection.ofNode("n1"), 3));
        scene.ask(new PauseWave(first));
        scene.startWave(to("taken", 1).withOnto(List.of("n2")));
        scene.settle();
        // This one has the first count its streams again.
        scene.startWave(to("taken", 2).withOnto(List.of("n2", "n3")));
        scene.settle();
        scene.registry = new Registry(scene.store);

        scene.ask(new ResumeWave(first));
        scene.settle();

        WaveStatus status = scene.wave(first);
        assertThat(List.of(status.state(), status.selected(), status.upgraded()))
                .containsExactly(State.OVERRULED, 2L, 1L);
    }

    @Test
    void aMoveBegunByACancelledWaveIsStillFinished() {
        scene.create(1, "s");
        long id = scene.startWave(to("s", 3));
        scene.change(1, new Plan(StreamName.of("s"), 1, NodeList.of(1, 2, 3)));
        assertThat(scene.jobKinds(1)).containsExactly(Job.Kind.WAVE);
        scene.ask(new CancelWave(id));
        assertThat(scene.jobKinds(1)).containsExactly(Job.Kind.FINISH);
        assertThat(scene.rejection(new ResumeWave(id))).contains("already cancelled");
        scene.settle();
        assertThat(scene.status().syncing()).isZero();
    }

    @Test
    void aDrainDuringAWaveEmptiesTheNodeAndTakesNothingFromTheWave() {
        List<StreamName> upgraded = scene.createAtHome("a", 200);
        List<StreamName> others = scene.createAtHome("b", 200);
        long wave = scene.startWave(to("a", 3));
        long held = scene.status().nodes().getFirst().replicas();
        long drain = scene.idOf(new Drain(scene.token(), "n1", 0));
        scene.settle();

        assertDone(wave, 200);
        assertDone(drain, held);
        assertThat(scene.quorums(upgraded)).allMatch(quorum -> quorum.size() == 3 && !quorum.contains(1));
        ClusterView view = scene.view();
        assertThat(others)
                .allMatch(stream -> scene.record(stream)
                        .quorum()
                        .equals(NodeList.of(view.slotOf(stream).get(0))));
        assertThat(scene.create(1, "late").lists(1)).isFalse();
        assertThat(scene.askUntilAnswered(new Retire("n1", false))).isInstanceOf(Done.class);
    }

    @Test
    void aMoveThatWasHandedOutBeforeADrainPutsNothingOnTheDrainedNode() {
        scene.createAtHome("s", 600);
        Scene.Node added = scene.add();
        scene.idOf(new Rebalance(scene.token(), 0));
        scene.pass(1_000);
        Scene.Node worker = scene.node(1);
        var job = scene.beat(worker).jobs().getFirst();
        var queued = scene.work(worker, job);
        assertThat(queued).anyMatch(item -> item.target().contains(added.id));
        long drain = scene.idOf(new Drain(scene.token(), added.name, 0));
        scene.tick();
        assertDone(drain, 0);

        queued.forEach(item -> scene.change(worker.id, scene.step(job, item)));

        assertThat(scene.status().nodes().get(added.id - 1).replicas()).isZero();
    }

    @Test
    void addedNodesGetSlotsAndStreamsOnlyByARebalance() {
        List<StreamName> streams = scene.createAtHome("s", 1800);
        List<NodeList> slots = scene.view().slots();
        IntStream.range(0, 3).forEach(_ -> scene.add());
        assertThat(scene.view().slots()).isEqualTo(slots);

        long id = scene.idOf(new Rebalance(scene.token(), 0));
        scene.settle();
        assertDone(id, 1800);
        assertThat(scene.status().nodes()).allMatch(node -> Math.abs(node.leads() - 200) < 50);
        assertThat(streams.stream()
                        .filter(stream -> scene.record(stream).epoch() > 1)
                        .count())
                .isBetween(500L, 700L);
    }

    @Test
    void aDryRunForetellsTheCopiesAndChangesNothing() {
        scene.createAtHome("s", 120);
        WaveEstimate estimate = ((Estimate) scene.ask(new DryRun(to("s", 3), null))).page();
        assertThat(((Waves) scene.ask(new ListWaves())).waves()).isEmpty();

        scene.startWave(to("s", 3));
        scene.settle();
        assertThat(estimate.toMove()).isEqualTo(120);
        assertThat(scene.status().nodes())
                .allMatch(node ->
                        estimate.copiesByNode().getOrDefault(node.info().name(), 0L) == node.replicas() - node.leads());
    }

    @Test
    void aRepeatedStartIsOneWaveAndABadOneSaysWhatIsWrong() {
        StartWave start = new StartWave(scene.token(), to("s", 3));
        assertThat(scene.idOf(start)).isEqualTo(scene.idOf(start));
        assertThat(scene.ask(new GetWave(2))).isInstanceOf(NotFound.class);
        assertThat(Stream.of(
                                to("s", 6),
                                to("s", 3).withOnto(List.of("n1", "n2")),
                                to("s", 1).withOnto(List.of("nope")),
                                WaveSpec.of(Selection.ofRange(StreamName.of("b"), StreamName.of("a")), 3))
                        .map(spec -> scene.rejection(new StartWave(scene.token(), spec))))
                .containsExactly(
                        "the factor must be from 1 to 5, not 6",
                        "factor 3 needs that many nodes, but there are only 2 to use",
                        "there is no node named 'nope'",
                        "no name can be in that range");
    }
}
