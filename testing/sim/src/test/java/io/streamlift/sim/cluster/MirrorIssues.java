package io.streamlift.sim.cluster;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.feed.item.FeedItem;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The known issues of mirrors and imports. */
@ExtendWith(ExpectedToFail.class)
class MirrorIssues {
    private final TwoClusters clusters = new TwoClusters(1, ofHours(1));

    @Test
    void aPromotionInTheMiddleOfALargeGapLeavesTheStreamItsOldEvent() {
        MirroredStream stream = new MirroredStream(clusters, "gap", clusters.world.forkDice());
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        stream.append(1, 1);
        clusters.awaitCaughtUp();
        mirror.pause();
        for (int count : List.of(60_000, 60_000, 1)) {
            stream.append(count, 1);
            clusters.source.runUntil(stream::isIdle);
        }
        stream.truncate(120_001);
        clusters.source.runUntil(stream::isIdle);
        SimStream copy = clusters.standby.stream(stream.name);
        int epoch = copy.record().epoch();

        mirror.resume();
        clusters.standby.runUntil(() -> copy.record().epoch() > epoch);
        mirror.kill();
        assumeTrue(clusters.standby.await(clusters.newProcess().promote(false)));

        assertThat(clusters.standby
                        .await(TwoClusters.read(clusters.standby, stream.name))
                        .orElseThrow())
                .isNotEmpty();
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
