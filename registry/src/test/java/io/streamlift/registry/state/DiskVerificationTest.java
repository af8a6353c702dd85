package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest.Boot;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Rejected;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node n1 has a stream at factor 1, and every node has just lost its power. */
class DiskVerificationTest {
    @Test
    void aVouchDoesNotCoverAProcessThatHasStoppedAsking() {
        Scene scene = afterAPowerCut(3, 0);
        Boot boot = scene.bootOf(scene.node(1));
        assertThat(scene.ask(boot)).isInstanceOf(RegistryReply.Unavailable.class);
        scene.pass(8_000);

        scene.vouch();

        assertThat(((Booted) scene.askUntilAnswered(boot)).disk()).isEqualTo(DiskStanding.AWAITS_WITNESSES);
    }

    @Test
    void norABootThatNeverBegan() {
        Scene scene = afterAPowerCut(3, 6_000);
        Boot boot = scene.bootOf(scene.node(1));
        assertThat(scene.askUntilAnswered(boot)).isInstanceOf(Booted.class);
        scene.pass(8_000);

        scene.vouch();

        assertThat(((Booted) scene.ask(boot)).disk()).isEqualTo(DiskStanding.AWAITS_WITNESSES);
    }

    @Test
    void aProcessThatTakesOverAnAttemptTakesOverNoVouch() {
        Scene scene = afterAPowerCut(3, 0);
        Boot boot = scene.bootOf(scene.node(1));
        assertThat(scene.ask(boot)).isInstanceOf(RegistryReply.Unavailable.class);
        scene.vouch();

        Boot second = boot.by(scene.token());
        assertThat(((Booted) scene.askUntilAnswered(second)).disk()).isEqualTo(DiskStanding.AWAITS_WITNESSES);
        scene.vouch();
        assertThat(scene.ask(boot.by(scene.token()))).isInstanceOf(Booted.class);
        scene.node(1).boot++;

        assertThat(scene.beat(scene.node(1)).disk()).isEqualTo(DiskStanding.AWAITS_WITNESSES);
    }

    @Test
    void aWavePutsNoNewStreamOnANodeThatWaitsForItsWitnesses() {
        Scene scene = afterAPowerCut(4, 6_000);
        scene.startTogether(List.of(scene.node(1), scene.node(2), scene.node(4)));
        scene.pass(2_000);
        assertThat(scene.beat(scene.node(1)).disk()).isEqualTo(DiskStanding.AWAITS_WITNESSES);
        scene.create(2, "new/1");
        scene.ask(new AdminRequest.StartWave(
                scene.token(), WaveSpec.of(Selection.ofPrefix("new/"), 1).withOnto(List.of("n1"))));

        scene.create(2, "new/2");

        assertThat(scene.record(StreamName.of("new/2")).quorum()).isEqualTo(NodeList.of(2));
    }

    @Test
    void witnessesThatHaveRestartedCountOnlyBesideTheWholePanel() {
        Scene scene = afterAPowerCut(4, 6_000);
        scene.startTogether(List.of(scene.node(1), scene.node(2), scene.node(4)));
        scene.pass(2_000);
        assertThat(scene.beat(scene.node(1)).disk()).isEqualTo(DiskStanding.AWAITS_WITNESSES);
        assertThat(scene.askUntilAnswered(new Retire("n3", false))).isInstanceOf(Rejected.class);

        scene.start(scene.node(3));

        assertThat(scene.beat(scene.node(1)).disk()).isEqualTo(DiskStanding.ADMITTED);
    }

    @Test
    void aWitnessWhoseOwnDiskProvesOldCountsForNothing() {
        Scene scene = new Scene(3);
        scene.create(1, "s");
        scene.create(2, "t");
        cutPower(scene, 6_000);
        scene.node(3).witnessed = List.of(new DiskWatermark(2, 1, 10));

        scene.start(scene.node(1));
        scene.start(scene.node(2));
        scene.start(scene.node(3));

        assertThat(heartbeat(scene, 2)).isInstanceOf(RegistryReply.Retired.class);
        assertThat(scene.beat(scene.node(1)).disk()).isEqualTo(DiskStanding.AWAITS_WITNESSES);
    }

