package io.streamlift.node.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.memory.AmpleMemory;
import io.streamlift.node.replica.IdBudget;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.SealedIds;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
    private final RecentIds ids = new RecentIds(new IdBudget(AmpleMemory.ofNode(), 256 << 20), 0, 7);

    @Test
    void findsEveryIdAcrossGenerations() {
        int count = 300_000;
        for (int i = 0; i < count; i++) {
            ids.add(1000 + i, append(i), i / 2);
        }

        assertThat(IntStream.range(0, count).filter(i -> ids.find(append(i)) != 1000 + i))
                .isEmpty();
        assertThat(ids.find(append(count))).isEqualTo(RecentIds.ABSENT);
    }

    @Test
    void forgetsOnlyWhatIsOld() {
        ids.add(0, append(0), Limits.ID_MEMORY_MILLIS);
        ids.add(1, append(1), 2 * Limits.ID_MEMORY_MILLIS);

        ids.forgetExpired(2 * Limits.ID_MEMORY_MILLIS);

        assertThat(ids.find(append(0))).isEqualTo(RecentIds.ABSENT);
        assertThat(ids.find(append(1))).isEqualTo(1);
    }

    @Test
    void anAppendIsARetryOnlyIfAllItsIdsAreThereInOrder() {
        ids.add(0, append(1, 2, 3), 0);

        assertThat(ids.find(append(1, 2, 3))).isZero();
        assertThat(List.of(append(1, 2, 4), append(1, 3, 2), append(4, 2), append(1, 2, 3, 4)))
                .allMatch(other -> ids.find(other) == RecentIds.OVERLAPPING);
    }

    @Test
    void aBulkImportTakesLittleMemoryAndItsRetriesAreStillExact() {
        for (long first = 0; first < 1_000_000; first += 2_000) {
            // The table must come out the same whether it is filled by appends or from the log.
            EventBlock one = run(first, 1_000);
            EventBlock other = run(first + 1_000, 1_000);
            if (first % 4_000 == 0) {
                ids.add(first, one, 0);
                ids.add(first + 1_000, other, 0);
            } else {
                ids.addAll(SealedIds.of(first, EventBlock.concat(List.of(one, other))), 0, first + 2_000, 0);
            }
        }

        assertThat(ids.sizeBytes()).isLessThan(5 << 20);
        assertThat(LongStream.range(0, 1_000).map(i -> 1_000 * i))
                .allMatch(first -> ids.find(run(first, 1_000)) == first);
        long[] oneChanged = LongStream.range(900_000, 901_000).toArray();
        oneChanged[500] = -1;
        assertThat(List.of(append(oneChanged), run(900_000, 500), run(900_500, 500), run(900_000, 1_001)))
                .allMatch(other -> ids.find(other) == RecentIds.OVERLAPPING);
    }

    private static EventBlock run(long first, int count) {
        return append(LongStream.range(first, first + count).toArray());
    }

    private static EventBlock append(long... numbers) {
        EventBlock events = EventBlock.of(LongStream.of(numbers)
                .mapToObj(number -> new Event(new UUID(7, number), "", new byte[0], new byte[0], false))
                .toList());
        events.stamp(0, 0);
        return events;
    }
}
