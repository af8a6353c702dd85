package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.command.StateDigest;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Tables;
import java.util.Collections;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A member whose state is not the leader's stops, and so never leads. */
class DivergenceCheckTest {
    private final MemoryStore followersDisk = new MemoryStore();

    @Test
    void aFollowerThatRestartsAgainAndAgainAgrees() {
        Scene scene = new Scene(3);
        for (int round = 0; round < 10; round++) {
            scene.createAtHome("round" + round + "/", 300);
            scene.pass(700);
            assertThat(follow(scene).digest())
                    .isEqualTo(scene.registry.digest())
                    .isNotEqualTo(StateDigest.NONE);
        }
    }

    @Test
    void aFollowerWithOtherWitnessesStopsAtEveryStart() {
        Scene scene = new Scene(3);
        follow(scene);
        tamper(DivergenceCheckTest::raisePanel);
        scene.pass(2_000);

        assertStops(scene);
        assertStops(scene);
    }

    @Test
    void oneWrongRecordAmongThousandsIsFound() {
        Scene scene = new Scene(3);
        StreamName last = Collections.max(scene.createAtHome("chat/", 2 * DivergenceCheck.RECORDS_PER_DIGEST + 10));
        follow(scene);
        tamper(tables -> {
            Row row = tables.records.current(last);
            tables.records.replace(last, row, new Row(row.record().retaining(Retention.EVERYTHING), 0, 0));
        });
        scene.pass(4_000);

        assertStops(scene);
    }

    @Test
    void aDifferenceFromBeforeTheUpgradeIsFoundOnceThisBuildLeads() {
        Scene scene = new Scene(0);
        scene.versions = VersionRange.ofBuild(ClusterVersion.SECOND);
        scene.add();
        scene.add();
        follow(scene);
        tamper(DivergenceCheckTest::raisePanel);
        scene.pass(2_000);
        follow(scene);
        assertThat(scene.log).allMatch(command -> command.digest().equals(StateDigest.NONE));

        scene.nodes.forEach(node -> node.running = false);
        scene.versions = ClusterVersion.SERVED;
        scene.pass(2_000);

        assertStops(scene);
    }

    @Test
    void aFollowerThatMissedABootStopsBeforeTheClusterIsFinalized() {
        Scene scene = new Scene(0);
        scene.versions = VersionRange.ofBuild(ClusterVersion.SECOND);
        scene.start(scene.add());
        follow(scene);
        tamper(tables -> tables.nodes.edit(1).boot--);

        scene.pass(2_000);

        assertStops(scene);
    }

    @Test
    void theHeartbeatsOfADisplacedProcessStopNobody() {
        Scene scene = new Scene(0);
        scene.versions = VersionRange.ofBuild(ClusterVersion.SECOND);
        Scene.Node node = scene.add();
        var displaced = scene.heartbeatOf(node, NodeList.EMPTY, false, true);
        scene.start(node);

        for (int beat = 0; beat < 3; beat++) {
            assertThat(scene.rejection(displaced)).contains("started again");
            scene.pass(500);
        }
    }

    private static void raisePanel(Tables tables) {
        NodeEntry node = tables.nodes.edit(1);
        node.panel = new WitnessSet(node.panel.version() + 5, node.panel.members());
    }

    private void tamper(Consumer<Tables> change) {
        Tables tables = new Tables(followersDisk);
        change.accept(tables);
        tables.commit();
    }

    private void assertStops(Scene scene) {
        assertThatThrownBy(() -> follow(scene)).hasMessageContaining("differs from the one that the leader had");
    }

    /** Starts the follower on its disk, and gives it the rest of the leader's log. */
    private Registry follow(Scene scene) {
        Registry follower = new Registry(followersDisk);
        while (follower.position() < scene.log.size()) {
            WireWriter entry = new WireWriter();
            scene.log.get((int) follower.position()).write(entry);
            follower.apply(follower.position() + 1, Command.read(new WireReader(entry.toByteArray())));
        }
        return follower;
    }
}
