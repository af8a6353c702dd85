package io.streamlift.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DivergencePointTest {
    @Test
    void aLaterPartingLeavesWhatAnEarlierOneShared() {
        List<DivergencePoint> all = new DivergencePoint(6, 300).after(new DivergencePoint(2, 200).after(List.of()));

        assertThat(DivergencePoint.endSharedWith(1, all)).isEqualTo(200);
        assertThat(DivergencePoint.endSharedWith(3, all)).isEqualTo(300);
        assertThat(DivergencePoint.endSharedWith(7, all)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aMergeRefusesAllThatEitherListDid() {
        List<DivergencePoint> some = List.of(new DivergencePoint(2, 200), new DivergencePoint(6, 300));
        List<DivergencePoint> others =
                List.of(new DivergencePoint(2, 100), new DivergencePoint(4, 400), new DivergencePoint(8, 500));

        assertThat(DivergencePoint.merge(some, others))
                .containsExactly(new DivergencePoint(2, 100), new DivergencePoint(6, 300), new DivergencePoint(8, 500))
                .isEqualTo(DivergencePoint.merge(others, some));
    }

    @Test
    void manyPartingsTakeLittleRoomAndNeverShareMoreThanEachDid() {
        List<DivergencePoint> all = List.of();
        for (int epoch = 1; epoch <= 100; epoch++) {
            all = new DivergencePoint(epoch, 10L * epoch).after(all);
        }

        assertThat(all).hasSize(8);
        for (int epoch = 1; epoch <= 100; epoch++) {
            assertThat(DivergencePoint.endSharedWith(epoch, all)).isBetween(10L, 10L * epoch);
        }
    }
}
