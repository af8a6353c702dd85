package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Rejected;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Release 0.3.0 took a vouch for n1's disk, whose journal ended at 100. The stream's third member returns only after the upgrade. */
class ThirdVersionVouchTest {
    private final Scene scene = new Scene(0);

    @BeforeEach
    void cutThePower() {
        scene.versions = VersionRange.ofBuild(ClusterVersion.THIRD);
        IntStream.range(0, 3).forEach(_ -> scene.add());
        scene.create(1, "s");
        scene.move(StreamName.of("s"), 1, 2, 3);
        scene.pass(2_000);
        scene.nodes.forEach(node -> node.running = false);
        scene.pass(6_000);
        scene.nodes.forEach(node -> node.hasCompared = false);
        scene.node(1).position = 100;
    }

    @Test
    void aPeerThatHeardMoreIsKeptApartFromAStreamThatMayHaveGoneOn() {
        vouchFor(1, 2);

        assertThat(returnHavingHeard(500))
                .isInstanceOfSatisfying(
                        Rejected.class,
                        refusal -> assertThat(refusal.reason()).contains("the vouch for node 'n1' was false"));
        assertThat(scene.ask(scene.bootOf(scene.node(1)))).isNotInstanceOf(Booted.class);
    }

    @Test
    void itStartsIfNoStreamHadAMajorityWithoutItAndTheOldDiskStops() {
        vouchFor(1);

        assertThat(returnHavingHeard(500)).isInstanceOf(Booted.class);
        assertThat(scene.askUntilSilent(scene.node(1), scene.bootOf(scene.node(1))))
                .isNotInstanceOf(Booted.class);
    }

    @Test
    void afterATrueVouchBothStart() {
        vouchFor(1, 2);

        assertThat(returnHavingHeard(100)).isInstanceOf(Booted.class);
        assertThat(scene.askUntilSilent(scene.node(1), scene.bootOf(scene.node(1))))
                .isInstanceOf(Booted.class);
    }

    private void vouchFor(int... nodes) {
        scene.startTogether(IntStream.of(nodes).mapToObj(scene::node).toList());
        scene.vouch();
        scene.pass(2_000);
    }

    private RegistryReply returnHavingHeard(long position) {
        scene.versions = ClusterVersion.SERVED;
        scene.nodes.forEach(node -> node.running = false);
        scene.pass(6_000);
        assertThat(scene.registry.clusterVersion()).isEqualTo(ClusterVersion.CURRENT);
        return scene.askUntilAnswered(
                scene.bootOf(scene.node(3)).by(scene.token(), List.of(new DiskWatermark(1, 1, position))));
    }
}
