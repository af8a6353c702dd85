package io.streamlift.faults.check;

import static io.streamlift.faults.check.Story.ANY;
import static io.streamlift.faults.check.Story.SECOND;
import static io.streamlift.faults.check.Story.run;
import static io.streamlift.faults.history.Change.LOOK;
import static io.streamlift.faults.history.Change.UNLIMITED;
import static io.streamlift.faults.history.Change.delete;
import static io.streamlift.faults.history.Change.limit;
import static io.streamlift.faults.history.Change.truncate;
import static io.streamlift.faults.history.Outcome.CONFLICT;
import static io.streamlift.faults.history.Outcome.DELETED;
import static io.streamlift.faults.history.Outcome.NO_SUCH_STREAM;
import static io.streamlift.faults.history.Outcome.OK;
import static io.streamlift.faults.history.Outcome.REFUSED;
import static io.streamlift.faults.history.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Outcome;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every check of P8 can fail. Each story starts with three events, whose numbers are their positions. */
class DoctoredDeletionsTest {
    private static final String TAKEN = "P8 events below";
    private static final String SHOWN = "P8 position";
    private static final String BEYOND = "P8 a conditional deletion for good took events beyond";
    private static final String SERVED = "P8 the stream was served after it was deleted";

    @TempDir
    Path dir;

    @Test
    void aSoundRecordPasses() {
        Story story = story().change(truncate(1, ANY), OK, 1, 3).tail(0, 0).delivery(1, 1, 2);
        from(story, 0, 1, 2).change(delete(false, 2), CONFLICT, ANY, 3).change(delete(false, 3), OK, 3, 3);
        story.read(0).acknowledged(1, 2, ANY, 1).acknowledged(3, 4, 3, 3).change(limit(2, UNLIMITED), OK, 5, 7);
        story.read(ANY, true, OK, run(6, -1, 6, 5)).delivery(5, 5, 6).change(delete(true, 7), UNKNOWN);
        passes(gone(story.failed(7, 1, ANY, DELETED).tailEnd(ANY, "deleted")));
    }

    @Test
    void whatWasDeletedMustNotBeShown() {
        breaks(SHOWN, story().change(truncate(1, ANY), OK).read(0, 0, 1, 2));
        breaks(SHOWN, story().change(delete(false, ANY), OK).read(2, true, OK, run(2, -1, 2)));
        breaks(SHOWN, story().change(truncate(1, ANY), OK).tail(0, 0).delivery(0, 0));
        breaks(SHOWN, story().change(truncate(2, ANY), OK).change(LOOK, OK, 1, 3));
        breaks(SHOWN, from(story().change(truncate(1, ANY), UNKNOWN), 0, 1, 2).read(0, 0, 1, 2));
        breaks("P8 a change's answer keeps", story().change(truncate(2, ANY), OK, 1, 3));
    }

    @Test
    void aTailThatWasOpenMayStillDeliverThem() {
        passes(ended(
                story().tail(0, 0).change(truncate(3, ANY), OK).delivery(0, 0).tailEnd(3, ""), 3));
    }

    @Test
    void nothingMayGoThatWasNotAskedTo() {
        breaks(TAKEN, from(story(), 0, 1, 2));
        breaks(TAKEN, from(story().change(truncate(1, ANY), OK), 0, 2));
        breaks(TAKEN, story().change(truncate(1, ANY), OK).read(1));
        breaks(TAKEN, story().change(truncate(1, ANY), OK).read(ANY, true, OK, run(2, -1, 2)));
        breaks(TAKEN, story().change(truncate(1, ANY), OK).read(ANY, true, OK, List.of()));
        breaks(TAKEN, story().change(truncate(1, ANY), OK, 2, 3));
        breaks(TAKEN, story().change(delete(false, ANY), REFUSED).read(0));
        breaks(TAKEN, story().change(delete(false, 1), CONFLICT, ANY, 3).read(0));
        breaks(
                TAKEN,
                story().change(delete(false, ANY), OK)
                        .acknowledged(3, 1, ANY, 3)
                        .read(0));
        breaks(
                "P7 a tail gave position 2 for 0",
                story().change(truncate(1, ANY), OK).tail(0, 0).delivery(2, 2));
        breaks(
                "P7 a tail went silent",
                story().change(truncate(1, ANY), OK).tail(0, 0).tailEnd(3, ""));
    }

