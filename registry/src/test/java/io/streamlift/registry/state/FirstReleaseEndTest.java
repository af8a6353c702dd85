package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.registry.FirstReleaseEnd;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.registry.table.Tables;
import org.junit.jupiter.api.Test;

class FirstReleaseEndTest {
    private static final long HOUR = 3_600_000;

    private final Scene scene = new Scene(0);

    @Test
    void aNewClusterHasNoDoubts() {
        scene.add();
        stop(scene.node(1));

        assertThat(scene.start(scene.node(1)).firstRelease()).isEqualTo(FirstReleaseEnd.NONE);
    }

    @Test
    void nodesThatSaidFarewellServedNoLonger() {
        runFirstRelease();
        scene.nodes.forEach(this::stop);
        long stoppedMillis = scene.wallMillis;
        scene.pass(20_000);

        assertThat(upgradeAfter(HOUR)).isEqualTo(new FirstReleaseEnd(stoppedMillis, 0));
    }

    @Test
    void anyOtherMayHaveServedUntilTheFirstBoot() {
        runFirstRelease();
        stop(scene.node(1));
        stop(scene.node(2));

        FirstReleaseEnd end = upgradeAfter(HOUR);

        assertThat(end.servedUntilMillis()).isEqualTo(scene.wallMillis);
        scene.pass(20_000);
        scene.registry = new Registry(scene.store);
        assertThat(scene.start(scene.node(2)).firstRelease()).isEqualTo(end);
    }

    @Test
    void aHoldGoesOnUntilFourMinutesAfterTheLastRetirement() {
        runFirstRelease();
        scene.retire(3);
        scene.pass(40_000);
        scene.running().forEach(this::stop);

        assertThat(upgradeAfter(60_000).holdMillis()).isBetween(130_000L, 140_000L);
    }

    @Test
    void aNodeThatStartsLateIsToldOfTheTimeSinceTheUpgrade() {
        runFirstRelease();
        long day = scene.wallMillis;
        long timer = new Tables(scene.store).globals.timerMillis;
        scene.ask(new NodeRequest.CompareClocks(1, day, timer, 0, day, day, 0, true));
        scene.nodes.forEach(this::stop);
        upgradeAfter(HOUR);
        scene.pass(45_000);

        ClockReport.Aged clock = scene.start(scene.node(2)).clock();

        assertThat(clock.ageMillis()).isBetween(45_000L, 46_000L);
        assertThat(clock.report().wallMillis()).isEqualTo(clock.report().originMillis());
    }

    private void runFirstRelease() {
        scene.versions = VersionRange.FIRST_RELEASE;
        scene.add();
        scene.add();
        scene.add();
        scene.pass(5_000);
    }

    private void stop(Scene.Node node) {
        scene.ask(scene.heartbeatOf(node, NodeList.EMPTY, true, true));
        node.running = false;
    }

    private FirstReleaseEnd upgradeAfter(long outageMillis) {
        scene.nodes.forEach(node -> node.running = false);
        scene.wallMillis += outageMillis;
        scene.versions = ClusterVersion.SERVED;
        return scene.start(scene.node(1)).firstRelease();
    }
}
