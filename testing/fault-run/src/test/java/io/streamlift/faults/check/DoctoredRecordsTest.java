package io.streamlift.faults.check;

import static io.streamlift.faults.check.Story.ANY;
import static io.streamlift.faults.check.Story.SECOND;
import static io.streamlift.faults.check.Story.STREAM;
import static io.streamlift.faults.check.Story.run;
import static io.streamlift.faults.history.Outcome.LOST;
import static io.streamlift.faults.history.Outcome.NO_SUCH_STREAM;
import static io.streamlift.faults.history.Outcome.OK;
import static io.streamlift.faults.history.Outcome.REFUSED;
import static io.streamlift.faults.history.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every check can fail, and every excuse ends where the documented limit does. */
class DoctoredRecordsTest {
    @TempDir
    Path dir;

    @Test
    void aSoundRecordPasses() {
        Story story = story().tail(1, 1).delivery(1, 1, 2).conflict(3, 0, 3);
        story.failed(4, 1, ANY, UNKNOWN).failed(5, 1, ANY, UNKNOWN).failed(6, 1, ANY, REFUSED);
        story.read(0, 0, 1, 2).read(2, 2, 5).read(7).read(ANY, true, OK, run(3, -1, 5, 2, 1, 0));
        story.acknowledged(5, 1, ANY, 3)
                .acknowledged(1, 2, ANY, 1)
                .delivery(3, 5)
                .tailEnd(4, "");
        passes(story.endsWith(0, 1, 2, 5));
    }

    @Test
    void acknowledgedEventsMustStayInPlace() {
        breaks(
                "P1 two appends hold position 3",
                story().acknowledged(3, 1, ANY, 3).endsWith(0, 1, 2));
        breaks("P1 an answer shows at most 1 events", story().ending(OK, run(0, 1, 0), List.of(1)));
        breaks("P1 an answer shows at most 0 events", story().ending(NO_SUCH_STREAM, List.of(), List.of(1)));
        breaks("P1 an append is ahead of", story().acknowledged(3, 1, ANY, 4).acknowledged(4, 1, ANY, 3));
        breaks("P1 an append was not given one position", story().call("java", 3, 2, ANY, OK, 3, 4));
    }

    @Test
    void anAppendMustBeWhole() {
        breaks(
                "P1 the stream ended at 4, inside",
                story().failed(3, 2, ANY, UNKNOWN).read(3, 3));
        breaks(
                "P1 an append lacks its first events",
                story().failed(3, 5, ANY, UNKNOWN).read(3, 7));
    }

    @Test
    void readsMustBeFresh() {
        breaks("P2 an answer shows at most 1 events", story().read(0, 0));
        breaks("P2 an answer shows at most 2 events", story().read(2));
        breaks("P2 an answer shows at most 1 events", story().read(ANY, true, OK, run(0, -1, 0)));
        breaks("P2 an answer shows at most 0 events", story().read(0, false, NO_SUCH_STREAM, List.of()));
        breaks(
                "P2 an answer shows at most 3",
                story().failed(3, 1, ANY, UNKNOWN).read(3, 3).read(0, 0, 1, 2));
    }

    @Test
    void readsMustBeTheRunAskedFor() {
        String gap = "P2 a read is not the gap-free run";
        breaks(gap, story().read(0, false, OK, run(0, 2, 0, 2)));
        breaks(gap, story().read(0, false, OK, run(1, 1, 1, 2)));
        breaks(gap, story().read(ANY, true, OK, run(2, -1, 2, 1)));
        breaks(gap, story().read(1, true, OK, run(2, -1, 2, 1, 0)));
    }

    @Test
    void readsMustShowOnlyWhatWasCommitted() {
        breaks("P2 position 3 holds what was never written", story().read(3, 42));
        breaks("P2 position 0 holds what was never written", story().read(0, Entry.GARBLED, 1, 2));
        Story uncommitted =
                story().failed(3, 1, ANY, UNKNOWN).failed(4, 1, ANY, UNKNOWN).read(3, 3);
        breaks("P2 two appends hold position 3", uncommitted.endsWith(0, 1, 2, 4));
    }