    @Test
    void aConditionalDeletionInDoubtMustNotTakeLaterAppends() {
        breaks(BEYOND, gone(story().change(delete(true, 3), UNKNOWN).acknowledged(3, 1, ANY, 3)));
        breaks(
                BEYOND,
                gone(story().change(delete(true, 3), UNKNOWN)
                        .failed(3, 1, ANY, UNKNOWN)
                        .read(3, 3)));
        breaks(BEYOND, story().change(delete(true, 1), OK));
        breaks(
                TAKEN,
                story().change(delete(false, 3), UNKNOWN)
                        .acknowledged(3, 1, ANY, 3)
                        .read(0));
        passes(gone(story().change(delete(true, 3), UNKNOWN).failed(3, 1, ANY, UNKNOWN)));
        passes(gone(story().change(delete(true, ANY), UNKNOWN).acknowledged(3, 1, ANY, 3)));
    }

    @Test
    void conditionsMustBeJudgedByTheStreamsEnd() {
        breaks("P8 a change was made though", story().change(delete(false, 1), OK));
        breaks("P8 a change was told of a conflict", story().change(delete(false, 3), CONFLICT, ANY, 3));
        breaks("P8 an answer shows at most 1", story().change(delete(false, 3), CONFLICT, ANY, 1));
    }

    @Test
    void aDeletionForGoodNeedsACauseAndLasts() {
        breaks("P8 the stream is deleted for good, which nobody was", gone(story().change(delete(true, 3), REFUSED)));
        breaks("P8 the stream is deleted for good, which nobody asked", gone(new Story(dir)));
        breaks(SERVED, story().change(delete(true, 3), OK).read(0));
        breaks(SERVED, story().change(delete(true, ANY), OK).acknowledged(3, 1, ANY, 3));
        breaks(SERVED, story().change(delete(true, 3), OK).tail(0, 0).delivery(0, 0));
        breaks(SERVED, gone(story().change(delete(true, 3), UNKNOWN)).read(0, false, NO_SUCH_STREAM, List.of()));
        breaks(
                "P7 a tail went silent",
                story().tail(3, 3).change(delete(true, 3), OK).tailEnd(Long.MAX_VALUE, ""));
    }

    @Test
    void onlyARetryOfWhatWasStoredBeforeMayStillBeAcknowledged() {
        passes(gone(story().change(delete(true, 3), OK).acknowledged(1, 2, ANY, 1)));
        breaks(
                SERVED,
                story().failed(3, 1, ANY, REFUSED).change(delete(true, ANY), OK).acknowledged(3, 1, ANY, 3));
        breaks(
                BEYOND,
                story().failed(3, 1, ANY, UNKNOWN).change(delete(true, 3), OK).acknowledged(3, 1, ANY, 3));
    }

    @Test
    void anAppendThatWasAnsweredDeletedMustNotHaveBeenStored() {
        breaks("REFUSAL an append that was turned down is stored", heardThenDeleted(DELETED));
        passes(heardThenDeleted(UNKNOWN));
    }

    /** A subscriber gets an append's event, the stream is deleted for good, and only then is the append answered. */
    private Story heardThenDeleted(Outcome answer) {
        Story story = story().tail(3, 3);
        long sent = story.tick();
        story.delivery(3, 3).change(delete(true, ANY), OK);
        story.add(new Entry.Append(story.stream, "java", sent, story.tick(), 3, 1, ANY, answer, ANY, ANY, ""));
        return gone(story.tailEnd(ANY, "deleted"));
    }

    @Test
    void onlyWhatAnAgeTookMayReturnWhileANewLimitIsBeingSet() {
        Story aged = story().change(limit(UNLIMITED, 5), OK).change(limit(UNLIMITED, UNLIMITED), UNKNOWN);
        passes(ended(aged.pass(7 * SECOND).read(0).read(0, 0, 1, 2), 3));
        Story lifted = counted().change(limit(UNLIMITED, UNLIMITED), UNKNOWN).acknowledged(4, 1, ANY, 4);
        breaks(SHOWN, from(from(lifted, 0, 3, 4), 0, 2, 3, 4));
    }

