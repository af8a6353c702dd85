package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Booted;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Retired;
import io.streamlift.protocol.registry.RegistryReply.Unavailable;
import io.streamlift.protocol.registry.WitnessSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A boot of n1, which has a stream at factor 1, must hear its witnesses, and they must have stopped witnessing. */
class WitnessAssignmentTest {
    private Scene scene;
    private Scene.Node owner;

    WitnessAssignmentTest() {
        scene = withAStream(3);
        owner = scene.node(1);
    }

    @Test
    void aBootWaitsUntilTheMembersHaveObeyedTheClosing() {
        var closing = new WitnessSet.Closing(1, owner.panel.version());
        scene.kill(1);

        assertThat(boot()).isInstanceOf(Unavailable.class);
        assertThat(scene.beat(scene.node(2)).inquiries()).containsExactly(closing);
        assertThat(scene.beat(scene.node(3)).inquiries()).containsExactly(closing);
        scene.beat(scene.node(2));
        assertThat(boot()).isInstanceOf(Unavailable.class);
        scene.beat(scene.node(3));

        assertThat(((Booted) boot()).panel().version()).isGreaterThan(closing.version());
    }

    @Test
    void aMemberThatRestartsIsToldOfTheClosingAgain() {
        var closing = new WitnessSet.Closing(1, owner.panel.version());
        scene.kill(1);
        scene.start(owner);

        assertThat(scene.start(scene.node(2)).closings()).contains(closing);
    }

    @Test
    void aTestimonyFromBeforeTheOwnerWokeDoesNotCount() {
        scene.kill(1);
        boot();
        scene.beat(scene.node(2));
        scene.beat(scene.node(3));
        scene.beat(scene.node(2));
        var late = scene.heartbeatOf(scene.node(3), NodeList.EMPTY, false, true);
        scene.node(3).running = false;

        long closed = owner.panel.version();
        assertThat(scene.beat(owner).panel().version()).isGreaterThan(closed);
        scene.pass(2_500);
        boot();
        scene.ask(late);
        scene.pass(1_000);

        assertThat(boot()).isInstanceOf(Unavailable.class);
    }

    @Test
    void oneMemberExposesAnOldDisk() {
        scene.node(3).witnessed = List.of(new DiskWatermark(1, owner.boot, owner.position + 1));
        scene.kill(1);

        assertThat(scene.askUntilSilent(owner, scene.bootOf(owner))).isInstanceOf(Retired.class);
    }

    @Test
    void aMemberThatStoppedWithTheOwnerIsRetiredOnlyByForce() {
        owner.running = false;
        scene.node(3).running = false;
        scene.pass(2_500);
        assertThat(scene.ask(new Retire("n3", false))).isInstanceOf(Unavailable.class);

        scene.pass(3_000);

        assertThat(scene.rejection(new Retire("n3", false))).contains("1 streams", "their witness 'n3'");
    }

    @Test
    void theRefusalNamesTheVouchAndForceSaysThatSuchStreamsWaitForIt() {
        owner.running = false;
        scene.kill(3);

        assertThat(scene.rejection(new Retire("n3", false)))
                .contains("first run `streamlift cluster vouch`")
                .doesNotContain("recovered");
        assertThat(((Done) scene.ask(new Retire("n3", true))).message())
                .endsWith("1 streams at factor 1 have lost its testimony, and wait for `streamlift cluster vouch`");
    }

    @Test
    void oneThatTheOwnerHasOutlivedNeedsNone() {
        scene.kill(3);

        assertThat(scene.askUntilAnswered(new Retire("n3", false))).isInstanceOf(Done.class);
    }

    @Test
    void theFirstOfThreeIsKeptUntilTheOwnerIsBackSinceAnotherMayRestart() {
        scene = withAStream(4);
        scene.node(1).running = false;
        scene.node(4).running = false;
        scene.pass(2_500);
        assertThat(scene.ask(new Retire("n4", false))).isInstanceOf(Unavailable.class);
        scene.pass(3_000);
        assertThat(scene.rejection(new Retire("n4", false))).contains("'n4' is a witness of n1");

        scene.start(scene.node(1));

        assertThat(scene.askUntilAnswered(new Retire("n4", false))).isInstanceOf(Done.class);
    }

