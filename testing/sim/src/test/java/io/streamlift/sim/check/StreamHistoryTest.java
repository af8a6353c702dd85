package io.streamlift.sim.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Shows that the checker can fail: each test tells it of one thing that a wrong cluster might do. */
class StreamHistoryTest {
    private final World world = new World(0, Trace.OFF);
    private long wrongClockUntilNanos = -1;
    private final StreamHistory history = new StreamHistory(world, StreamName.of("s"), new Timing() {
        @Override
        public boolean stampsAreRight(long sinceNanos) {
            return sinceNanos > wrongClockUntilNanos;
        }
    });
    private int events;

    @Test
    void twoWinnersOfOnePosition() {
        Append one = call(0);
        Append other = call(0);
        history.acknowledged(one, 0, 1);

        breaks("P1", () -> history.acknowledged(other, 0, 1));
    }

    @Test
    void anAppendPlacedBeforeOneThatHadAlreadyEnded() {
        history.acknowledged(call(Request.ANY_POSITION), 1, 2);

        breaks("P1", () -> history.acknowledged(call(Request.ANY_POSITION), 0, 1));
    }

    @Test
    void anAcknowledgedEventMissingAtTheEnd() {
        history.acknowledged(call(0), 0, 1);

        breaks("P1", () -> history.endsAt(0));
    }

    @Test
    void staleReads() {
        Append first = call(0);
        history.acknowledged(first, 0, 1);
        history.acknowledged(call(1), 1, 2);

        history.read(1, 0, 10, false, List.of(stored(first, 0)));
        breaks("P2", () -> history.read(2, 0, 10, false, List.of(stored(first, 0))));
        breaks("P2", () -> history.read(2, 1, 10, false, List.of()));
        breaks("P2", () -> history.read(2, Request.END, 1, true, List.of(stored(first, 0))));
        breaks("P2", () -> history.notFound(2));
    }

    @Test
    void aReadOfWhatIsLaterReplaced() {
        Append shown = call(Request.ANY_POSITION);
        Append committed = call(Request.ANY_POSITION);
        history.read(0, 0, 1, false, List.of(stored(shown, 0)));

        breaks("P1", () -> history.acknowledged(committed, 0, 1));
    }

    @Test
    void aConditionThatWasIgnoredOrJudgedByStaleState() {
        breaks("P3", () -> history.acknowledged(call(3), 0, 1));
        breaks("P3", () -> history.conflicted(call(3), 3, 2));
    }

    @Test
    void aRefusedAppendThatIsStored() {
        Append append = call(Request.ANY_POSITION);
        history.refused(append);

        breaks("P4", () -> history.delivered(0, List.of(stored(append, 0))));
    }

    @Test
    void aRetryThatIsStoredAgainWhateverTheClocksSay() {
        Append append = call(Request.ANY_POSITION);
        history.acknowledged(append, 0, 1);

        breaks("P6", () -> history.acknowledged(append, 1, 2));
        wrongClockUntilNanos = Long.MAX_VALUE;
        breaks("P6", () -> history.acknowledged(append, 2, 3));
    }

    @Test
    void aLateCallExcusesOnlyACopyThatCameAfterIt() {
        wrongClockUntilNanos = Long.MAX_VALUE;
        Append twice = call(Request.ANY_POSITION);
        history.acknowledged(twice, 0, 1);
        history.acknowledged(call(Request.ANY_POSITION), 2, 3);
        world.runFor(Duration.ofMinutes(5));
        history.called(twice);
        history.reachedANode(twice.events().getFirst().id());

        history.acknowledged(twice, 3, 4);
        breaks("P6", () -> history.read(4, 1, 1, false, List.of(stored(twice, 1))));
    }

    @Test
    void anAttemptThatWasSentInTimeAndArrivesLateExcusesNothing() {
        Append append = call(Request.ANY_POSITION);
        history.acknowledged(append, 0, 1);
        history.called(append);
        world.runFor(Duration.ofMinutes(5));
        history.reachedANode(append.events().getFirst().id());

        breaks("P6", () -> history.acknowledged(append, 1, 2));
    }

    @Test
    void stampsMustShowThatACopyCameLateThoughAClockWasWrongBefore() {
        wrongClockUntilNanos = world.nowNanos();
        world.runFor(Duration.ofMillis(1));
        Append append = call(Request.ANY_POSITION);
        history.delivered(0, List.of(stored(append, 0)));
        world.runFor(Duration.ofMinutes(5));
        history.called(append);
        history.reachedANode(append.events().getFirst().id());
        history.delivered(1, List.of(stored(append, 1)));

        breaks("P6", () -> history.endsAt(2));
    }

