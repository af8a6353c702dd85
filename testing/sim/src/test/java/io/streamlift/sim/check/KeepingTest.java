package io.streamlift.sim.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Shows that the check of P8 can fail, and that it does not excuse more than it should. */
class KeepingTest {
    private static final int END = 10;

    private final World world = new World(0, Trace.OFF);
    private long unmeasuredMillis;
    private boolean fastTimer;
    private final StreamHistory history = new StreamHistory(world, StreamName.of("s"), new Timing() {
        @Override
        public long unmeasuredMillis(long sinceNanos) {
            return sinceNanos == 0 ? unmeasuredMillis : 0;
        }

        @Override
        public boolean hasHadAFastTimer() {
            return fastTimer;
        }
    });
    private final Keeping keeping = history.keeping();
    private final List<StoredEvent> events = new ArrayList<>();

    KeepingTest() {
        IntStream.range(0, END).forEach(_ -> append());
    }

    @Test
    void aDeletedEventIsShownOnlyToACallThatBeganBefore() {
        Keeping.Outset early = keeping.outset();
        change(new RetentionChange(4, null, false), Retention.EVERYTHING.from(4));

        keeping.read(early, 0, 1, false, events.subList(0, 1));
        keeping.read(keeping.outset(), 0, 1, false, events.subList(4, 5));
        breaks("came back", () -> keeping.read(keeping.outset(), 3, 1, false, events.subList(3, 4)));
        breaks("came back", () -> keeping.delivered(keeping.outset(), 3, events.subList(3, 4)));
    }

    @Test
    void moreIsSkippedThanHasGone() {
        change(limits(Retention.UNLIMITED, 6), new Retention(0, Retention.UNLIMITED, 6, false));

        keeping.subscribed(keeping.outset(), 0, 4);
        breaks("skipped to 5", () -> keeping.subscribed(keeping.outset(), 0, 5));
        breaks("began at 5", () -> keeping.read(keeping.outset(), 0, 1, false, events.subList(5, 6)));
        breaks("stopped short", () -> keeping.read(keeping.outset(), Request.END, 9, true, events.subList(5, END)));
        breaks("an empty page", () -> keeping.read(keeping.outset(), 0, 1, false, List.of()));
    }

    @Test
    void anEventGoesBeforeItsTimeOrStaysAfterIt() {
        change(limits(100_000, Retention.UNLIMITED), new Retention(0, 100_000, Retention.UNLIMITED, false));

        breaks("skipped to 1", () -> keeping.subscribed(keeping.outset(), 0, 1));
        world.runFor(Duration.ofSeconds(140));
        breaks("expired", () -> keeping.read(keeping.outset(), 0, 1, false, events.subList(0, 1)));
    }

    @Test
    void anEventMayStayOnlyForASecondAndTheTimeThatWasNotMeasured() {
        change(limits(100_000, Retention.UNLIMITED), new Retention(0, 100_000, Retention.UNLIMITED, false));
        unmeasuredMillis = 40_000;
        world.runFor(Duration.ofSeconds(20));

        world.runFor(Duration.ofMinutes(2));
        keeping.read(keeping.outset(), 0, 1, false, events.subList(0, 1));
        world.runFor(Duration.ofMillis(1_100));
        breaks("expired", () -> keeping.read(keeping.outset(), 0, 1, false, events.subList(0, 1)));
    }

    @Test
    void onlyAFastTimerLetsAnEventGoEarlyAndOnlyByASecond() {
        change(limits(100_000, Retention.UNLIMITED), new Retention(0, 100_000, Retention.UNLIMITED, false));
        fastTimer = true;
        world.runFor(Duration.ofMillis(98_900));
        breaks("skipped to 1", () -> keeping.subscribed(keeping.outset(), 0, 1));

        world.runFor(Duration.ofMillis(1_099));
        keeping.subscribed(keeping.outset(), 0, 1);
        fastTimer = false;
        breaks("skipped to 1", () -> keeping.subscribed(keeping.outset(), 0, 1));
    }

    @Test
    void aFaultBeforeAnEventExcusesNothing() {
        change(limits(100_000, Retention.UNLIMITED), new Retention(0, 100_000, Retention.UNLIMITED, false));
        unmeasuredMillis = 100_000;
        world.runFor(Duration.ofMinutes(5));
        append();

        world.runFor(Duration.ofSeconds(105));
        breaks("expired", () -> keeping.read(keeping.outset(), END, 1, false, events.subList(END, END + 1)));
    }

