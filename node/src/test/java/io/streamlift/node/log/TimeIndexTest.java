package io.streamlift.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.TimeRange;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimeIndexTest {
    private static final int EVENTS = 2_000;
    private static final Event EVENT = new Event(new UUID(1, 1), "", new byte[0], new byte[0], false);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void sortedTimesTakeOneRange() {
        assertThat(indexOf(events(at -> 100 + at / 3)).ranges()).containsExactly(new TimeRange(0, EVENTS, 100, 766, 0));
    }

    @Test
    void anyTimesTakeAFewRangesWithExactBounds() {
        for (int round = 1; round <= 100; round++) {
            int odds = round * 5;
            EventBlock events = events(at -> random.nextInt(odds) == 0 ? random.nextInt(3 * EVENTS) : at);

            TimeIndex index = indexOf(events);

            assertThat(index.firstGapFrom(0)).isEqualTo(EVENTS);
            assertThat(index.ranges())
                    .hasSizeLessThanOrEqualTo(TimeIndex.MAX_RANGES)
                    .allMatch(range -> range.equals(
                            TimeRange.of(range.from(), events.slice((int) range.from(), (int) range.endExclusive()))));
        }
    }

    /** Adds overlapping pieces in any order, and then fills the gaps as a leader does. */
    private TimeIndex indexOf(EventBlock events) {
        TimeIndex index = TimeIndex.NONE;
        for (int piece = 0; index.firstGapFrom(0) < EVENTS; piece++) {
            assertThat(piece).as("pieces read").isLessThan(1_000);
            int from = piece < 40 ? random.nextInt(EVENTS) : (int) index.firstGapFrom(0);
            index = index.with(from, events.slice(from, Math.min(EVENTS, from + 1 + random.nextInt(30))));
        }
        return index;
    }

    private static EventBlock events(LongUnaryOperator timeOf) {
        return EventBlock.concat(LongStream.range(0, EVENTS)
                .mapToObj(at -> EventBlock.timed(EVENT, timeOf.applyAsLong(at)))
                .toList());
    }
}