    @Test
    void aRetryThatConflictsWithItself() {
        Append append = call(0);
        history.acknowledged(append, 0, 1);
        history.called(append);

        breaks("P6", () -> history.conflicted(append, 1, 1));
    }

    @Test
    void aTailWithAGap() {
        breaks("P7", () -> history.delivered(0, List.of(stored(call(1), 1))));
    }

    @Test
    void aForgivenLossExcusesNothingBelowIt() {
        history.acknowledged(call(0), 0, 1);
        history.acknowledged(call(1), 1, 2);
        history.forgiveLossFrom(1);

        history.endsAt(1);
        breaks("P1", () -> history.endsAt(0));
    }

    @Test
    void aForgivenLossExcusesNoOtherPromise() {
        Append refused = call(Request.ANY_POSITION);
        history.read(0, 0, 1, false, List.of(stored(refused, 0)));
        history.forgiveLossFrom(1);

        breaks("P4", () -> history.refused(refused));
    }

    @Test
    void lostPositionsMayBeUsedOnceMore() {
        history.acknowledged(call(0), 0, 1);
        history.forgiveLossFrom(0);
        history.checkAgain(List.of(), 0);
        Append one = call(0);
        Append other = call(0);

        history.acknowledged(one, 0, 1);
        breaks("P1", () -> history.acknowledged(other, 0, 1));
    }

    @Test
    void aRecoveryThatDropsWhatTheCopyHeld() {
        Append uncommitted = call(0);
        history.forgiveLossFrom(0);
        history.checkAgain(List.of(uncommitted.events().getFirst().id()), 0);

        breaks("P1", () -> history.endsAt(0));
    }

    @Test
    void aWildClockExcusesNeitherAConditionalRetryNorLaterAppends() {
        wrongClockUntilNanos = Long.MAX_VALUE;
        Append conditional = call(0);
        history.acknowledged(conditional, 0, 1);
        history.called(conditional);
        breaks("P6", () -> history.conflicted(conditional, 1, 1));

        wrongClockUntilNanos = world.nowNanos();
        world.runFor(Duration.ofMillis(1));
        Append later = call(Request.ANY_POSITION);
        history.acknowledged(later, 1, 2);
        breaks("P6", () -> history.acknowledged(later, 2, 3));
    }

    @Test
    void aReadEndsTheStreamInsideAnAppend() {
        Append pair = call(0, 2);

        history.read(0, 0, 1, false, List.of(stored(pair, 0)));
        breaks("P1", () -> history.read(0, 0, 2, false, List.of(stored(pair, 0))));
        breaks("P1", () -> history.read(0, Request.END, 1, true, List.of(stored(pair, 0))));
        breaks("P2", () -> history.read(history.knownEnd(), 1, 1, false, List.of()));
    }

    @Test
    void anAppendTurnsOutToSpanAnEndThatWasTold() {
        Append pair = call(0, 2);
        history.toldEnd(0, 1);

        breaks("P1", () -> history.acknowledged(pair, 0, 2));
    }

    @Test
    void aLogEndsInsideAnAppend() {
        Append pair = call(0, 2);

        history.mayEndWith(pair.events().getLast().id(), () -> "a log");
        breaks("P1", () -> history.mayEndWith(pair.events().getFirst().id(), () -> "a log"));
    }

    @Test
    void aRecoveryForgetsOnlyTheIdsThatItsCopyLacks() {
        Append lacked = call(Request.ANY_POSITION);
        Append held = call(Request.ANY_POSITION);
        history.acknowledged(lacked, 0, 1);
        history.acknowledged(held, 1, 2);
        history.forgiveLossFrom(2);
        history.checkAgain(List.of(), 1);

        history.acknowledged(lacked, 2, 3);
        breaks("P6", () -> history.acknowledged(held, 3, 4));
    }

    private Append call(long expected) {
        return call(expected, 1);
    }

    private Append call(long expected, int count) {
        List<Event> batch = Stream.generate(() -> new Event(new UUID(0, ++events), "", new byte[0], new byte[0], false))
                .limit(count)
                .toList();
        Append append = history.prepare(batch, expected);
        history.called(append);
        return append;
    }

    private static StoredEvent stored(Append append, long position) {
        return new StoredEvent(position, 0, append.events().getFirst());
    }

    private static void breaks(String promise, ThrowingCallable news) {
        assertThatThrownBy(news).isInstanceOf(Violation.class).hasMessageStartingWith(promise);
    }
}
