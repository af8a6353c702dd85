package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a token that may operate only on a prefix leaves in the registry stands in nobody else's way. */
class TenantsTest {
    private static final long TOKEN = 7;
    private static final String IMPOSSIBLE = "a/x\r";

    private final Scene scene = new Scene(4);

    @Test
    void aPrefixThatNoNameHasIsRefusedAtTheDoorAndInTheLog() {
        for (AdminRequest request : List.of(
                new AdminRequest.StartWave(scene.token(), wave(IMPOSSIBLE, 3)),
                new AdminRequest.SetFactorDefault(new FactorDefault(IMPOSSIBLE, 3, TOKEN)),
                new AdminRequest.MarkRestored(IMPOSSIBLE),
                new AdminRequest.MarkSalvage(IMPOSSIBLE, true))) {
            assertThat(RequestLimits.problemWith(request)).contains("control characters");
            assertThat(scene.rejection(request)).contains("control characters");
        }
    }

    @Test
    void oneThatTheLastReleaseStoredCanBeRemoved() {
        Scene old = new Scene(0);
        old.versions = VersionRange.ofBuild(ClusterVersion.FOURTH);
        old.add();
        old.startWave(wave(IMPOSSIBLE, 1));
        old.settle();
        assertThat(defaultsOf(old)).hasSize(1);
        old.versions = ClusterVersion.SERVED;
        old.start(old.node(1));
        old.ask(new AdminRequest.FinalizeVersion(ClusterVersion.FIFTH));

        old.ask(new AdminRequest.SetFactorDefault(new FactorDefault(IMPOSSIBLE, FactorDefault.INHERIT, 0)));

        assertThat(defaultsOf(old)).isEmpty();
    }

    @Test
    void itsMarksOfRestoresLeaveRoomForThoseOfOthers() {
        createTokenFor("a/");
        for (int i = 0; i < 1_000; i++) {
            scene.ask(new AdminRequest.MarkRestored("a/" + i + "/"));
            scene.ask(new AdminRequest.MarkSalvage("a/" + i + "/", true));
        }

        assertThat(scene.ask(new AdminRequest.MarkRestored("b/"))).isInstanceOf(RegistryReply.Done.class);
        assertThat(scene.ask(new AdminRequest.MarkSalvage("b/", true))).isInstanceOf(RegistryReply.Done.class);

        assertThat(((RegistryReply.Lineage) scene.ask(new AdminRequest.GetLineage())).restoredPrefixes())
                .containsExactly("a/", "b/");
    }

    @Test
    void itsBackupsPushOutNoneOfOthers() {
        createTokenFor("a/");
        scene.ask(new AdminRequest.ReportBackup(new GoodBackup(GoodBackup.Kind.STREAMS, "b/", 1), 1, 1));

        for (int i = 0; i < 1_001; i++) {
            scene.ask(new AdminRequest.ReportBackup(new GoodBackup(GoodBackup.Kind.STREAMS, "a/" + i, 2), 1, 1));
        }

        assertThat(((RegistryReply.Backups) scene.ask(new AdminRequest.ListBackups())).latest())
                .hasSize(1_000)
                .anyMatch(backup -> backup.prefix().equals("b/"));
    }

    private void createTokenFor(String prefix) {
        scene.ask(new AdminRequest.CreateToken("t", List.of(new Grant(Right.ADMIN, prefix)), "0".repeat(64)));
    }

    @Test
    void aDrainLowersItsDefaultFactor() {
        scene.startWave(wave("a/", 4));
        scene.settle();

        assertThat(scene.ask(new AdminRequest.Drain(scene.token(), "n4", 0))).isInstanceOf(RegistryReply.Wave.class);

        assertThat(defaultsOf(scene)).containsExactly(new FactorDefault("a/", 3, TOKEN));
        assertThat(scene.create(1, "a/1").factor()).isEqualTo(3);
    }

    @Test
    void aRebalanceCancelsItsWaveOntoChosenNodes() {
        scene.create(2, "a/1");
        long wave = scene.startWave(wave("a/", 1).withOnto(List.of("n1")));
        scene.ask(new AdminRequest.PauseWave(wave));

        assertThat(scene.ask(new AdminRequest.Rebalance(scene.token(), 0))).isInstanceOf(RegistryReply.Wave.class);

        assertThat(scene.wave(wave).state()).isEqualTo(WaveStatus.State.CANCELLED);
    }

    @Test
    void itsWavesCannotTakeItPastItsShareOfDefaults() {
        IntStream.range(0, FactorDefaultCommands.MAX_OF_ONE_TOKEN).forEach(i -> set("a/" + i + "/x"));
        scene.startWave(wave("a/0/", 1));
        set("a/0/x");
        scene.settle();

        assertThat(scene.rejection(new AdminRequest.StartWave(scene.token(), wave("a/1/", 1))))
                .contains("a token may give");
    }

    private void set(String prefix) {
        scene.ask(new AdminRequest.SetFactorDefault(new FactorDefault(prefix, 1, TOKEN)));
    }

    private static WaveSpec wave(String prefix, int factor) {
        return WaveSpec.of(Selection.ofPrefix(prefix), factor).withDelegate(TOKEN);
    }

    private static List<FactorDefault> defaultsOf(Scene scene) {
        return ((RegistryReply.FactorDefaults) scene.ask(new AdminRequest.ListFactorDefaults())).defaults();
    }
}
