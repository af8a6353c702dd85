package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest.CheckReturnedDisk;
import io.streamlift.protocol.registry.AdminRequest.GetLastWord;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import org.junit.jupiter.api.Test;

/** Which directories of a retired id its machine may recover from with no command. The true one ends at position 10 of boot 1. */
class ReturnedDiskCheckTest {
    private static final CheckReturnedDisk TRUE_DISK = new CheckReturnedDisk(new DiskWatermark(1, 1, 10));

    private final Scene scene = new Scene(3);

    ReturnedDiskCheckTest() {
        scene.create(1, "s");
        scene.node(1).position = 10;
        scene.pass(1_000);
    }

    @Test
    void onlyOneThatReachesTheFarewell() {
        sayFarewell(true);
        startWithoutTheVolumeAndThenWithIt();

        assertThat(scene.ask(TRUE_DISK)).isInstanceOf(RegistryReply.Done.class);
        assertThat(scene.rejection(new CheckReturnedDisk(new DiskWatermark(1, 1, 9))))
                .contains("old copy");
        assertThat(scene.rejection(new CheckReturnedDisk(new DiskWatermark(1, 0, 10))))
                .contains("old copy");
    }

    @Test
    void afterACrashItsWitnessesSpeakForItsStreamsAtFactorOne() {
        startWithoutTheVolumeAndThenWithIt();
        scene.pass(1_000);

        assertThat(scene.ask(TRUE_DISK)).isInstanceOf(RegistryReply.Done.class);
        assertThat(lastWord().coversReplicated()).isFalse();
        assertThat(lastWord().witnesses().stream()).containsExactlyInAnyOrder(2, 3);
    }

    @Test
    void nothingIsShownWhileThoseWitnessesAreDown() {
        startWithoutTheVolumeAndThenWithIt();
        scene.kill(2);
        scene.kill(3);

        assertThat(scene.ask(TRUE_DISK)).isInstanceOf(RegistryReply.Unavailable.class);
        assertThat(lastWord().end().position()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aPeerThatHadCrashedTooIsNotProvenByTheRetirement() {
        scene.node(1).running = false;
        scene.node(2).running = false;
        scene.pass(10_000);
        scene.retire(1);
        scene.start(scene.node(2));
        scene.pass(5_000);

        assertThat(lastWord().unprovenPeers()).isEqualTo(NodeList.of(2));
    }

    @Test
    void norIsOneThatRebootedBeforeItHeardOfTheRetirementAndWasThenRetiredToo() {
        scene.move(StreamName.of("s"), 1, 2);
        scene.pass(5_000);
        assertThat(scene.askUntilAnswered(new Retire("n1", true, false))).isInstanceOf(RegistryReply.Done.class);
        scene.node(1).running = false;
        scene.start(scene.node(2));
        scene.ask(scene.heartbeatOf(scene.node(2), NodeList.EMPTY, true, true));
        scene.retire(2);
        scene.pass(5_000);

        assertThat(lastWord().unprovenPeers()).isEqualTo(NodeList.of(2));
    }

    @Test
    void theFarewellOfANodeThatStoppedUnprovenSaysNothingOfItsReplicatedStreams() {
        sayFarewell(false);
        startWithoutTheVolumeAndThenWithIt();

        assertThat(lastWord().coversReplicated()).isFalse();
    }

    @Test
    void noneOfANodeThatTheOperatorRetired() {
        sayFarewell(true);
        scene.retire(1);
        startWithoutTheVolumeAndThenWithIt();

        assertThat(scene.rejection(TRUE_DISK)).contains("stood in");
    }

    private RegistryReply.LastWord lastWord() {
        return (RegistryReply.LastWord) scene.ask(new GetLastWord(1));
    }

    private void sayFarewell(boolean compared) {
        scene.ask(scene.heartbeatOf(scene.node(1), NodeList.EMPTY, true, compared));
    }

    private void startWithoutTheVolumeAndThenWithIt() {
        scene.kill(1);
        scene.kill(scene.add("n1", "z0").id);
        scene.add("n1", "z0");
    }
}
