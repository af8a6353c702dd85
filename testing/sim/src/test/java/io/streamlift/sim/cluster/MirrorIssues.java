package io.streamlift.sim.cluster;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The known issues of mirrors. */
@ExtendWith(ExpectedToFail.class)
class MirrorIssues {
    private final TwoClusters clusters = new TwoClusters(1, ofHours(1));

    @Test
    void aStandbyThatWasDownShowsNothingThatItsSourceHasHidden() {
        SimStream stream = clusters.source.stream("jobs");
        stream.appendAndAwaitAck("first");
        TwoClusters.retain(
                clusters.source, stream.name(), new RetentionChange(0, new RetentionChange.Limits(90_000, 0), false));
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();
        clusters.standby.nodes().forEach(SimNode::crash);
        clusters.standby.registry().stop();
        clusters.world.runFor(ofMinutes(2));
        clusters.standby.heal();
        clusters.awaitCaughtUp();

        assertThat(clusters.standby
                        .await(TwoClusters.read(clusters.standby, stream.name()))
                        .orElseThrow())
                .isEmpty();
    }

    @Test
    void aGroupThatWasMadeAfterTheMirrorHadDiedMissesNothing() {
        SimFeed feed = requireNonNull(SimFeed.enable(clusters.standby, 1, ofHours(1)));
        List<FeedItem> items = new ArrayList<>();
        feed.onHandled(items::add);
        clusters.standby.runUntil(feed::isActive);
        feed.addCollector();
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        clusters.awaitCaughtUp();
        mirror.kill();
        clusters.feed.addWorker();
        clusters.source.runUntil(clusters.feed::hasGroup);
        assumeTrue(clusters.standby.await(clusters.newProcess().promote(false)));
        clusters.standby.stream("s").appendAndAwaitAck("before its worker has come over");
        clusters.world.runFor(ofMinutes(1));

        feed.addWorker();
        clusters.standby.runUntil(feed::hasGroup);
        clusters.world.runFor(ofMinutes(1));

        assertThat(items).isNotEmpty();
    }
}
