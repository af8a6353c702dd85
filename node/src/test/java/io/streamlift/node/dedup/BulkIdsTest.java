package io.streamlift.node.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.replica.IdBudget;
import io.streamlift.node.replica.IdBudgets;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.storage.SealedIds;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Another stream's import has used up the memory that filters may ordinarily take. */
class BulkIdsTest {
    private static final int IDS = 20_000;
    private static final long FREE_BYTES = 2 << 20;

    private final IdBudget budget = IdBudgets.smallestWithFree(FREE_BYTES);
    private final BulkIds bulk = new BulkIds(budget, 7);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Event> imported = randomEvents();

    @Test
    void aNewLeaderStillMakesFiltersOfHalfTheSizeThatMissNoId() {
        add(true);

        assertThat(bulk.sizeBytes()).isBetween(2L * IDS, 3L * IDS);
        assertThat(imported).allMatch(event -> suspects(event).equals(List.of(new Suspect(0, IDS, true))));
        assertThat(randomEvents().stream().filter(event -> !suspects(event).isEmpty()))
                .as("false hits, of which one in a thousand is expected")
                .hasSizeLessThan(IDS / 250);
    }

    @Test
    void anAppendThatCouldStillBeRefusedTakesNothingFromTheReserve() {
        add(false);

        assertThat(bulk.sizeBytes()).isLessThan(1_000);
        assertThat(imported).allMatch(event -> suspects(event).equals(List.of(new Suspect(0, IDS, false))));
    }

    @Test
    void thoseFiltersStopBeforeTheirStreamWouldBeRefused() {
        long free = FREE_BYTES;
        SealedIds ids = SealedIds.of(0, EventBlock.of(imported));
        for (int i = 0; i < 100; i++) {
            bulk.add(ids, 0, IDS, 0, true);
            IdBudgets.charge(budget, free - (FREE_BYTES - bulk.sizeBytes()));
            free = FREE_BYTES - bulk.sizeBytes();

            assertThat(budget.mayGrow(bulk.sizeBytes())).isTrue();
        }
    }

    private void add(boolean stored) {
        assertThat(budget.filterBytes()).isNegative();
        bulk.add(SealedIds.of(0, EventBlock.of(imported)), 0, IDS, 0, stored);
    }

    private List<Suspect> suspects(Event event) {
        return bulk.suspects(EventBlock.of(List.of(event)));
    }

    private List<Event> randomEvents() {
        return Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()))
                .limit(IDS)
                .map(id -> new Event(id, "", new byte[0], new byte[0], false))
                .toList();
    }
}