    @Test
    void aPositionHasOneWinner() {
        breaks(
                "P3 two appends hold position 3",
                story().acknowledged(3, 1, 3, 3).acknowledged(4, 1, 3, 3));
        breaks("P3 an append is not at the position it expected", story().acknowledged(3, 1, 1, 3));
    }

    @Test
    void conflictsMustComeFromCommittedState() {
        breaks("P3 a conflict was reported where there was none", story().conflict(3, 3, 3));
        breaks("P3 an answer shows at most 1 events", story().conflict(3, 3, 1));
        breaks("P3 an answer counts 9 events", story().conflict(3, 3, 9).endsWith(0, 1, 2));
        breaks(
                "P3 an answer counts events sent only later",
                story().conflict(3, 3, 4).endsWith(0, 1, 2));
    }

    @Test
    void delaysCountOnlyWhileNothingExcusesThem() {
        breaks("P4", slowAppend(3 * SECOND, 20 * SECOND, true));
        passes(slowAppend(3 * SECOND, SECOND, true));
        passes(slowAppend(3 * SECOND, 20 * SECOND, false));
        breaks("AVAILABILITY", slowAppend(6 * SECOND, 20 * SECOND, false));
        breaks("AVAILABILITY", story().add(new Entry.Span(0, SECOND, false)).failed(3, 1, ANY, REFUSED));
        breaks("AVAILABILITY", story().add(new Entry.Span(0, SECOND, false)).failed(3, 1, 3, UNKNOWN));
    }

    @Test
    void onlyAFreshConflictDuringAFaultMayBeInDoubt() {
        Entry fault = new Entry.Span(0, SECOND, false);
        passes(story().add(fault).conflictInDoubt(3, 4, 3).endsWith(0, 1, 2));
        breaks("AVAILABILITY", story().add(fault).failed(3, 1, 4, UNKNOWN));
        breaks("AVAILABILITY", story().add(fault).conflictInDoubt(3, 4, 1));
        breaks("AVAILABILITY", story().add(fault).conflictInDoubt(3, 2, 3));
        breaks("AVAILABILITY", story().add(new Entry.Span(0, SECOND, true)).conflictInDoubt(3, 4, 3));
    }

    @Test
    void aRetryMustGetItsFirstAnswer() {
        breaks("P6 an append is at position 1 and at 3", story().acknowledged(1, 2, ANY, 3));
        breaks(
                "P6 an append is at position 4 and at 3",
                story().failed(3, 1, ANY, UNKNOWN).acknowledged(3, 1, ANY, 4).read(3, 3, 3));
        breaks("P6 a retry was told of a conflict with itself", story().conflict(0, 0, 3));
    }

    @Test
    void aTailMustGiveEveryEventOnceInOrder() {
        breaks(
                "P7 a tail gave position 2 for 1",
                story().tail(0, 0).delivery(0, 0).delivery(2, 2));
        breaks(
                "P7 a tail gave position 0 for 1",
                story().tail(0, 0).delivery(0, 0).delivery(0, 0));
        breaks("P7 a tail did not start where", story().tail(0, 1));
        breaks("P7 an answer shows at most 1 events", story().tail(ANY, 1));
        breaks("P7 a tail opened twice", story().tail(0, 0).tail(0, 0));
        breaks(
                "P7 a tail that was not open",
                story().tail(0, 0).tailEnd(ANY, "gone").delivery(0, 0));
    }

    @Test
    void aTailMustNotGoSilent() {
        breaks(
                "P7 a tail went silent at position 1",
                story().tail(0, 0).delivery(0, 0).tailEnd(3, ""));
        breaks("P7 a tail neither opened nor failed", story().tailEnd(3, ""));
        breaks(
                "P7 a tail owed position 0",
                story().tail(0, 0).pass(100 * SECOND).delivery(0, 0));
        passes(story().tail(0, 0).tailEnd(ANY, "no node serves it").endsWith(0, 1, 2));
        passes(story().tail(3, 3).pass(100 * SECOND).tailEnd(3, "").endsWith(0, 1, 2));
    }

