package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.feed.item.FeedItem;
import io.streamlift.sim.cluster.FeedProcess;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What a group of the feed can still miss. */
@ExtendWith(ExpectedToFail.class)
class FeedIssues {
    @Test
    void aGroupGetsTheEventsOfLostNoticesThoughTheNodeThatHadThoseNeverReturns() {
        ShortenedPartition story = new ShortenedPartition();
        story.closeWorker();
        story.loseNoticesOf(() -> story.appendAndAnnounce("unannounced"));
        story.items.clear();

        FeedProcess worker = story.feed.addWorker();
        story.cluster.runFor(ofSeconds(60));

        assertThat(worker.failure() != null || !story.items.stream().allMatch(FeedItem.Vouched.class::isInstance))
                .as("the group gets the event, or is told more than that there was a vouch")
                .isTrue();
    }
}
