package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.TimeRange;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever replica leads, and however it got its events, the ranges that it gives cover them all and are true of them. */
class TimeRangesTest {
    private static final int TIMEOUT_MILLIS = 60_000;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");

    /** The larger events make a history that is indexed as it is sealed. */
    @ParameterizedTest
    @ValueSource(ints = {10, 400_000})
    void theyHoldThroughARestartAMoveAFailoverAndATruncation(int eventBytes) {
        appendAroundAWrongClock("a", eventBytes);
        assertTrueRanges(0, 30);

        appendAroundAWrongClock("a", eventBytes);
        cluster.node("a").crash();
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);
        assertTrueRanges(0, 60);

        stream.moveAndAwaitSettled("b", "c", "d");
        assertTrueRanges(0, 60);

        appendAroundAWrongClock(stream.quorum().getFirst(), eventBytes);
        cluster.node(stream.quorum().getFirst()).crash();
        stream.retainAndAwait(new RetentionChange(45, null, false));
        assertTrueRanges(45, 90);
    }

    @Test
    void theRangesOfEventsThatACountHasTakenMakeRoom() {
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(0, 1), false));
        for (long end = 2; end < 80; end += 2) {
            stream.appendAndAwaitAck("taken", "kept");

            assertThat(times().ranges()).singleElement().returns(end, TimeRange::endExclusive);
        }
    }

    @Test
    void damageToTheOnlyCopyLeavesLaterEventsSearchable() {
        stream.appendAndAwaitAck("x".repeat(20_000));
        cluster.runFor(Duration.ofMinutes(6));
        for (int flips = 0; flips < 5; flips++) {
            cluster.node("a").rotHistory();
        }
        stream.appendAndAwaitAck("sound");
        assertThat(cluster.node("a").canRead(stream, 0)).isFalse();

        assertThat(times().ranges()).extracting(TimeRange::from).containsExactly(0L, 1L);
    }

    private Response.Times times() {
        return (Response.Times)
                cluster.client().callUnchecked((core, to) -> core.times(stream.name(), TIMEOUT_MILLIS, to));
    }

    private void appendAroundAWrongClock(String leader, int eventBytes) {
        for (int index = 0; index < 30; index++) {
            cluster.node(leader).skewClock(index == 20 ? Duration.ofHours(-1) : Duration.ZERO);
            stream.appendAndAwaitAck("x".repeat(eventBytes));
        }
    }

    private void assertTrueRanges(long first, long end) {
        Response.Times times = times();
        long covered = first;
        for (TimeRange range : times.ranges()) {
            TimeRange actual = TimeRange.of(range.from(), read(range));
            assertThat(range.from()).isEqualTo(covered);
            assertThat(actual.earliestMillis()).isGreaterThanOrEqualTo(range.earliestMillis());
            assertThat(actual.latestMillis()).isLessThanOrEqualTo(range.latestMillis());
            assertThat(actual.fallMillis()).isLessThanOrEqualTo(range.fallMillis());
            covered = range.endExclusive();
        }
        assertThat(covered).isEqualTo(end).isEqualTo(times.nextPosition());
        assertThat(times.ranges().stream()
                        .reduce(TimeRange::followedBy)
                        .orElseThrow()
                        .fallMillis())
                .isPositive();
    }

    private EventBlock read(TimeRange range) {
        List<EventBlock> pages = new ArrayList<>();
        for (long at = range.from();
                at < range.endExclusive();
                at += pages.getLast().count()) {
            long from = at;
            int limit = (int) (range.endExclusive() - at);
            var page = (Response.Page) cluster.client()
                    .callUnchecked(
                            (core, to) -> core.read(stream.name(), from, limit, false, 1 << 20, TIMEOUT_MILLIS, to));
            pages.add(page.events());
        }
        return EventBlock.concat(pages);
    }
}
