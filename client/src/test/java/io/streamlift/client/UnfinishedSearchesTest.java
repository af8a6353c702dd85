package io.streamlift.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.stream.TimeRange;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches that cannot halve, and have time for only three pages of ten events at each attempt. */
class UnfinishedSearchesTest {
    private static final Event EVENT = new Event(new UUID(1, 1), "", new byte[0], new byte[0], false);
    private static final long TIME = 50;
    private static final long REFUSED = -1;

    private UnfinishedSearches unfinished = new UnfinishedSearches();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retriesFindTheEventWhereverItIs(boolean backward) {
        for (int hit = 0; hit < 200; hit++) {
            unfinished = new UnfinishedSearches();
            EventBlock events = events(200, hit, backward);
            assertThat(LongStream.range(0, 7)
                            .map(unused -> attempt(events, 0, backward))
                            .filter(at -> at != REFUSED)
                            .findFirst())
                    .hasValue(hit);
        }
    }

    @Test
    void aBackwardRetryFirstMeetsWhatWasAppendedSince() {
        assertThat(attempt(events(200, 0, true), 0, true)).isEqualTo(REFUSED);
        assertThat(attempt(events(205, 200, true), 0, true)).isEqualTo(200);
    }

    @Test
    void aRetryAfterARecoveryStartsAgain() {
        assertThat(attempt(events(200, 199, false), 0, false)).isEqualTo(REFUSED);
        assertThat(attempt(events(200, 5, false), 2, false)).isEqualTo(5);
    }

    private long attempt(EventBlock events, int recoveryEpoch, boolean backward) {
        AtomicInteger pagesLeft = new AtomicInteger(3);
        TimeLookup.Pages pages = (from, limit) -> {
            int first = (int) (backward ? Math.max(0, from - 9) : from);
            int end = (int) (backward ? from + 1 : Math.min(events.count(), from + 10));
            return pagesLeft.getAndDecrement() == 0
                    ? CompletableFuture.failedFuture(new TimeoutException())
                    : CompletableFuture.completedFuture(new Response.Page(0, first, events.slice(first, end)));
        };
        var times = new Response.Times(0, events.count(), recoveryEpoch, List.of(TimeRange.of(0, events)));
        return new TimeLookup(pages, unfinished, StreamName.of("s"), TIME, backward, times)
                .search()
                .handle((event, failure) ->
                        failure != null ? REFUSED : event.orElseThrow().position())
                .join();
    }

    private static EventBlock events(int count, int hit, boolean backward) {
        return EventBlock.concat(LongStream.range(0, count)
                .mapToObj(at -> EventBlock.timed(EVENT, at == hit ? TIME : backward ? TIME + 1 : TIME - 1))
                .toList());
    }
}
