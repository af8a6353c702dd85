package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.Describe;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.NodeRequest.Boot;
import io.streamlift.protocol.registry.NodeRequest.Change;
import io.streamlift.protocol.registry.NodeRequest.Heartbeat;
import io.streamlift.protocol.registry.RecordChange.Create;
import io.streamlift.protocol.registry.RecordChange.Plan;
import io.streamlift.protocol.registry.RecordChange.Promote;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Pulse;
import io.streamlift.protocol.registry.RegistryReply.Retired;
import io.streamlift.protocol.registry.RegistryReply.Unavailable;
import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class NodeRegistrationTest {
    private static final StreamName STREAM = StreamName.of("s");

    private final Scene scene = new Scene(4);
    private final Scene.Node node = scene.node(1);

    private NodeInfo.State stateOf(int id) {
        return scene.status().nodes().get(id - 1).info().state();
    }

    @Test
    void aHeartbeatThatReusesTheLastNumberAndHasForgottenAnAnswerExposesItsNode() {
        Scene one = new Scene(1);
        Scene.Node node = one.node(1);
        one.pass(1_000);
        long seenAtTheSnapshot = node.registryPosition;
        one.pass(1_000);
        var overtaken = one.heartbeatOf(node, NodeList.EMPTY, false, true);
        one.pass(1_000);
        var last = one.heartbeatOf(node, NodeList.EMPTY, false, true);
        for (var sound : List.of(last, last, overtaken, last)) {
            assertThat(((Pulse) one.ask(sound)).heardBeat()).isEqualTo(last.sequence());
        }

        node.sequence--;
        node.registryPosition = seenAtTheSnapshot;

        assertThat(one.beat(node).heardBeat()).isEqualTo(Pulse.PUT_BACK);
    }

    @Test
    void aDiskBehindItsLastHeartbeatMayNotStart() {
        node.position = 500;
        scene.beat(node);
        node.position = 499;
        assertThat(scene.ask(scene.bootOf(node))).isInstanceOf(Retired.class);
        node.position = 500;
        assertThat(scene.start(node).boot()).isEqualTo(2);
    }

    @Test
    void aDiskBehindWhatAPromotionReliedOnMayNotStart() {
        scene.create(1, "s");
        scene.node(2).position = 900;
        scene.move(STREAM, 1, 2, 3);
        scene.node(2).position = 0;
        assertThat(scene.ask(scene.bootOf(scene.node(2)))).isInstanceOf(Retired.class);
    }

    @Test
    void aDiskFromAnEarlierBootMayNotStartThoughItsJournalIsAsLong() {
        Boot old = scene.bootOf(node);
        scene.start(node);
        scene.kill(1);
        assertThat(scene.ask(old)).isInstanceOf(Retired.class);
    }

    @Test
    void aPromotionIsRefusedIfANodeItReliedOnHasRestartedOrIsMissing() {
        scene.create(1, "s");
        StreamRecord moving =
                scene.change(1, new Plan(STREAM, 1, NodeList.of(1, 2, 3))).getFirst();
        Promote promotion = scene.promotion(STREAM, moving);
        assertThat(scene.change(1, new Promote(STREAM, 2, promotion.reliedOn().subList(0, 2))))
                .containsExactly(moving);
        scene.start(scene.node(3));
        assertThat(scene.change(1, promotion)).containsExactly(moving);
        assertThat(scene.change(1, scene.promotion(STREAM, moving)).getFirst().quorum())
                .isEqualTo(NodeList.of(1, 2, 3));
    }

    @Test
    void aRetriedBootGetsTheSameNumber() {
        Boot boot = scene.bootOf(node);
        assertThat(scene.askUntilSilent(node, boot)).isInstanceOf(Booted.class).isEqualTo(scene.ask(boot));
    }

    @Test
    void aLateBootFromAnEarlierStartNeitherRetiresNorRestartsAHealthyNode() {
        Boot late = scene.bootOf(node);
        node.boot = ((Booted) scene.askUntilSilent(node, scene.bootOf(node))).boot();
        assertThat(scene.ask(late)).isInstanceOf(Unavailable.class);

        node.position = 100;
        scene.beat(node);
        scene.kill(1);
        scene.ask(late);
        scene.beat(node);
        assertThat(stateOf(1)).isEqualTo(NodeInfo.State.UP);
    }

    @Test
    void anEarlierBootIsNotHeardAfterALaterOne() {
        DiskWatermark earlier = node.disk();
        Heartbeat beat = scene.heartbeatOf(node, NodeList.EMPTY, false, true);
        scene.start(node);
        assertThat(scene.rejection(beat)).contains("started again");
        assertThat(scene.rejection(new Change(earlier, List.of(new Create(STREAM)))))
                .contains("started again");
        assertThat(scene.record(STREAM).exists()).isFalse();
    }

    @Test
    void anEmptyDiskTakesOverANameAndItsSlotsOnlyOnceTheOldNodeIsSilent() {
        StreamName stream = scene.createAtHome("s", 1).getFirst();
        Scene.Node old = scene.node(scene.record(stream).quorum().get(0));
        assertThat(scene.ask(scene.bootOf(new Scene.Node(scene.token(), old.name, old.zone))))
                .isInstanceOf(Unavailable.class);

        old.running = false;
        scene.pass(2_000);
        Scene.Node successor = scene.add(old.name, old.zone);
        assertThat(stateOf(old.id)).isEqualTo(NodeInfo.State.RETIRED);
        assertThat(scene.ask(scene.bootOf(old))).isInstanceOf(Retired.class);
        assertThat(scene.view().slotOf(stream).get(0)).isEqualTo(successor.id);
        assertThat(scene.status().lost()).isEqualTo(1);
    }

    @Test
    void anEmptyDiskRetiresANodeUnaskedOnlyWhileItsStreamsHaveAMajorityUp() {
        scene.create(1, "s");
        scene.move(STREAM, 1, 2, 3);
        scene.kill(1);
        scene.kill(2);
        Boot blank = bootOfAnEmptyDisk("n1", false);
        assertThat(scene.rejection(blank)).contains("1 streams have no majority up", "mount it");

        scene.start(scene.node(2));

        assertThat(scene.askUntilAnswered(blank)).isInstanceOf(Booted.class);
        assertThat(stateOf(1)).isEqualTo(NodeInfo.State.RETIRED);
    }

    @Test
    void aNodeThatAnUnprovenPeerNeedsIsRetiredOnlyByForce() {
        scene.create(1, "s");
        scene.move(STREAM, 1, 2, 3);
        NodeList none = NodeList.EMPTY;
        scene.node(2).health =
                new NodeHealth(true, none, 1, NodeList.of(1, 3), none, none, Fitness.FIT, false, false, 0, none);
        scene.kill(1);

        assertThat(scene.rejection(bootOfAnEmptyDisk("n1", false))).contains("no majority up and proven");
        assertThat(scene.rejection(bootOfAnEmptyDisk("n1", true))).contains("1 streams", "yet to vouch for n2");
        assertThat(scene.rejection(new AdminRequest.Retire("n1", false))).contains("1 streams", "yet to vouch for n2");
        assertThat(stateOf(1)).isEqualTo(NodeInfo.State.DOWN);
    }

    @Test
    void aSecondEmptyDiskLosesAReplicatedStreamOnlyOnceItsNodeIsRetired() {
        scene.create(1, "s");
        scene.move(STREAM, 1, 2, 3);
        scene.kill(1);
        scene.kill(2);
        scene.add("n1", "");
        assertThat(scene.rejection(bootOfAnEmptyDisk("n2", true))).contains("node retire n2");
        assertThat(scene.status().lost()).isZero();

        scene.retire(2);

        assertThat(scene.ask(bootOfAnEmptyDisk("n2", false))).isInstanceOf(Booted.class);
    }

    private Boot bootOfAnEmptyDisk(String name, boolean replacesLostDisk) {
        Scene.Node blank = new Scene.Node(scene.token(), name, "");
        blank.replacesLostDisk = replacesLostDisk;
        return scene.bootOf(blank);
    }

    @Test
    void onlyAFarewellAfterComparingSparesTheComparisonAndOnlyOnce() {
        scene.create(1, "s");
        scene.move(STREAM, 1, 2, 3);
        scene.ask(scene.heartbeatOf(node, NodeList.EMPTY, true, false));
        assertThat(scene.start(node).toCompare()).isEqualTo(NodeList.of(2, 3));

        scene.ask(scene.heartbeatOf(node, NodeList.EMPTY, true, true));
        assertThat(stateOf(1)).isEqualTo(NodeInfo.State.DOWN);
        assertThat(scene.start(node).toCompare()).isEqualTo(NodeList.EMPTY);
        assertThat(scene.start(node).toCompare()).isEqualTo(NodeList.of(2, 3));
    }

    @Test
    void theShunnedAreThoseOfTheHighestHeartbeat() {
        scene.create(1, "s");
        scene.move(STREAM, 1, 2, 3);
        Heartbeat earlier = scene.heartbeatOf(node, NodeList.of(2), false, true);
        scene.ask(scene.heartbeatOf(node, NodeList.of(3), false, true));
        scene.ask(earlier);
        Booted booted = scene.start(node);
        assertThat(booted.shunned()).isEqualTo(NodeList.of(3));
        assertThat(booted.toCompare()).isEqualTo(NodeList.of(2));
    }

    @Test
    void anOutageOfTheRegistryMarksNobodyDown() {
        scene.wallMillis += 3_600_000;
        scene.tick();
        assertThat(stateOf(1)).isEqualTo(NodeInfo.State.UP);
        scene.kill(1);
        assertThat(List.of(stateOf(1), stateOf(2))).containsExactly(NodeInfo.State.DOWN, NodeInfo.State.UP);
    }

    @Test
    void anotherClustersDirectoryIsRejectedAndRaisesNoAlarm() {
        Boot foreign = new Boot(
                scene.token(), scene.token(), new UUID(9, 9), "x", "", "x:1", "", 3, 0, false, 1_000_000, false);
        assertThat(scene.rejection(foreign)).contains("belongs to cluster");
        assertThat(scene.registry.failure()).isNull();
    }

    @Test
    void aRegistryBehindWhatANodeHasSeenRefusesEverythingEvenAfterARestart() {
        long seen = scene.beat(node).registryPosition();
        scene.ask(new Heartbeat(
                node.disk(),
                9,
                NodeList.EMPTY,
                false,
                true,
                NodeHealth.FINE,
                0,
                seen,
                0,
                0,
                Traffic.NONE,
                Activity.NONE));
        assertThat(scene.registry.failure()).isNull();

        scene.ask(new Heartbeat(
                node.disk(),
                10,
                NodeList.EMPTY,
                false,
                true,
                NodeHealth.FINE,
                0,
                seen + 2,
                0,
                0,
                Traffic.NONE,
                Activity.NONE));
        scene.registry = new Registry(scene.store);
        assertThat(scene.ask(new Describe(STREAM))).isInstanceOf(Unavailable.class);
        assertThat(scene.ask(new Change(node.disk(), List.of(new Create(STREAM)))))
                .isInstanceOf(Unavailable.class);
    }
}
