package io.streamlift.faults.check;

import static io.streamlift.faults.check.Story.ANY;
import static io.streamlift.faults.check.Story.SECOND;
import static io.streamlift.faults.check.Story.STREAM;
import static io.streamlift.faults.check.Story.run;
import static io.streamlift.faults.history.Outcome.LOST;
import static io.streamlift.faults.history.Outcome.OK;
import static io.streamlift.faults.history.Outcome.REFUSED;
import static io.streamlift.faults.history.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Claim;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks of what the operator is told, and of what the operator does, can fail too. */
class DoctoredStatusesTest {
    @TempDir
    Path dir;

    @Test
    void aStreamMustServeWithoutANodeThatTheStatusSaidItCouldSpare() {
        for (Promise status : List.of(Promise.SAFE, Promise.PROVEN, Promise.HEALTHY, Promise.WAVES)) {
            passes(surveyed(status, Claim.SERVES, OK));
            breaks(status + " the status said SERVES", surveyed(status, Claim.SERVES, REFUSED));
            breaks(status + " the status said SERVES", surveyed(status, Claim.SERVES, LOST));
        }
    }

    @Test
    void theStreamsThatAreListedAsWaitingAreThoseThatWait() {
        passes(surveyed(Promise.WAITING, Claim.WAITS, UNKNOWN));
        breaks("WAITING the status said WAITS", surveyed(Promise.WAITING, Claim.WAITS, OK));
        breaks("WAITING the status said SERVES", surveyed(Promise.WAITING, Claim.SERVES, UNKNOWN));
        passes(story().add(new Entry.WaitingCount(9, 5, 5)).endsWith(0, 1, 2));
        breaks("WAITING more streams waited", story().add(new Entry.WaitingCount(9, 4, 5)));
    }

    @Test
    void theStreamsThatAreListedAsLostAreThoseThatAnswerSo() {
        passes(surveyed(Promise.LOST, Claim.LOST, LOST));
        breaks("LOST the status said LOST", surveyed(Promise.LOST, Claim.LOST, OK));
        breaks("LOST the status said LOST", surveyed(Promise.LOST, Claim.LOST, REFUSED));
        breaks("LOST the status said SERVES", surveyed(Promise.LOST, Claim.SERVES, LOST));
    }

    @Test
    void aRecoveryFromASoundCopyMustBringBackEveryEvent() {
        passes(recovered(List.of(1), true, 3).endsWith(0, 1, 2));
        breaks("P1", recovered(List.of(1), true, 1).endsWith(0));
        breaks(
                "LOSS a stream could not be recovered",
                recovered(List.of(1), true, ANY).ending(LOST, List.of(), List.of(1)));
    }

    @Test
    void anyOtherRecoveryMayGiveUpOnlyWhatLiesBeyondTheLengthThatItReports() {
        passes(recovered(List.of(1), false, 1).endsWith(0));
        passes(recovered(List.of(1), false, ANY).ending(LOST, List.of(), List.of(1)));
        breaks("P1", recovered(List.of(1), false, 3).endsWith(0));
        breaks("P1", recovered(List.of(1), false, 1).acknowledged(3, 1, ANY, 1).endsWith(0));
    }

    @Test
    void whatARecoveryGivesUpMustStillHaveMadeSense() {
        passes(recovered(story().acknowledged(3, 1, ANY, 3).read(3, 3), List.of(1), false, 1)
                .endsWith(0));
        breaks(
                "P2",
                recovered(story().acknowledged(3, 1, ANY, 3).read(3), List.of(1), false, 1)
                        .endsWith(0));
    }

    @Test
    void aRecoveryExcusesNeitherTheLossNorALaterOne() {
        breaks("LOSS", recovered(List.of(1, 2, 3), true, 3).endsWith(0, 1, 2));
        breaks("LOSS", recovered(List.of(2), true, 3).endsWith(0, 1, 2));
        breaks("LOSS", recovered(List.of(1), true, 3).failed(4, 1, ANY, LOST).endsWith(0, 1, 2));
    }

    @Test
    void aLongRunMustReadMostOfItsStreamsBackWhole() {
        String tooMany = "RECORD too many streams";
        passes(story().pass(600 * SECOND).endsWith(0, 1, 2));
        breaks(tooMany, story().add(new Entry.Harm(0, 1)).pass(600 * SECOND).ending(LOST, List.of(), List.of(1)));
        breaks(tooMany, recovered(List.of(1), false, 1).pass(600 * SECOND).endsWith(0));
    }

    @Test
    void soMustEachPartOfARunHoweverShort() {
        Story part = story().add(new Entry.PartOfRun(0, 1, 4)).add(new Entry.Harm(0, 1));
        breaks("RECORD too many streams", part.ending(LOST, List.of(), List.of(1)));
    }

    @Test
    void aTailOfASteadyStreamIsTimedDuringASingleFault() {
        String slow = "AVAILABILITY a tail";
        passes(tailedDuringAFault(4).delivery(3, 3).tailEnd(4, "").endsWith(0, 1, 2, 3));
        breaks(slow, tailedDuringAFault(6).delivery(3, 3));
        breaks(slow, tailedDuringAFault(40).tailEnd(ANY, "no node serves it"));
        breaks(slow, duringAFault().tail(3, 3).pass(6 * SECOND).tailEnd(ANY, "no node serves it"));
        breaks(slow, duringAFault().tail(3, 3).pass(11 * SECOND).tailEnd(ANY, "no node serves it"));
        passes(duringAFault()
                .tail(3, 3)
                .pass(15 * SECOND)
                .tailEnd(ANY, "no node serves it")
                .endsWith(0, 1, 2));
        breaks(slow, duringAFault().add(new Entry.TailOpened(STREAM, 1, "java-1", 9, 6 * SECOND, 3, 3)));
    }

    private Story story() {
        return new Story(dir);
    }

    private Story surveyed(Promise status, Claim claim, Outcome outcome) {
        Story story = story();
        return story.add(new Entry.Surveyed(STREAM, story.tick(), status, claim, outcome, ""))
                .endsWith(0, 1, 2);
    }

    /** The disk of node 1 is harmed, the stream answers "lost", and the operator recovers it. */
    private Story recovered(List<Integer> quorum, boolean whole, long length) {
        return recovered(story(), quorum, whole, length);
    }

    private static Story recovered(Story before, List<Integer> quorum, boolean whole, long length) {
        Story story = before.add(new Entry.Harm(0, 1)).read(0, false, LOST, run(0, 1));
        return story.add(new Entry.Recovery(STREAM, story.tick(), story.tick(), quorum, whole, length, ""));
    }

    private Story duringAFault() {
        return story().add(new Entry.Span(0, 9 * SECOND, false));
    }

    private Story tailedDuringAFault(int silentSeconds) {
        return duringAFault().tail(3, 3).acknowledged(3, 1, ANY, 3).pass(silentSeconds * SECOND);
    }

    private static void passes(Story story) {
        assertThat(story.violations()).isEmpty();
    }

    private static void breaks(String violation, Story story) {
        assertThat(story.violations()).anyMatch(found -> found.startsWith(violation));
    }
}
