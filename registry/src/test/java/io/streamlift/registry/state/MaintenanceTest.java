package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.AdminRequest.ListMaintenance;
import io.streamlift.protocol.registry.AdminRequest.SetDefaultFactor;
import io.streamlift.protocol.registry.AdminRequest.SetMaintenance;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Maintenance puts off the repair of a node's streams, and only for as long as that is what the operator asked. */
class MaintenanceTest {
    private final Scene scene = new Scene(9);

    @Test
    void repairBeginsOnlyWhenTheTimeIsUpThoughTheRegistryRestarts() {
        List<StreamName> streams = createAtFactor(3);
        scene.ask(new SetMaintenance("n1", 200_000));
        assertThat(scene.jobKinds(1)).containsExactly(Job.Kind.HAND_OVER);
        scene.kill(1);
        scene.registry = new Registry(scene.store);

        scene.pass(180_000);
        assertThat(scene.running()).allMatch(node -> scene.jobKinds(node.id).isEmpty());
        assertThat(secondsLeft(1)).isBetween(10L, 20L);

        scene.pass(20_000);
        assertThat(secondsLeft(1)).isZero();
        scene.settle();
        assertThat(scene.quorums(streams)).noneMatch(quorum -> quorum.contains(1));
    }

    @Test
    void endingItEarlyOrRetiringTheNodeLetsRepairBegin() {
        List<StreamName> streams = createAtFactor(3);
        for (int id : List.of(1, 2)) {
            scene.ask(new SetMaintenance("n" + id, 3_600_000));
            scene.kill(id);
            scene.pass(70_000);
            if (id == 1) {
                scene.ask(new SetMaintenance("n1", 0));
            } else {
                scene.retire(2);
            }
            scene.settle();
            assertThat(secondsLeft(id)).isZero();
            assertThat(scene.quorums(streams)).noneMatch(quorum -> quorum.contains(id));
        }
    }

    @Test
    void aStreamThatLosesAnotherMemberIsRepairedAllTheSame() {
        List<StreamName> streams = createAtFactor(5);
        List<StreamName> onBoth = streams.stream()
                .filter(stream ->
                        scene.record(stream).lists(1) && scene.record(stream).lists(2))
                .toList();
        scene.ask(new SetMaintenance("n1", 3_600_000));
        scene.kill(1);
        scene.kill(2);
        scene.pass(70_000);
        scene.settle();

        assertThat(scene.quorums(onBoth)).isNotEmpty().noneMatch(quorum -> quorum.contains(2));
        assertThat(scene.quorums(streams)).anyMatch(quorum -> quorum.contains(1));
    }

    @Test
    void aWaveChoosesOtherNodesOfItsZone() {
        List<StreamName> streams = createAtFactor(1);
        scene.ask(new SetMaintenance("n1", 3_600_000));
        long wave = scene.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        scene.tick();

        assertThat(scene.work(scene.node(2), new Job(wave, Job.Kind.WAVE, 0, true)))
                .hasSizeGreaterThan(streams.size() / 20)
                .noneMatch(item -> item.target().contains(1));
    }

    @Test
    void itIsRefusedForOverADayForNoNodeAndBeforeTheFourthVersion() {
        assertThat(scene.rejection(new SetMaintenance("n1", SetMaintenance.MAX_MILLIS + 1)))
                .contains("a day");
        assertThat(scene.rejection(new SetMaintenance("n1", -1))).contains("a day");
        assertThat(scene.rejection(new SetMaintenance("nobody", 1))).contains("nobody");

        Scene older = new Scene(0);
        older.versions = VersionRange.ofBuild(ClusterVersion.THIRD);
        older.add();
        assertThat(older.rejection(new SetMaintenance("n1", 1))).contains("cluster finalize");
    }

    private List<StreamName> createAtFactor(int factor) {
        scene.ask(new SetDefaultFactor(factor));
        return scene.createAtHome("s", 300);
    }

    private long secondsLeft(int node) {
        return ((RegistryReply.Maintenance) scene.ask(new ListMaintenance())).secondsLeft(node);
    }
}
