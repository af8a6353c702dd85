package io.streamlift.sim.cluster;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.feed.core.Inheritance;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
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
    void aPlannedSwitchTellsAGroupOfARecoveryThatItWasOwed() {
        SimFeed feed = requireNonNull(SimFeed.enable(clusters.standby, 1, ofHours(1)));
        List<FeedItem> items = new ArrayList<>();
        feed.onHandled(items::add);
        clusters.standby.runUntil(feed::isActive);
        feed.addCollector();
        clusters.feed.addWorker();
        clusters.source.runUntil(clusters.feed::hasGroup);
        SimStream stream = clusters.source.createStreamOn("d");
        stream.appendAndAwaitAck("kept");
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        clusters.awaitCaughtUp();
        mirror.kill();
        SimNode owner = clusters.source.node("d");
        var earlier = owner.backUp();
        stream.appendAndAwaitAck("handled, and then lost");
        clusters.world.runFor(ofMinutes(1));
        clusters.feed.workers().removeFirst().kill();
        owner.restore(earlier);
        owner.crash();
        owner.retire();
        clusters.source.heal();
        clusters.world.runFor(ofMinutes(1));
        stream.salvageOnto("a", requireNonNull(owner.oldDisks().getLast().copyOf(stream, 1 << 10)));
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();
        assumeTrue(clusters.standby.await(clusters.newProcess().promote(false)));

        feed.addWorker();
        clusters.world.runFor(ofMinutes(1));

        assertThat(items).anyMatch(item -> item instanceof FeedItem.Recovered || item instanceof FeedItem.FellBehind);
    }

    /** The source was itself promoted, and no worker of the group has come since. */
    @Test
    void aGroupThatTheSourceHasInheritedIsPassedOn() {
        StreamName note = Inheritance.streamOf("nightly");
        clusters.feed.write(note, new Inheritance(0).toEvent(new UUID(1, 1)));
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();
        clusters.world.runFor(ofMinutes(1));

        assertThat(clusters.standby.stream(note).record().exists()).isTrue();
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