    @Test
    void positionsMustNotBeUsedAgain() {
        Story deleted = story().change(delete(false, 3), OK, 3, 3);
        breaks("P1 two appends hold position 1", deleted.acknowledged(3, 1, ANY, 1));
        breaks(
                "P6 an append is at position 1 and at 3",
                story().change(delete(false, 3), OK).acknowledged(1, 2, ANY, 3));
        breaks(
                "P2 an answer shows at most 0",
                story().change(delete(false, 3), OK).read(0, false, NO_SUCH_STREAM, List.of()));
    }

    @Test
    void aCountKeepsExactlySoManyAndLiftingItBringsNothingBack() {
        breaks(SHOWN, from(counted(), 0, 1, 2, 3));
        breaks(TAKEN, from(counted(), 0, 3));
        breaks(SHOWN, from(counted().change(limit(UNLIMITED, UNLIMITED), OK), 0, 1, 2, 3));
        Story lifted = counted().change(limit(UNLIMITED, UNLIMITED), OK).acknowledged(4, 1, ANY, 4);
        breaks(TAKEN, from(lifted, 0, 3, 4));
        passes(ended(from(counted(), 0, 2, 3), 4));
    }

    @Test
    void anAgeTakesTheOldAndOnlyThose() {
        breaks(SHOWN, story().change(limit(UNLIMITED, 5), OK).pass(7 * SECOND).read(0, 0, 1, 2));
        breaks(TAKEN, story().change(limit(UNLIMITED, 5), OK).pass(3 * SECOND).read(0));
        passes(ended(story().change(limit(UNLIMITED, 5), OK).pass(7 * SECOND).read(0), 3));
    }

    @Test
    void aWrongClockExcusesNothing() {
        Entry wrong = new Entry.WrongClock(20 * SECOND, 25 * SECOND, 3600 * SECOND);
        Supplier<Story> young = () -> story().add(wrong).change(limit(UNLIMITED, 100), OK);
        breaks(TAKEN, young.get().pass(21 * SECOND).read(0));
        breaks(TAKEN, young.get().pass(19 * SECOND).read(0));
        breaks(TAKEN, young.get().pass(26 * SECOND).acknowledged(3, 1, ANY, 3).read(0));

        Supplier<Story> expired = () -> story().add(wrong)
                .change(limit(UNLIMITED, 5), OK)
                .pass(7 * SECOND)
                .read(0);
        breaks(SHOWN, expired.get().pass(14 * SECOND).read(0, 0, 1, 2));
        breaks(SHOWN, expired.get().pass(19 * SECOND).read(0, 0, 1, 2));

        Supplier<Story> stamped = () -> expired.get().pass(14 * SECOND).acknowledged(3, 1, ANY, 3);
        breaks(SHOWN, from(stamped.get().pass(7 * SECOND), 0, 3));
    }

    @Test
    void anEventMayBeLateOnlyByTheTimeInWhichNodesWereHarmed() {
        Function<String, Story> after = episode -> story().add(new Entry.Note(2 * SECOND, "episode", episode))
                .add(new Entry.Note(12 * SECOND, "episode", "CALM"))
                .change(limit(UNLIMITED, 5), OK);

        passes(ended(after.apply("PAUSE_NODE").pass(15 * SECOND).read(0, 0, 1, 2), 3));
        breaks(SHOWN, after.apply("PAUSE_NODE").pass(17 * SECOND).read(0, 0, 1, 2));
        breaks(SHOWN, after.apply("KILL_REGISTRY").pass(7 * SECOND).read(0, 0, 1, 2));
        Entry down = new Entry.Downtime(4 * SECOND, true);
        Entry up = new Entry.Downtime(8 * SECOND, false);
        breaks(SHOWN, after.apply("UPGRADE").pass(7 * SECOND).read(0, 0, 1, 2));
        breaks(SHOWN, after.apply("LATE_REGISTRY").pass(7 * SECOND).read(0, 0, 1, 2));
        passes(ended(
                after.apply("LATE_REGISTRY").add(down).add(up).pass(9 * SECOND).read(0, 0, 1, 2), 3));
        breaks(
                SHOWN,
                after.apply("LATE_REGISTRY").add(down).add(up).pass(11 * SECOND).read(0, 0, 1, 2));
        breaks(SHOWN, after.apply("ADD_AND_DRAIN").add(down).pass(7 * SECOND).read(0, 0, 1, 2));
        passes(ended(
                after.apply("CLOCK_STEPS").add(down).add(up).pass(9 * SECOND).read(0, 0, 1, 2), 3));
        breaks(
                SHOWN,
                after.apply("CLOCK_STEPS").add(down).add(up).pass(11 * SECOND).read(0, 0, 1, 2));
        breaks(TAKEN, after.apply("PAUSE_NODE").pass(49 * SECOND / 10).read(0));
    }

