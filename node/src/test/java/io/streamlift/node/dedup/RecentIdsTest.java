package io.streamlift.node.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.memory.AmpleMemory;
import io.streamlift.node.replica.IdBudget;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.SealedIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecentIdsTest {
    private final RecentIds ids = new RecentIds(new IdBudget(AmpleMemory.ofNode(), 256 << 20), 0, 7);

    @Test
    void namesThePositionOfEveryIdAcrossGenerationsInUnderTenBytesEach() {
        int count = 300_000;
        for (int i = 0; i < count; i++) {
            ids.add(1000 + i, append(i), i / 2);
        }

        assertThat(IntStream.range(0, count)
                        .filter(i -> !ids.suspects(append(i)).contains(at(1000 + i))))
                .isEmpty();
        assertThat(IntStream.range(count, 2 * count)
                        .filter(i -> !ids.suspects(append(i)).isEmpty()))
                .isEmpty();
        assertThat(ids.sizeBytes()).isLessThan(10L * count);
    }

    @Test
    void forgetsOnlyWhatIsOld() {
        ids.add(0, append(0), Limits.ID_MEMORY_MILLIS);
        ids.add(1, append(1), 2 * Limits.ID_MEMORY_MILLIS);

        ids.forgetExpired(2 * Limits.ID_MEMORY_MILLIS);

        assertThat(ids.suspects(append(0))).isEmpty();
        assertThat(ids.suspects(append(1))).containsExactly(at(1));
    }

    @Test
    void anyIdOfASmallAppendIsEnough() {
        ids.add(0, append(1, 2, 3), 0);

        assertThat(ids.suspects(append(1, 2, 3))).containsExactly(at(0), at(1), at(2));
        assertThat(ids.suspects(append(4, 2))).containsExactly(at(1));
    }

    @Test
    void aBulkImportTakesLittleMemoryAndItsRetriesAreStillFoundAtOnce() {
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
                .allMatch(first -> ids.suspects(run(first, 1_000)).getFirst().equals(at(first)));
        assertThat(ids.suspects(run(900_500, 400))).anyMatch(suspect -> holds(suspect, 900_500));
    }

    /** Positions rise or fall, with gaps that outrun a generation's offsets, and ids repeat as in an import. */
    @Test
    void noIdIsMissedHoweverManyFingerprintsCollide() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            var some = new RecentIds(
                    new IdBudget(AmpleMemory.ofNode(), 256 << 20, 1 + seed % 20, 1), 0, random.nextLong());
            Map<Long, Long> idsByPosition = new HashMap<>();
            long position = 1L << 40;
            for (int left = random.nextInt(8_000); left > 0; left--) {
                long step = 1L + (random.nextInt(500) == 0 ? random.nextInt(1 << 23) : 0);
                position += seed % 3 == 0 ? -step : step;
                long id = random.nextInt(10) == 0 ? random.nextInt(50) : random.nextLong();
                some.add(position, append(id), left * 30L);
                idsByPosition.put(position, id);
            }

            assertThat(idsByPosition.entrySet())
                    .as("seed %d", seed)
                    .allMatch(stored -> some.suspects(append(stored.getValue())).stream()
                            .anyMatch(suspect -> holds(suspect, stored.getKey())));
        }
    }

    private static Suspect at(long position) {
        return new Suspect(position, position + 1, true);
    }

    private static boolean holds(Suspect suspect, long position) {
        return suspect.from() <= position && position < suspect.toExclusive();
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
