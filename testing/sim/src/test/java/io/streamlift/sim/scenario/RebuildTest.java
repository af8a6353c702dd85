package io.streamlift.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.registry.rebuild.RebuildPlan;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimFeed;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimRebuild;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The registry is lost for good, and rebuilt from the nodes' disks. */
class RebuildTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimRebuild rebuild = new SimRebuild(cluster);

    @Test
    void aStreamKeepsWhatCameAfterAPromotionThatItsOldOwnerNeverHeardOf() {
        stream.appendAndAwaitAck("first");
        SimRebuild.Export export = rebuild.export();
        promoteUnheardByA();
        stream.retainAndAwait(new RetentionChange(1, null, false));
        SimTail tail = stream.subscribe(1);

        assertThat(loseEverythingAndRebuild(export).isWhole()).isTrue();

        stream.appendAndAwaitAck("third");
        assertThat(stream.readAll()).containsExactly("second", "third");
        cluster.healAndVerify();
        assertThat(tail.nextPosition()).isEqualTo(4);
        assertThat(stream.inspectOn("a").end()).as("the copy that had left").isZero();
    }

    @Test
    void aStreamThatMayHaveMovedOntoAMissingNodeIsLost() {
        stream.appendAndAwaitAck("first");
        promoteUnheardByA();
        b.wipeDisk();

        RebuildPlan plan = loseEverythingAndRebuild(null);

        var _ = stream.tryReadAll();
        cluster.healAndVerify();
        assertThat(plan.firstLost()).containsExactly(stream.name());
        assertThat(stream.inspectOn("a").end()).as("the copy for a recovery").isEqualTo(1);
    }

    @Test
    void aReplicatedStreamOutlivesAMissingNode() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        a.wipeDisk();
        crashAll();
        assertThat(rebuild.plan(null, Set.of()).obstacles())
                .containsExactly(entry(1, "There is no inventory of node 'a' (id 1)."));

        assertThat(loseEverythingAndRebuild(null).lost()).isZero();

        assertThat(stream.readAll()).containsExactly("first");
        cluster.healAndVerify();
    }

    @Test
    void anOldDiskIsRefused() {
        stream.appendAndAwaitAck("first");
        cluster.registry().stop();
        Backup old = a.backUp();
        stream.appendAndAwaitAck("second");
        stream.appendAndAwaitAck("third");
        cluster.runFor(ofSeconds(1));
        a.restore(old);

        assertThat(loseEverythingAndRebuild(null).givenUp()).containsExactly("node 'a' (id 1)");

        cluster.healAndVerify();
        assertThat(stream.isLost()).isTrue();
    }

    /** Its boot and its journal have since overtaken all that the witnesses know of. */
    @Test
    void soIsOneThatHasRunWithoutTheTestimonyOfItsWitnesses() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(2));
        cluster.registry().stop();
        Backup old = a.backUp();
        stream.appendAndAwaitAck("second");
        stream.appendAndAwaitAck("third");
        crashAll();
        a.restore(old);
        cluster.registry().start();
        a.start();
        cluster.runUntil(a::isServing);
        a.crash();

        assertThat(rebuild.plan(null, Set.of()).obstacles().get(1)).contains("is old");
    }

    @Test
    void aCopyFromJustBeforeAnAppendTakesItBackFromTheWitnesses() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(2));
        cluster.registry().stop();
        Backup old = a.backUp();
        stream.appendAndAwaitAck("second");
        crashAll();
        a.restore(old);

        assertThat(loseEverythingAndRebuild(null).isWhole()).isTrue();

        assertThat(stream.readAll()).containsExactly("first", "second");
        cluster.healAndVerify();
    }

    @Test
    void aDirectoryThatHasComeFurtherThanItsInventoryDoesNotStart() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(2));
        cluster.registry().stop();
        List.of(b, c).forEach(SimNode::crash);
        Backup old = a.backUp();
        var _ = stream.append("second");
        cluster.runFor(ofSeconds(1));
        Backup latest = a.backUp();
        a.restore(old);
        loseEverythingAndRebuild(null);

        a.restore(latest);
        a.start();
        cluster.runFor(ofSeconds(10));

        assertThat(a.isServing()).isFalse();
        assertThat(cluster.registry().view().isRetired(1)).isFalse();
    }

    @Test
    void anExcludedMemberStillSavesWhatAFalseVouchHasLost() {
        stream.moveAndAwaitSettled("b", "c", "a");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        cluster.registry().stop();
        a.crash();
        Backup old = b.backUp();
        stream.appendAndAwaitAck("lost");
        c.crash();
        b.restore(old);
        cluster.registry().start();
        List.of(a, b).forEach(SimNode::start);
        cluster.runFor(ofSeconds(10));
        var _ = cluster.vouching().vouch();
        stream.appendAndAwaitAck("later");
        cluster.runFor(ofSeconds(1));

        loseEverythingAndRebuild(null);

        cluster.healAndVerify();
        assertThat(c.savedCopies().of(stream.name()))
                .map(stored -> new String(stored.event().data(), UTF_8))
                .containsExactly("first", "lost");
        assertThat(stream.isSettledOn("a", "b", "c")).isTrue();
    }

    @Test
    void theFeedGoesOnThoughTheExportIsFromBeforeItAndALaterFeedHasAHigherId() {
        SimRebuild.Export export = rebuild.export();
        cluster.runFor(ofSeconds(60));
        SimFeed feed = requireNonNull(SimFeed.enable(cluster, 2, ofDays(1)));
        feed.addCollector();
        cluster.runUntil(feed::isActive);
        feed.addWorker();
        cluster.runUntil(feed::hasGroup);
        stream.appendAndAwaitAck("first");

        List<FeedItem> items = new ArrayList<>();
        feed.onHandled(items::add);

        loseEverythingAndRebuild(export);

        cluster.runFor(ofSeconds(3));
        assertThat(feed.isActive()).isTrue();
        stream.appendAndAwaitAck("second");
        cluster.healAndVerify();
        assertThat(items).filteredOn(FeedItem.Vouched.class::isInstance).isNotEmpty();
        feed.disable();
        SimFeed later = requireNonNull(SimFeed.enable(cluster, 2, ofDays(1)));
        assertThat(later.setting().id()).isGreaterThan(feed.setting().id());
        assertThat(later.isActive()).isFalse();
        cluster.runFor(ofSeconds(3));
        assertThat(later.isActive()).isTrue();
    }

    @Test
    void eventsKeepTheirAgeThoughOnlyTheRegistryWasToldOfIt() {
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(200));

        loseEverythingAndRebuild(null);

        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(190_000, 0), false));
        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void theRebuiltRegistryMayBeLostBeforeEveryNodeHasStarted() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        crashAll();
        rebuild.run(null);
        a.start();
        cluster.runUntil(a::isServing);

        assertThat(loseEverythingAndRebuild(null).isWhole()).isTrue();

        assertThat(stream.readAll()).containsExactly("first");
        cluster.healAndVerify();
    }

    /** Leaves a with the plan and its joint promise, and b with the stream and a second event. */
    private void promoteUnheardByA() {
        cluster.registry().onChange((_, record) -> {
            if (record.quorum().equals(NodeList.of(2))) {
                a.crash();
            }
        });
        stream.moveAndAwaitSettled("b");
        stream.appendAndAwaitAck("second");
    }

    private RebuildPlan loseEverythingAndRebuild(SimRebuild.@Nullable Export export) {
        crashAll();
        RebuildPlan plan = requireNonNull(rebuild.run(export));
        cluster.heal();
        return plan;
    }

    private void crashAll() {
        cluster.nodes().forEach(SimNode::crash);
    }
}