    /** The events are so close to their limit that by their age alone they may be shown or skipped. */
    @Test
    void whatAReadHasSkippedIsShownOnlyToACallThatBeganBefore() {
        change(limits(100_000, Retention.UNLIMITED), new Retention(0, 100_000, Retention.UNLIMITED, false));
        world.runFor(Duration.ofSeconds(100));
        Keeping.Outset early = keeping.outset();

        keeping.read(keeping.outset(), 0, 1, false, events.subList(4, 5));
        keeping.read(early, 0, 1, false, events.subList(0, 1));
        keeping.read(keeping.outset(), 4, 1, false, events.subList(4, 5));
        breaks("skipped all below 4", () -> keeping.read(keeping.outset(), 3, 1, false, events.subList(3, 4)));
        breaks("skipped all below 4", () -> keeping.delivered(keeping.outset(), 3, events.subList(3, 4)));

        keeping.read(keeping.outset(), 0, 1, false, List.of());
        breaks("skipped all below 10", () -> keeping.read(keeping.outset(), 9, 1, false, events.subList(9, END)));
    }

    @Test
    void liftingACountBringsBackWhatItTookMeanwhile() {
        change(limits(Retention.UNLIMITED, Retention.UNLIMITED), Retention.EVERYTHING);
        change(limits(Retention.UNLIMITED, 6), new Retention(0, Retention.UNLIMITED, 6, false));
        keeping.called(limits(Retention.UNLIMITED, Retention.UNLIMITED), Request.ANY_POSITION);
        append();
        keeping.outset();
        keeping.recorded(Retention.EVERYTHING);

        keeping.read(keeping.outset(), 5, 1, false, events.subList(5, 6));
        breaks("came back", () -> keeping.read(keeping.outset(), 4, 1, false, events.subList(4, 5)));
    }

    @Test
    void liftingAnAgeLimitBringsBackWhatHadExpired() {
        change(limits(100_000, Retention.UNLIMITED), new Retention(0, 100_000, Retention.UNLIMITED, false));
        world.runFor(Duration.ofSeconds(140));
        keeping.called(limits(Retention.UNLIMITED, Retention.UNLIMITED), Request.ANY_POSITION);

        breaks("expired", () -> keeping.recorded(Retention.EVERYTHING.from(END - 1)));
    }

    @Test
    void theRecordChangesInAWayThatNobodyAskedFor() {
        change(new RetentionChange(Request.END, null, false), Retention.EVERYTHING.from(END));
        world.runFor(Duration.ofMillis(1));
        append();

        breaks("nobody asked", () -> keeping.recorded(Retention.EVERYTHING.from(END + 1)));
        breaks("nobody asked", () -> keeping.recorded(new Retention(END, 0, 1, false)));
        breaks("nobody asked", () -> keeping.recorded(new Retention(END, 0, 0, true)));
        breaks("went from", () -> keeping.recorded(Retention.EVERYTHING));
    }

    @Test
    void aConditionalDeletionReachesPastItsPosition() {
        keeping.called(new RetentionChange(Request.END, null, false), END);
        append();

        breaks("nobody asked", () -> keeping.recorded(Retention.EVERYTHING.from(END + 1)));
        keeping.recorded(Retention.EVERYTHING.from(END));
    }

    @Test
    void aConditionalDeletionForGoodTakesAnAppendThatWasAcknowledgedBefore() {
        keeping.ended(keeping.called(new RetentionChange(Request.END, null, true), END), failure(ErrorCode.UNKNOWN));
        append();

        breaks("on condition", () -> keeping.recorded(new Retention(END, 0, 0, true)));
    }

    @Test
    void anAppendIsAcknowledgedPastAConditionalDeletionForGood() {
        keeping.ended(keeping.called(new RetentionChange(Request.END, null, true), END), failure(ErrorCode.UNKNOWN));
        keeping.recorded(new Retention(END, 0, 0, true));

        breaks("on condition", this::append);
    }

    @Test
    void aChangeThatWasDeniedTakesEffect() {
        keeping.ended(keeping.called(new RetentionChange(4, null, false), END), failure(ErrorCode.REFUSED));
        breaks("nobody asked", () -> keeping.recorded(Retention.EVERYTHING.from(4)));

        Change change = keeping.called(new RetentionChange(4, null, false), END);
        keeping.recorded(Retention.EVERYTHING.from(4));
        breaks("took effect", () -> keeping.ended(change, new Response.WrongPosition(0, END + 1)));
    }