    @Test
    void noMustMeanNo() {
        breaks(
                "REFUSAL an append that was turned down",
                story().failed(3, 1, ANY, REFUSED).endsWith(0, 1, 2, 3));
        breaks(
                "REFUSAL an event was seen before",
                story().failed(3, 1, ANY, REFUSED).read(3, 3).acknowledged(3, 1, ANY, 3));
        breaks("REFUSAL a valid request", story().failed(3, 1, ANY, Outcome.UNEXPECTED));
    }

    @Test
    void onlyASmallQuorumWithAHarmedDiskMayBeLost() {
        passes(story().add(new Entry.Harm(0, 1)).ending(LOST, List.of(), List.of(1, 2)));
        breaks("LOSS", story().add(new Entry.Harm(0, 1)).ending(LOST, List.of(), List.of(1, 2, 3)));
        breaks("LOSS", story().add(new Entry.Harm(0, 1)).ending(LOST, List.of(), List.of(2)));
        breaks("LOSS", story().add(new Entry.Harm(SECOND, 1)).ending(LOST, List.of(), List.of(1)));
        breaks("P2", story().add(new Entry.Harm(0, 1)).read(0, 0).ending(LOST, List.of(), List.of(1)));
    }

    @Test
    void anOldDiskExcusesNoEventThatGoesUnnoticed() {
        breaks(
                "P1",
                story().acknowledged(3, 1, ANY, 3).add(new Entry.Harm(0, 1)).endsWith(0, 1, 2));
    }

    @Test
    void aWrongClockExcusesNoDuplicate() {
        breaks("P6", storedTwice(ANY, new Entry.WrongClock(2 * SECOND, 3 * SECOND, 31 * SECOND)));
        breaks("P6", storedTwice(ANY, new Entry.WrongClock(2 * SECOND, 3 * SECOND, 30 * SECOND)));
        breaks("P6", storedTwice(ANY, new Entry.WrongClock(0, SECOND / 2, 31 * SECOND)));
        breaks("P6", storedTwice(3, new Entry.WrongClock(2 * SECOND, 3 * SECOND, 31 * SECOND)));
    }

    @Test
    void everyStreamMustRecover() {
        breaks("RECOVERY the stream could not be read back", story().ending(REFUSED, List.of(), List.of(1)));
        breaks("RECOVERY the stream accepted no append", story().ending(OK, run(0, 1, 0, 1, 2), List.of(1)));
        breaks("RECOVERY the stream was left", story().add(new Entry.Ending(STREAM, 9, List.of(1), true, List.of())));
        breaks(
                "RECOVERY the stream was left",
                story().add(new Entry.Ending(STREAM, 9, List.of(1), false, List.of("n"))));
    }

    @Test
    void anUnmetExpectationOrAnUnfinishedRecordFails() {
        for (Promise promise : List.of(Promise.P5, Promise.RECOVERY, Promise.WAVES, Promise.PROCESSES)) {
            breaks(promise + " expected that", story().add(new Entry.Expectation(9, promise, false, "all is well")));
        }
        breaks("RECORD the run broke off", story());
        breaks("RECORD the stream was not read back", story().add(new Entry.Finished(9)));
        breaks("RECORD a tail has no end", story().tail(0, 0).endsWith(0, 1, 2));
    }

    private Story story() {
        return new Story(dir);
    }

    private Story slowAppend(long micros, long spanMicros, boolean calm) {
        Story story = story().add(new Entry.Span(0, spanMicros, calm));
        long start = story.tick();
        story.add(new Entry.Append(STREAM, "java", start, story.pass(micros).tick(), 3, 1, ANY, OK, 3, 4, ""));
        return story.pass(spanMicros).endsWith(0, 1, 2, 3);
    }

    private Story storedTwice(long expected, Entry.WrongClock wrong) {
        Story story = story().add(wrong).pass(SECOND).acknowledged(3, 1, expected, 3);
        return story.pass(3 * SECOND).acknowledged(3, 1, expected, 4).endsWith(0, 1, 2, 3, 3);
    }

    private static void passes(Story story) {
        assertThat(story.violations()).isEmpty();
    }

    private static void breaks(String violation, Story story) {
        assertThat(story.violations()).anyMatch(found -> found.startsWith(violation));
    }
}
