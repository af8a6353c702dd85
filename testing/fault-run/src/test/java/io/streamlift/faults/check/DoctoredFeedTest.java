package io.streamlift.faults.check;

import static io.streamlift.faults.check.Story.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.News;
import io.streamlift.faults.history.Outcome;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each check of the feed and of erasures can fail. The group begins at position 3, and the read-back appends event 99. */
class DoctoredFeedTest {
    @TempDir
    Path dir;

    @Test
    void repeatsAndOlderEventsAreSound() {
        assertThat(ended(events(events(following(Story.STREAM), 2, 2, 3), 3, 3, 4, 99)))
                .isEmpty();
    }

    @Test
    void aGapBreaksTheOrder() {
        assertThat(ended(events(events(following(Story.STREAM), 4, 4), 3, 3, 4, 99)))
                .containsExactly("P10 a group was given a position before an earlier one");
    }

    @Test
    void theLastEventIsOwedToo() {
        assertThat(ended(events(following(Story.STREAM), 3, 3, 4)))
                .containsExactly("P10 a group was never given an acknowledged event");
    }

    @Test
    void anItemMustHaveTheEventThatWasStored() {
        assertThat(ended(events(following(Story.STREAM), 3, 4, 4, 99)))
                .containsExactly("P10 a position was shown with another event than was stored there");
    }

    @Test
    void aLimitIsNoTruncation() {
        Story story = following("run/" + Entry.TRIMMED + "1").change(Change.limit(100, 0), Outcome.OK);
        story.add(new Entry.Fed(story.stream, 1, story.tick(), News.TRUNCATED, 0, 2, List.of()));

        assertThat(ended(events(story, 3, 3, 4, 99)))
                .containsExactly("P10 a group was told TRUNCATED, which nobody had caused");
    }

    @Test
    void aTruncationIsOwed() {
        Story story = following("run/" + Entry.TRIMMED + "1").change(Change.truncate(2, ANY), Outcome.OK);

        assertThat(ended(events(story, 3, 3, 4, 99))).contains("P10 a group was never told of a deletion");
    }

    @Test
    void anErasedEventIsNotShownAgain() {
        assertThat(erasingPosition1()
                        .endsWith(0, Entry.ERASED, 2, Entry.ERASURE)
                        .violations())
                .isEmpty();
        assertThat(erasingPosition1().endsWith(0, 1, 2, Entry.ERASURE).violations())
                .containsExactly("P11 an event was shown after it had been erased");
    }

    @Test
    void noOtherEventIsErasedOrLost() {
        assertThat(erasingPosition1()
                        .endsWith(0, Entry.ERASED, Entry.ERASED, Entry.ERASURE)
                        .violations())
                .containsExactly("P11 an event was shown as erased, though nobody had erased it");
        assertThat(erasingPosition1()
                        .ending(Outcome.OK, Story.run(0, 1, 0), List.of(1, 2, 3))
                        .violations())
                .contains("P1 an answer shows at most 1 events, though 4 were known before it was asked for");
    }

    @Test
    void aStreamWithErasuresIsHeldToTheOtherPromisesToo() {
        assertThat(erasingPosition1()
                        .read(0, 0, Entry.ERASED, 2)
                        .endsWith(0, Entry.ERASED, 2, Entry.ERASURE)
                        .violations())
                .containsExactly("P2 an answer shows at most 3 events, though 4 were known before it was asked for");
        assertThat(erasingPosition1()
                        .ending(Outcome.LOST, List.of(), List.of(1, 2, 3))
                        .violations())
                .contains("LOSS a stream whose quorum is [1, 2, 3] was said to be lost");
    }

    @Test
    void anErasureOutlastsAWholeRecovery() {
        assertThat(recovered(erasingPosition1(), true, 4)
                        .endsWith(0, 1, 2, Entry.ERASURE)
                        .violations())
                .containsExactly("P11 an event was shown after it had been erased");
    }