    @Test
    void everyCallThatCanHaveMadeAChangeIsAnsweredWithAnError() {
        Change one = keeping.called(limits(0, 6), Request.ANY_POSITION);
        Change other = keeping.called(limits(0, 6), Request.ANY_POSITION);
        keeping.recorded(new Retention(0, 0, 6, false));

        keeping.ended(one, failure(ErrorCode.LOST));
        breaks("took effect", () -> keeping.ended(other, failure(ErrorCode.DELETED)));
    }

    @Test
    void aChangeThatEndedUnknownOutlivesItsEpoch() {
        keeping.ended(keeping.called(new RetentionChange(4, null, false), END), failure(ErrorCode.UNKNOWN));
        keeping.ended(keeping.called(new RetentionChange(6, null, false), END), failure(ErrorCode.UNKNOWN));
        keeping.recorded(Retention.EVERYTHING.from(4));

        breaks("nobody asked", () -> keeping.recorded(Retention.EVERYTHING.from(6)));
    }

    @Test
    void aChangeThatEndedUnknownOutlivesTheCreationOfItsStreamAndNoMore() {
        keeping.ended(keeping.called(limits(35_000, 0), Request.ANY_POSITION), failure(ErrorCode.UNKNOWN));
        keeping.ended(keeping.called(limits(1_000, 0), Request.ANY_POSITION), failure(ErrorCode.UNKNOWN));
        breaks("was created with", () -> keeping.created(new Retention(0, 35_000, 0, false)));
        keeping.created(Retention.EVERYTHING);

        keeping.recorded(new Retention(0, 35_000, 0, false));
        breaks("nobody asked", () -> keeping.recorded(new Retention(0, 1_000, 0, false)));
    }

    @Test
    void afterARollbackACountTakesNoMoreThanTheUncheckedAppendsAllow() {
        change(limits(0, 2), new Retention(0, 0, 2, false));
        history.forgiveLossFrom(4);
        history.checkAgainAfterRollback();

        keeping.subscribed(keeping.outset(), 0, END - 2);
        breaks("skipped", () -> keeping.subscribed(keeping.outset(), 0, END - 1));

        history.endsAt(6);
        breaks("skipped", () -> keeping.subscribed(keeping.outset(), 0, 5));
    }

    @Test
    void afterAForcedRecoveryACountIsMeasuredFromTheRecoveredEnd() {
        change(limits(0, 2), new Retention(0, 0, 2, false));
        history.forgiveLossFrom(4);
        history.checkAgain(List.of(), 0);

        breaks("skipped", () -> keeping.subscribed(keeping.outset(), 0, 3));
    }

    @Test
    void aStreamIsSaidToBeDeletedTooEarlyOrNotAtAll() {
        breaks("said to be deleted", keeping::saidDeleted);
        change(new RetentionChange(Request.END, null, true), new Retention(END, 0, 0, true));

        breaks("as if it had not been", () -> keeping.read(keeping.outset(), 0, 1, false, List.of()));
    }

    private void append() {
        int position = events.size();
        Event event = new Event(new UUID(0, position), "", new byte[0], new byte[0], false);
        Append append = history.prepare(List.of(event), Request.ANY_POSITION);
        history.called(append);
        history.acknowledged(append, position, position + 1L);
        events.add(new StoredEvent(position, 0, event));
    }

    private void change(RetentionChange change, Retention outcome) {
        Change asked = keeping.called(change, Request.ANY_POSITION);
        keeping.recorded(outcome);
        StreamRecord record = new StreamRecord(2, NodeList.of(1), NodeList.EMPTY, outcome);
        Response.Retained answer = new Response.Retained(0, record, outcome.firstKept(events.size()), events.size());
        keeping.retained(asked, answer);
        keeping.ended(asked, answer);
    }

    private static Response failure(ErrorCode code) {
        return new Response.Failure(0, code, "");
    }

    private static RetentionChange limits(long maxAgeMillis, long maxCount) {
        return new RetentionChange(0, new RetentionChange.Limits(maxAgeMillis, maxCount), false);
    }

    private static void breaks(String evidence, ThrowingCallable answer) {
        assertThatThrownBy(answer).isInstanceOf(Violation.class).hasMessageContaining(evidence);
    }
}
