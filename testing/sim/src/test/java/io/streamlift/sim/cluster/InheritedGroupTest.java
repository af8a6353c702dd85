package io.streamlift.sim.cluster;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.feed.item.FeedItem;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a promotion, a group of the source is told that it fell behind if the standby's feed has dropped news that it had yet to handle, or if the standby may lack what it had handled. */
class InheritedGroupTest {
    private final TwoClusters clusters = new TwoClusters(1, ofHours(1));
    private final SimFeed feed = requireNonNull(SimFeed.enable(clusters.standby, 1, ofMinutes(1)));
    private final SimStream stream = clusters.source.stream("s");
    private final MirrorProcess mirror = clusters.newProcess();
    private final List<FeedItem> items = new ArrayList<>();

    @BeforeEach
    void mirrorASourceWithAGroup() {
        feed.onHandled(items::add);
        clusters.standby.runUntil(feed::isActive);
        feed.addCollector();
        var _ = mirror.mirror("");
        clusters.awaitCaughtUp();
        clusters.feed.addWorker();
        clusters.source.runUntil(clusters.feed::hasGroup);
        stream.appendAndAwaitAck("handled");
        clusters.world.runFor(ofSeconds(30));
    }

    @Test
    void aGroupThatLaggedFurtherThanTheStandbysFeedKeepsIsTold() {
        leaveAnEventUnhandled();
        clusters.world.runFor(ofSeconds(70));

        promoteAndJoin();
        clusters.world.runFor(ofSeconds(10));

        assertThat(items).containsExactly(new FeedItem.FellBehind(0));
    }

    @Test
    void aGroupIsNotToldOfExpiredNewsThatItHadHandled() {
        clusters.world.runFor(ofSeconds(40));
        leaveAnEventUnhandled();

        promoteAndJoin();
        clusters.world.runFor(ofSeconds(10));

        assertThat(items).isNotEmpty().noneMatch(FeedItem.FellBehind.class::isInstance);
    }

    @Test
    void aGroupIsToldOfNewsThatExpiresBeforeItsFirstItem() {
        leaveAnEventUnhandled();
        promoteAndJoin();
        feed.workers().removeFirst().kill();
        clusters.world.runFor(ofSeconds(70));

        feed.addWorker();
        clusters.world.runFor(ofSeconds(20));

        assertThat(items).containsExactly(new FeedItem.FellBehind(0));
    }

    @Test
    void aGroupThatMayBeAheadOfTheStandbyIsTold() {
        mirror.kill();
        stream.appendAndAwaitAck("handled, and lost with the source");
        clusters.world.runFor(ofSeconds(2));

        promoteAndJoin();
        clusters.world.runFor(ofSeconds(10));

        assertThat(items).containsOnlyOnce(new FeedItem.FellBehind(0));
    }

    private void leaveAnEventUnhandled() {
        clusters.feed.workers().removeFirst().kill();
        stream.appendAndAwaitAck("unhandled");
        clusters.world.runFor(ofSeconds(2));
    }

    private void promoteAndJoin() {
        assertThat(clusters.standby.await(clusters.newProcess().promote(false))).isTrue();
        feed.addWorker();
        clusters.standby.runUntil(feed::hasGroup);
    }
}
