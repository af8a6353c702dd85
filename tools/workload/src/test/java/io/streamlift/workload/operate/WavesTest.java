package io.streamlift.workload.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.registry.WaveStatus.State;
import java.util.List;
import org.junit.jupiter.api.Test;

class WavesTest {
    @Test
    void anOverruledWaveIsNotCalledCancelled() {
        assertThat(Waves.whyUnfinished(List.of(part(State.DONE), part(State.OVERRULED))))
                .isEqualTo("a later wave took over some of its streams");
        assertThat(Waves.whyUnfinished(List.of(part(State.OVERRULED), part(State.CANCELLED))))
                .isEqualTo("someone cancelled it");
    }

    private static WaveStatus part(State state) {
        var spec = new WaveSpec(Selection.EVERYTHING, 3, List.of(), 0, true);
        return new WaveStatus(1, WaveStatus.Kind.UPGRADE, spec, state, true, 10, 5, 0, 1_000, 2_000, "");
    }
}
