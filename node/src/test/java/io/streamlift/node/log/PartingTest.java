package io.streamlift.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PartingTest {
    @Test
    void aLaterPartingLeavesWhatAnEarlierOneShared() {
        List<Parting> all = new Parting(6, 300).after(new Parting(2, 200).after(List.of()));

        assertThat(Parting.endSharedWith(1, all)).isEqualTo(200);
        assertThat(Parting.endSharedWith(3, all)).isEqualTo(300);
        assertThat(Parting.endSharedWith(7, all)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aMergeRefusesAllThatEitherListDid() {
        List<Parting> some = List.of(new Parting(2, 200), new Parting(6, 300));
        List<Parting> others = List.of(new Parting(2, 100), new Parting(4, 400), new Parting(8, 500));

        assertThat(Parting.merge(some, others))
                .containsExactly(new Parting(2, 100), new Parting(6, 300), new Parting(8, 500))
                .isEqualTo(Parting.merge(others, some));
    }

    @Test
    void manyPartingsTakeLittleRoomAndNeverShareMoreThanEachDid() {
        List<Parting> all = List.of();
        for (int epoch = 1; epoch <= 100; epoch++) {
            all = new Parting(epoch, 10L * epoch).after(all);
        }

        assertThat(all).hasSize(8);
        for (int epoch = 1; epoch <= 100; epoch++) {
            assertThat(Parting.endSharedWith(epoch, all)).isBetween(10L, 10L * epoch);
        }
    }
}