    @Test
    void forceGivesUpTheFirstOfThreeWithNothingAtStake() {
        scene = withAStream(4);
        scene.nodes.forEach(node -> node.running = node.id == 2);
        scene.pass(5_500);

        assertThat(((Done) scene.ask(new Retire("n3", true))).message()).endsWith("its files are untouched");
        assertThat(scene.rejection(new Retire("n4", false))).contains("their witness 'n4'");
    }

    @Test
    void aDiskThatIsDeclaredLostIsReplacedThoughItWasAWitness() {
        owner.running = false;
        scene.kill(3);
        Scene.Node replacement = new Scene.Node(scene.token(), "n3", "");
        replacement.replacesLostDisk = false;
        assertThat(scene.rejection(scene.bootOf(replacement))).contains("their witness 'n3'");

        replacement.replacesLostDisk = true;

        assertThat(scene.ask(scene.bootOf(replacement))).isInstanceOf(Booted.class);
    }

    @Test
    void aCopyThatRanUnverifiedDoesNotPassForTheLongerOneThatWasVerified() {
        scene.node(3).witnessed = List.of(new DiskWatermark(1, 1, 10));
        owner.running = false;
        scene.kill(3);
        assertThat(bootUnheard(1, 0)).isInstanceOf(Booted.class);
        scene.node(3).running = true;
        scene.pass(1_500);
        assertThat(((Booted) bootUnheard(1, 10)).disk()).isEqualTo(DiskStanding.ADMITTED);

        assertThat(bootUnheard(2, 20)).isInstanceOf(Retired.class);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "3, true"})
    void noNodeWitnessesMoreThanFiveOthersWhateverTheOrderOfJoining(int zones, boolean zoneByZone) {
        scene = new Scene(0);
        for (int i = 0; i < 140; i++) {
            scene.add("n" + i, "z" + (zoneByZone ? i * zones / 140 : i % zones));
        }
        scene.pass(2_000);

        assertThat(scene.nodes).allSatisfy(node -> {
            assertThat(node.panel.members().size()).isEqualTo(3);
            assertThat(node.panel.members().stream()
                            .mapToObj(id -> scene.node(id).zone)
                            .distinct())
                    .hasSize(zones);
            assertThat(scene.nodes)
                    .filteredOn(other -> other.panel.members().contains(node.id))
                    .hasSizeBetween(1, 5);
        });
    }

    /** The upgrade of a directory that had no file makes one, with an entry for no node. */
    @ParameterizedTest
    @CsvSource({"1, true, ADMITTED", "1, false, AWAITS_WITNESSES", "2, false, AWAITS_WITNESSES"})
    void aWitnessWithoutAFileHasLostItWhicheverReleaseItLastRan(int version, boolean hasFile, DiskStanding expected) {
        scene = new Scene(0);
        scene.versions = new VersionRange(version, version);
        owner = scene.add();
        Scene.Node witness = scene.add();
        scene.create(1, "s");
        scene.pass(2_000);
        owner.running = false;
        scene.versions = ClusterVersion.SERVED;

        witness.witnessed = hasFile ? witness.witnessed : List.of();
        scene.start(witness);

        assertThat(scene.start(owner).disk()).isEqualTo(expected);
    }

    /** Starts the owner on that disk, and ends it before its first heartbeat. */
    private RegistryReply bootUnheard(int lastBoot, long position) {
        owner.boot = lastBoot;
        owner.position = position;
        return scene.askUntilAnswered(scene.bootOf(owner));
    }

    private RegistryReply boot() {
        return scene.ask(scene.bootOf(owner));
    }

    private static Scene withAStream(int nodes) {
        Scene created = new Scene(nodes);
        created.create(1, "s");
        created.pass(2_000);
        return created;
    }
}