    @Test
    void aWitnessThatHasRunOnCountsThoughItsOwnDiskAwaitsADeadNode() {
        Scene scene = new Scene(3);
        scene.create(1, "s");
        scene.create(2, "t");
        scene.pass(2_000);
        scene.node(2).running = false;
        scene.kill(3);
        assertThat(scene.start(scene.node(2)).disk()).isEqualTo(DiskStanding.AWAITS_WITNESSES);
        scene.pass(20_000);

        scene.kill(1);
        scene.start(scene.node(1));

        assertThat(scene.beat(scene.node(1)).disk()).isEqualTo(DiskStanding.ADMITTED);
        assertThat(scene.beat(scene.node(2)).disk()).isEqualTo(DiskStanding.AWAITS_WITNESSES);
    }

    @Test
    void aWitnessThatReturnsExposesAFalseVouchAcrossRestarts() {
        Scene scene = vouchedWithoutTheWitness(10);
        scene.start(scene.node(1));
        scene.registry = new Registry(scene.store);

        scene.start(scene.node(2));

        assertThat(heartbeat(scene, 1)).isInstanceOf(RegistryReply.Retired.class);
        assertThat(scene.ask(scene.bootOf(scene.node(1)))).isInstanceOf(RegistryReply.Retired.class);
    }

    @Test
    void afterATrueVouchItWitnessesAgain() {
        Scene scene = vouchedWithoutTheWitness(0);

        scene.start(scene.node(2));
        scene.pass(2_000);

        assertThat(scene.node(1).panel.members()).isEqualTo(NodeList.of(2));
        assertThat(scene.node(2).inquiries).isEmpty();
    }

    @Test
    void aRefusedStartDoesNotCountAsTheLossOfAWitnessFile() {
        Scene scene = afterAPowerCut(3, 6_000);
        Scene.Node damaged = scene.node(2);
        assertThat(scene.ask(new Boot(
                        damaged.token,
                        scene.token(),
                        Scene.CLUSTER,
                        "n2",
                        damaged.zone,
                        "n2:1",
                        "",
                        1,
                        0,
                        true,
                        0,
                        false)))
                .isInstanceOf(RegistryReply.Retired.class);

        scene.startTogether(scene.nodes);

        assertThat(scene.beat(scene.node(1)).disk()).isEqualTo(DiskStanding.ADMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryIsToldWhatAWitnessHeldAgainstTheDiskThatLastRan(boolean vouched) {
        Scene scene = afterAPowerCut(2, 6_000);
        scene.node(2).witnessed = List.of(new DiskWatermark(1, 1, 500));
        scene.start(scene.node(1));
        if (vouched) {
            scene.vouch();
            scene.beat(scene.node(1));
        }
        scene.node(1).running = false;
        scene.start(scene.node(2));
        scene.pass(8_000);
        scene.askUntilAnswered(new Retire("n1", true));

        assertThat(scene.askUntilAnswered(new AdminRequest.GetWitnessedPosition(1)))
                .isEqualTo(new RegistryReply.WitnessedPosition(500));
    }

    private static Scene vouchedWithoutTheWitness(long witnessedPosition) {
        Scene scene = afterAPowerCut(2, 6_000);
        scene.node(2).witnessed = List.of(new DiskWatermark(1, 1, witnessedPosition));
        scene.start(scene.node(1));
        scene.vouch();
        scene.node(1).position = 20;
        assertThat(scene.beat(scene.node(1)).disk()).isEqualTo(DiskStanding.VOUCHED);
        return scene;
    }

    private static RegistryReply heartbeat(Scene scene, int node) {
        return scene.ask(scene.heartbeatOf(scene.node(node), NodeList.EMPTY, false, true));
    }

    private static Scene afterAPowerCut(int nodes, long millis) {
        Scene scene = new Scene(nodes);
        scene.create(1, "s");
        cutPower(scene, millis);
        return scene;
    }

    private static void cutPower(Scene scene, long millis) {
        scene.pass(2_000);
        scene.nodes.forEach(node -> node.running = false);
        scene.pass(millis);
    }
}
