package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.Job;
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
    private static final StreamName STREAM = StreamName.of("s");

    private final Scene scene = new Scene(0);

    @BeforeEach
    void cutThePower() {
        scene.versions = VersionRange.ofBuild(ClusterVersion.THIRD);
        IntStream.range(0, 3).forEach(_ -> scene.add());
        scene.create(1, "s");
        scene.move(STREAM, 1, 2, 3);
        scene.pass(2_000);
        scene.nodes.forEach(node -> node.running = false);
        scene.pass(6_000);
        scene.nodes.forEach(node -> node.hasCompared = false);
        scene.node(1).position = 100;
    }

    @Test
    void aPeerThatHeardMoreIsKeptApartFromAStreamThatMayHaveGoneOn() {
        vouchFor(1, 2);

        requireKeptApart();
    }

    @Test
    void soItIsThoughTheOldDiskHasRestartedSinceItsPartnerStopped() {
        vouchFor(1, 2);
        scene.kill(2);
        scene.kill(1);
        scene.start(scene.node(1));

        requireKeptApart();
    }

    @Test
    void orThoughThatPartnerHasRestartedSinceTheOldDiskStopped() {
        vouchFor(1, 2);
        scene.kill(1);
        scene.kill(2);
        scene.start(scene.node(2));

        requireKeptApart();
    }

    @Test
    void orThoughTheOldDiskHasBeenVouchedForAgain() {
        vouchFor(1, 2);
        cutThePowerAndVouchAgain();

        requireKeptApart();
    }

    @Test
    void orThoughRepairHasReplacedIt() {
        vouchFor(1, 2);
        replaceTheThirdMember();

        requireKeptApart();
    }

    @Test
    void onlyForceRetiresTheOldDiskWhileThatKeepsThePeerOut() {
        vouchFor(1, 2);
        replaceTheThirdMember();
        requireKeptApart();
        scene.startTogether(List.of(scene.node(2), scene.node(4)));
        scene.pass(6_000);

        assertThat(scene.askUntilAnswered(new Retire("n1", false, false))).isInstanceOf(Rejected.class);
        retireTheOldDiskByForce();

        assertThat(startHavingHeard(3, 500)).isInstanceOf(Booted.class);
    }

    @Test
    void aTrueVouchAfterThatDoesNotJoinTheTwoHistories() {
        vouchFor(1, 2);
        requireKeptApart();
        retireTheOldDiskByForce();
        scene.startTogether(List.of(scene.node(2), scene.node(3)));
        scene.pass(6_000);
        assertThat(scene.registry.view().needsRecovery(scene.record(STREAM))).isTrue();

        scene.vouch();
        scene.pass(6_000);

        assertThat(scene.registry.view().needsRecovery(scene.record(STREAM))).isTrue();
    }

    @Test
    void itStartsIfNoStreamHadAMajorityWithoutItAndTheOldDiskStops() {
        vouchFor(1);

        assertThat(returnHavingHeard(500)).isInstanceOf(Booted.class);
        assertThat(scene.askUntilSilent(scene.node(1), scene.bootOf(scene.node(1))))
                .isNotInstanceOf(Booted.class);
    }

    @Test
    void soDoesASecondPeerThatKnowsIt() {
        vouchFor(1);

        assertThat(returnHavingHeard(500)).isInstanceOf(Booted.class);
        assertThat(startHavingHeard(2, 500)).isInstanceOf(Booted.class);
    }

    @Test
    void afterTwoTrueVouchesItRejoins() {
        vouchFor(1, 2);
        cutThePowerAndVouchAgain();

        assertThat(returnHavingHeard(100)).isInstanceOf(Booted.class);
    }

    @Test
    void afterATrueVouchAndARepairItIsToldToFreeItsCopy() {
        vouchFor(1, 2);
        replaceTheThirdMember();

        Booted booted = (Booted) returnHavingHeard(100);
        scene.started(scene.node(3), booted);
        scene.startTogether(scene.nodes);
        scene.nodes.forEach(node -> node.hasCompared = true);
        scene.pass(6_000);

        assertThat(scene.jobKinds(3)).contains(Job.Kind.DROP);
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

    private void cutThePowerAndVouchAgain() {
        scene.nodes.forEach(node -> node.running = false);
        scene.pass(6_000);
        scene.node(1).position = 700;
        vouchFor(1, 2);
    }

    private void replaceTheThirdMember() {
        scene.add();
        assertThat(scene.move(STREAM, 1, 2, 4).lists(3)).isFalse();
    }

    private void retireTheOldDiskByForce() {
        assertThat(scene.askUntilAnswered(new Retire("n1", true, false))).isInstanceOf(RegistryReply.Done.class);
    }

    private void requireKeptApart() {
        assertThat(returnHavingHeard(500))
                .isInstanceOfSatisfying(
                        Rejected.class,
                        refusal -> assertThat(refusal.reason()).contains("the vouch for node 'n1' was false"));
        assertThat(scene.ask(scene.bootOf(scene.node(1)))).isNotInstanceOf(Booted.class);
    }

    private RegistryReply returnHavingHeard(long position) {
        scene.versions = ClusterVersion.SERVED;
        scene.nodes.forEach(node -> node.running = false);
        scene.pass(6_000);
        assertThat(scene.registry.clusterVersion()).isEqualTo(ClusterVersion.CURRENT);
        return startHavingHeard(3, position);
    }

    private RegistryReply startHavingHeard(int node, long position) {
        return scene.askUntilAnswered(
                scene.bootOf(scene.node(node)).by(scene.token(), List.of(new DiskWatermark(1, 1, position))));
    }
}