    @Test
    void onlyAPositionThatAForkHasTakenMayBeRefusedAnErasure() {
        assertThat(erasingAfterAFork(1)).isEmpty();
        assertThat(erasingAfterAFork(0))
                .containsExactly("REFUSAL a valid request got an answer that no document allows");
    }

    private List<String> erasingAfterAFork(long target) {
        Story story = recovered(new Story(dir, "run/" + Entry.ERASING + "1"), false, 1);
        story.add(
                new Entry.Erase(story.stream, "java", story.tick(), story.tick(), target, Outcome.UNEXPECTED, ANY, ""));
        return story.endsWith(0).violations();
    }

    @Test
    void anItemHasNoGapInside() {
        Story story = following(Story.STREAM);
        story.add(new Entry.Fed(story.stream, 1, story.tick(), News.EVENTS, 3, 6, Story.run(3, 2, 3, 99)));

        assertThat(ended(story)).containsExactly("P10 an item's events are not a gap-free run");
    }

    @Test
    void onlyWhatHasGoneIsSkipped() {
        Story story = following("run/" + Entry.TRIMMED + "1").change(Change.limit(100, Change.UNLIMITED), Outcome.OK);
        story.add(new Entry.Fed(story.stream, 1, story.tick(), News.SKIPPED, 3, 5, List.of()));

        assertThat(ended(events(story, 5, 99)))
                .containsExactly("P10 a group was told SKIPPED, which nobody had caused");
    }

    @Test
    void aDeletionWithNoConditionIsOwed() {
        Story story = following("run/" + Entry.TRIMMED + "1").change(Change.delete(false, ANY), Outcome.OK);

        assertThat(ended(events(story, 3, 3, 4, 99))).contains("P10 a group was never told of a deletion");
    }

    @Test
    void aRecoveryIsOwedAndSoIsWhatItKept() {
        assertThat(ended(events(toldOfRecovery(recovered(following(Story.STREAM), true, 5), 5), 3, 3, 4, 99)))
                .isEmpty();
        assertThat(ended(events(recovered(following(Story.STREAM), true, 5), 3, 3, 4, 99)))
                .containsExactly("P10 a group was never told of a recovery");
        assertThat(ended(events(toldOfRecovery(recovered(following(Story.STREAM), true, 5), 5), 5, 99)))
                .containsExactly("P10 a group was given a position before an earlier one");
    }

    @Test
    void aPositionThatAForkUsesAgainIsOwedAgain() {
        Story story = toldOfRecovery(recovered(events(following(Story.STREAM), 3, 3, 4), false, 3), 3);
        story.endsWith(0, 1, 2).add(new Entry.GroupEnded(story.tick(), 1));

        assertThat(story.violations()).containsExactly("P10 a group was never given an acknowledged event");
        assertThat(events(story, 3, 99).violations()).isEmpty();
    }

    private static Story recovered(Story story, boolean whole, long length) {
        return story.add(new Entry.Harm(story.tick(), 1))
                .add(new Entry.Recovery(story.stream, story.tick(), story.tick(), List.of(1), whole, length, ""));
    }

    private static Story toldOfRecovery(Story story, long cut) {
        return story.add(new Entry.Fed(story.stream, 1, story.tick(), News.RECOVERED, cut, cut, List.of()));
    }

    private Story erasingPosition1() {
        Story story = new Story(dir, "run/" + Entry.ERASING + "1");
        return story.add(new Entry.Erase(story.stream, "java", story.tick(), story.tick(), 1, Outcome.OK, 3, ""));
    }

    private Story following(String stream) {
        Story story = new Story(dir, stream);
        return story.add(new Entry.GroupBegan(story.tick(), 1, "run/")).acknowledged(3, 2, ANY, 3);
    }

    private static Story events(Story story, long from, long... events) {
        return story.add(new Entry.Fed(
                story.stream, 1, story.tick(), News.EVENTS, from, from + events.length, Story.run(from, 1, events)));
    }

    private static List<String> ended(Story story) {
        return story.endsWith(0, 1, 2, 3, 4)
                .add(new Entry.GroupEnded(story.tick(), 1))
                .violations();
    }
}
