package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.Rebalance;
import io.streamlift.protocol.registry.AdminRequest.SetDefaultFactor;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies go to different zones, and stay there. Here n1 and n4 share a zone, and n2 and n3 have one each. */
class ZonesTest {
    private static final StreamName STREAM = StreamName.of("s");

    private final Scene scene = new Scene(4);

    @Test
    void aStreamMadeWhileAZoneWasDownIsShownHoldsUpAWaveAndIsMended() {
        scene.ask(new SetDefaultFactor(3));
        scene.kill(3);
        assertThat(scene.create(1, "s").quorum().stream()).containsExactlyInAnyOrder(1, 2, 4);
        scene.start(scene.node(3));
        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        scene.pass(1_000);
        assertThat(scene.status().degraded()).isEqualTo(1);
        assertThat(scene.wave(wave).state()).isEqualTo(WaveStatus.State.RUNNING);

        scene.settle();

        assertThat(scene.record(STREAM).quorum()).isEqualTo(NodeList.of(1, 2, 3));
        assertThat(scene.status().degraded()).isZero();
        assertThat(scene.wave(wave).state()).isEqualTo(WaveStatus.State.DONE);
    }

    @Test
    void theStreamsThatHoldUpAWaveForTheirZonesAreListed() {
        scene.ask(new SetDefaultFactor(3));
        scene.create(1, "sound");
        scene.kill(3);
        scene.create(1, "s");
        scene.start(scene.node(3));
        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        scene.pass(1_000);

        assertThat(scene.wave(wave).obstacle()).startsWith("1 streams have a retired node or span too few zones");
        var listed = (RegistryReply.Streams) scene.ask(new AdminRequest.ListPending(wave, null, 10));
        assertThat(listed.streams()).extracting(entry -> entry.stream()).containsExactly(STREAM);
    }

    @Test
    void aNodeIsNotSafeToWipeWhileRepairMayBringItStreamsWithTwoCopies() {
        scene.create(1, "s");
        scene.move(STREAM, 1, 4);
        scene.ask(new SetDefaultFactor(3));
        scene.kill(1);

        var probe = (RegistryReply.Probe) scene.ask(new AdminRequest.ProbePeers("n2"));
        var safety = (RegistryReply.RestartSafety) scene.ask(new AdminRequest.CheckRestart("n2", probe.number()));

        assertThat(safety.isSafe(false)).isFalse();
        assertThat(safety.isSafe(true)).isTrue();
    }

    @Test
    void aShrinkKeepsTheZones() {
        scene.create(1, "s");
        scene.move(STREAM, 1, 4, 2, 3);
        int epoch = scene.record(STREAM).epoch();
        scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));

        scene.settle();

        assertThat(scene.record(STREAM).quorum()).isEqualTo(NodeList.of(1, 2, 3));
        assertThat(scene.record(STREAM).epoch()).as("after one move").isEqualTo(epoch + 2);
    }

    @Test
    void aPausedRebalanceDoesNotKeepRepairFromSpreadingAStream() {
        scene.ask(new SetDefaultFactor(3));
        scene.createAtHome("old/", 20);
        scene.add();
        scene.ask(new AdminRequest.PauseWave(scene.idOf(new Rebalance(scene.token(), 0))));
        scene.kill(3);
        assertThat(scene.create(1, "s").quorum().stream()).doesNotContain(3);
        scene.start(scene.node(3));

        scene.settle();

        assertThat(scene.record(STREAM).quorum().stream()).contains(3);
        assertThat(scene.status().degraded()).isZero();
    }

    @Test
    void aRebalanceIsRefusedWhileAZoneIsDown() {
        scene.kill(3);
        assertThat(scene.rejection(new Rebalance(scene.token(), 0))).contains("zone 'z2' is down");
    }

    @Test
    void aWaveOntoChosenNodesExcusesOnlyItsOwnStreams() {
        scene.ask(new SetDefaultFactor(3));
        scene.kill(3);
        scene.create(1, "s");
        scene.create(1, "there already");
        scene.startWave(WaveSpec.of(Selection.ofPrefix("t"), 3).withOnto(List.of("n1", "n2", "n4")));
        scene.pass(1_000);
        scene.create(1, "too late");
        scene.registry = new Registry(scene.store);
        scene.start(scene.node(3));
        assertThat(scene.status().degraded()).isEqualTo(2);

        scene.settle();

        assertThat(scene.record(STREAM).quorum().stream()).contains(3);
        assertThat(scene.record(StreamName.of("too late")).quorum().stream()).contains(3);
        assertThat(scene.record(StreamName.of("there already")).epoch()).isEqualTo(1);
        assertThat(scene.status().degraded()).isZero();
    }

    @Test
    void aStreamIsJudgedAmongTheNodesOfTheLatestWaveThatHasIt() {
        scene.create(1, "s");
        scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(List.of("n1", "n2", "n4")));
        scene.settle();
        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(List.of("n1", "n2", "n3", "n4")));
        scene.pass(1_000);
        assertThat(scene.status().degraded()).isEqualTo(1);
        assertThat(scene.wave(wave).state()).isEqualTo(WaveStatus.State.RUNNING);

        scene.settle();

        assertThat(scene.record(STREAM).quorum().stream()).contains(3);
        assertThat(scene.wave(wave).state()).isEqualTo(WaveStatus.State.DONE);
    }

    @Test
    void repairLeavesAStreamOnItsChosenNodesUntilALaterWaveHasMovedIt() {
        scene.create(1, "s");
        scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(List.of("n1", "n2", "n4")));
        scene.settle();
        int epoch = scene.record(STREAM).epoch();

        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 2).withOnto(List.of("n3", "n4")));
        scene.pass(1_000);
        assertThat(scene.status().degraded()).isZero();
        assertThat(scene.jobKinds(1)).containsExactly(Job.Kind.WAVE);
        scene.settle();

        assertThat(scene.wave(wave).state()).isEqualTo(WaveStatus.State.DONE);
        assertThat(scene.record(STREAM).epoch()).as("after one move").isEqualTo(epoch + 2);
    }

    @Test
    void soItDoesIfTheLaterWaveChoosesThoseNodesAndMore() {
        scene.create(1, "s");
        scene.startWave(WaveSpec.of(Selection.EVERYTHING, 2).withOnto(List.of("n1", "n4")));
        scene.settle();

        scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(List.of("n1", "n2", "n4")));
        scene.pass(1_000);

        assertThat(scene.status().degraded()).isZero();
        assertThat(scene.jobKinds(1)).containsExactly(Job.Kind.WAVE);
    }

    @Test
    void streamsStayOnTheNodesThatAnOperatorChose() {
        scene.create(1, "s");
        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(List.of("n1", "n2", "n4")));
        scene.startWave(WaveSpec.of(Selection.ofPrefix("t"), 3).withOnto(List.of("n1", "n2", "n3", "n4")));

        scene.settle();

        assertThat(scene.wave(wave).state()).isEqualTo(WaveStatus.State.DONE);
        assertThat(scene.record(STREAM).quorum().stream()).containsExactlyInAnyOrder(1, 2, 4);
        assertThat(scene.status().degraded()).isZero();
    }
}
