package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.AdminRequest.FinalizeVersion;
import io.streamlift.protocol.registry.AdminRequest.GetVersions;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.table.Tables;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster at this build's version, whose registry has been restarted on the next release. */
class VersionCommandsTest {
    private static final VersionRange OLDER = ClusterVersion.SERVED;
    private static final int NEXT = OLDER.newest() + 1;
    private static final VersionRange NEWER = VersionRange.ofBuild(NEXT);

    private final Scene scene = new Scene(3);

    @BeforeEach
    void upgradeTheRegistry() {
        scene.versions = NEWER;
        scene.registry = new Registry(scene.store, NEWER);
    }

    @Test
    void theVersionRisesOnlyOnceEveryNodeThatIsNotRetiredHasStartedOnTheNewerBuild() {
        restart(1, NEWER);
        restart(2, NEWER);
        scene.kill(3);
        assertThat(scene.rejection(new FinalizeVersion(NEXT))).contains("not been reported by n3.");

        scene.retire(3);
        restart(2, OLDER);
        assertThat(scene.rejection(new FinalizeVersion(NEXT))).contains("not been reported by n2.");
        assertThat(scene.beat(scene.node(1)).clusterVersion()).isEqualTo(OLDER.newest());

        restart(2, NEWER);
        assertThat(scene.rejection(new FinalizeVersion(NEXT + 1))).contains("the next cannot be");
        assertThat(scene.ask(new FinalizeVersion(NEXT))).isInstanceOf(RegistryReply.Done.class);
        assertThat(scene.beat(scene.node(1)).clusterVersion()).isEqualTo(NEXT);
    }

    @Test
    void afterwardsAnOlderNodeIsRefusedAndItsDiskIsNotJudged() {
        finalizeVersion();
        Scene.Node node = scene.node(1);
        node.running = false;
        scene.pass(3_000);
        node.versions = OLDER;
        node.position = 0;

        assertThat(scene.rejection(scene.bootOf(node))).contains("no way back");
        assertThat(restart(1, NEWER).clusterVersion()).isEqualTo(NEXT);
    }

    @Test
    void aNodeThatHasSkippedAReleaseIsRefused() {
        scene.node(1).versions = VersionRange.ofBuild(NEXT + 1);

        assertThat(scene.rejection(scene.bootOf(scene.node(1)))).contains("one release at a time");
    }

    @Test
    void anOlderMemberAppliesEverythingUpToTheFinalizationAndNothingOfThat() {
        finalizeVersion();
        MemoryStore store = new MemoryStore();
        Registry older = new Registry(store, OLDER);
        List<Command> before = scene.log.subList(0, scene.log.size() - 1);
        before.forEach(command -> older.apply(older.position() + 1, command));

        assertThatThrownBy(() -> older.apply(older.position() + 1, scene.log.getLast()))
                .isInstanceOf(UnsupportedFormatException.class);
        assertThat(new Tables(store).globals.position).isEqualTo(before.size());
        assertThatThrownBy(() -> new Registry(scene.store, OLDER))
                .hasMessageContaining("the cluster is at version " + NEXT);
    }

    @Test
    void aNewClusterBeginsAtTheNewestVersion() {
        Registry registry = new Registry(new MemoryStore(), NEWER);

        registry.apply(1, new Command(Scene.CLUSTER, 1, 1, List.of(), NEWER));

        assertThat(((RegistryReply.Versions) registry.query(new GetVersions()))
                        .versions()
                        .cluster())
                .isEqualTo(NEXT);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 2", "2, 3"})
    void aClusterThatIsTooOldToRollGoesStraightToThisBuildsVersionAndStopsItsOldNodes(int oldest, int newest) {
        Scene old = new Scene(0);
        old.versions = new VersionRange(oldest, oldest);
        Scene.Node node = old.add();
        node.versions = new VersionRange(oldest, newest);
        old.start(node);

        old.versions = ClusterVersion.SERVED;

        assertThat(old.rejection(old.heartbeatOf(node, NodeList.EMPTY, false, true)))
                .contains("start the newer release");
        node.versions = ClusterVersion.SERVED;
        node.running = false;
        old.pass(3_000);
        assertThat(old.start(node).clusterVersion()).isEqualTo(ClusterVersion.CURRENT);
    }

    private void finalizeVersion() {
        List.of(1, 2, 3).forEach(id -> restart(id, NEWER));
        assertThat(scene.ask(new FinalizeVersion(NEXT))).isInstanceOf(RegistryReply.Done.class);
    }

    private RegistryReply.Booted restart(int id, VersionRange build) {
        scene.node(id).versions = build;
        return scene.start(scene.node(id));
    }
}