    @Test
    void harmToOtherNodesExcusesNoLateExpiry() {
        breaks(SHOWN, lateWhilePaused("other", 2));
        passes(ended(lateWhilePaused("own", 2), 3));
        passes(ended(lateWhilePaused("other", 3), 3));
    }

    /** The stream is seen on the node "own" in epoch 2, and later in the given one. */
    private Story lateWhilePaused(String node, int laterEpoch) {
        Story story = story().add(new Entry.Note(SECOND, "episode", "CALM"))
                .add(new Entry.Note(2 * SECOND, "episode", "PAUSE_NODE"))
                .add(new Entry.Hindered(2 * SECOND, List.of(node)))
                .change(limit(UNLIMITED, 5), OK);
        return story.add(new Entry.Placed(story.stream, SECOND, SECOND, 2, List.of("own")))
                .add(new Entry.Placed(story.stream, 9 * SECOND, 9 * SECOND, laterEpoch, List.of("own")))
                .pass(10 * SECOND)
                .read(0, 0, 1, 2);
    }

    @Test
    void aSecondCopyDoesNotCountTowardsALimit() {
        Supplier<Story> once = () -> story().add(new Entry.WrongClock(0, 100 * SECOND, 60 * SECOND))
                .change(limit(2, UNLIMITED), OK)
                .acknowledged(3, 1, ANY, 3);

        breaks(TAKEN, once.get().acknowledged(3, 1, ANY, 4).read(0, false, OK, run(4, 1, 3)));
        breaks(TAKEN, once.get().read(0, false, OK, run(3, 1, 3)).acknowledged(3, 1, ANY, 4));
    }

    @Test
    void aChangeInDoubtTakesNothingThatWasSentAfterIt() {
        Supplier<Story> deleted =
                () -> story().change(delete(false, ANY), UNKNOWN).acknowledged(3, 1, ANY, 3);
        passes(ended(from(deleted.get(), 0, 3), 4));
        breaks(TAKEN, deleted.get().read(0));

        Story lifted = story().change(limit(3, UNLIMITED), UNKNOWN).change(limit(UNLIMITED, UNLIMITED), OK);
        breaks(TAKEN, from(lifted.acknowledged(3, 1, ANY, 3), 0, 1, 2, 3));
    }

    @Test
    void readsMustStillBeFreshAndGapFree() {
        breaks("P2 a read is not the gap-free run", story().read(0, false, OK, run(0, 2, 0, 2)));
        breaks("P2 an answer shows at most 1", story().read(0, 0));
        breaks("P2 an answer shows at most 1", story().read(ANY, true, OK, run(0, -1, 0)));
    }

    private Story story() {
        return new Story(dir, "run/" + Entry.TRIMMED + "1");
    }

    /** Four events, of which two are kept. */
    private Story counted() {
        return story().change(limit(2, UNLIMITED), OK).acknowledged(3, 1, ANY, 3);
    }

    /** A forward read that asks for one position, and starts at the first of these events. */
    private static Story from(Story story, long asked, long... events) {
        return story.read(asked, false, OK, run(events[0], 1, events));
    }

    private static Story gone(Story story) {
        return story.ending(DELETED, List.of(), List.of(1, 2, 3));
    }

    /** Truncates what is left, and ends as a run does. */
    private static Story ended(Story story, long length) {
        story.change(truncate(length, ANY), OK).call(Entry.READ_BACK, 99, 1, ANY, OK, length, length + 1);
        return story.ending(OK, run(length, 1, 99), List.of(1, 2, 3));
    }

    private static void passes(Story story) {
        assertThat(story.violations()).isEmpty();
    }

    private static void breaks(String violation, Story story) {
        assertThat(story.violations()).anyMatch(found -> found.startsWith(violation));
    }
}
