package io.streamlift.node.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
    private final RecentIds ids = new RecentIds(0, 7);

    @Test
    void findsEveryIdAcrossGenerations() {
        int count = 300_000;
        for (int i = 0; i < count; i++) {
            ids.add(1000 + i, i / 2, 7, i);
        }

        assertThat(IntStream.range(0, count).filter(i -> ids.find(7, i) != 1000 + i))
                .isEmpty();
        assertThat(ids.find(8, 0)).isEqualTo(RecentIds.ABSENT);
    }

    @Test
    void forgetsOnlyWhatIsOld() {
        ids.add(0, 0, 1, 0);
        ids.add(1, Limits.ID_MEMORY_MILLIS, 1, 1);

        ids.forgetExpired(2 * Limits.ID_MEMORY_MILLIS);

        assertThat(ids.find(1, 0)).isEqualTo(RecentIds.ABSENT);
        assertThat(ids.find(1, 1)).isEqualTo(1);
    }
}
