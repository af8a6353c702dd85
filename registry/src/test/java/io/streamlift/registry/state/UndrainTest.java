package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest.CancelWave;
import io.streamlift.protocol.registry.AdminRequest.Drain;
import io.streamlift.protocol.registry.AdminRequest.Rebalance;
import io.streamlift.protocol.registry.AdminRequest.Undrain;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.WaveStatus.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UndrainTest {
    private final Scene scene = new Scene(3);

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aDrainIsTakenBackAndTheNodeGetsItsShareAgain(boolean finished, boolean byName) {
        scene.createAtHome("s", 300);
        long drain = drain();
        if (finished) {
            scene.settle();
            assertThat(first().replicas()).isZero();
        }

        scene.ask(byName ? new Undrain("n1") : new CancelWave(drain));
        scene.registry = new Registry(scene.store);
        scene.idOf(new Rebalance(scene.token(), 0));
        scene.settle();

        assertThat(first().draining()).isFalse();
        assertThat(first().replicas()).isBetween(70L, 130L);
        assertThat(scene.wave(drain).state()).isEqualTo(State.CANCELLED);
    }

    @Test
    void cancellingAnEarlierDrainLeavesALaterOneInForce() {
        long earlier = drain();
        scene.settle();
        drain();
        scene.settle();

        assertThat(scene.rejection(new CancelWave(earlier))).contains("already done");
        assertThat(first().draining()).isTrue();
    }

    @Test
    void aRetiredNodeDoesNotComeBack() {
        long drain = drain();
        scene.settle();
        scene.retire(1);

        assertThat(scene.rejection(new Undrain("n1"))).contains("retired");
        assertThat(scene.rejection(new CancelWave(drain))).contains("already done");
    }

    private long drain() {
        return scene.idOf(new Drain(scene.token(), "n1", 0));
    }

    private ClusterStatus.NodeStatus first() {
        return scene.status().nodes().getFirst();
    }
}
