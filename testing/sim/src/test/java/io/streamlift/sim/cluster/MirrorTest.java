package io.streamlift.sim.cluster;

import static io.streamlift.sim.cluster.TwoClusters.retain;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Checkpoint;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@link MirrorStormTest} leaves out: forced recoveries, a feed that loses news, and an admin who changes the standby. */
class MirrorTest {
    private static final Event EVENT = new Event(new UUID(1, 1), "e", new byte[0], new byte[0], false);

    @Test
    void aStreamThatIsRecoveredBelowTheStandbysEndIsNamedAndJoinsNoTwoHistories() {
        TwoClusters clusters = new TwoClusters(1, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("d");
        var _ = clusters.newProcess().mirror("");
        Runnable recover = appendTwoAndPrepareToLoseTheSecond(clusters, stream);
        clusters.awaitCaughtUp();
        List<String> before = TwoClusters.contentsOf(clusters.standby, stream.name());

        recover.run();
        stream.appendAndAwaitAck("other");
        stream.appendAndAwaitAck("later");
        clusters.awaitCaughtUp();

        assertThat(clusters.report().problems()).singleElement().satisfies(problem -> {
            assertThat(problem.stream()).isEqualTo(stream.name());
            assertThat(problem.diverged()).isTrue();
            assertThat(problem.reason()).contains("another event at position 1");
        });
        assertThat(TwoClusters.contentsOf(clusters.standby, stream.name())).isEqualTo(before);
        promote(clusters);
        int epoch = stream.record().recovery().epoch();
        assertThat(clusters.isToldLost(stream.name(), new Checkpoint(2, 0, null)))
                .isTrue();
        assertThat(clusters.isToldLost(stream.name(), new Checkpoint(2, epoch, null)))
                .isTrue();
    }

    @Test
    void aDivergedStreamTakesTheErasuresOfTheCommonPartAndNoOthers() {
        TwoClusters clusters = new TwoClusters(17, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("d");
        var _ = clusters.newProcess().mirror("");
        Runnable recover = appendTwoAndPrepareToLoseTheSecond(clusters, stream);
        clusters.awaitCaughtUp();
        recover.run();
        stream.appendAndAwaitAck("other");
        clusters.awaitCaughtUp();

        clusters.source.await(stream.erase(0, 1));
        clusters.awaitCaughtUp();
        clusters.awaitCaughtUp();

        assertThat(clusters.standby
                        .await(TwoClusters.read(clusters.standby, stream.name()))
                        .orElseThrow())
                .map(StoredEvent::kind)
                .containsExactly(StoredEvent.Kind.ERASED, StoredEvent.Kind.ORDINARY, StoredEvent.Kind.ERASURE);
        assertThat(clusters.report().count(true)).isOne();
    }

    @Test
    void aTailThatIsAheadOfAStandbyWaitsForTheMirror() {
        TwoClusters clusters = new TwoClusters(18, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        clusters.awaitCaughtUp();
        mirror.pause();
        stream.appendAndAwaitAck("second", "third");

        clusters.world.after(ofSeconds(3), mirror::resume);

        assertThat(clusters.isToldLost(stream.name(), new Checkpoint(3, 0, null)))
                .isFalse();
    }

    @Test
    void aFullStandbyStillTakesDeletionsAndCanBePromoted() {
        TwoClusters clusters = new TwoClusters(19, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();
        fillStandby(clusters);

        retain(clusters.source, stream.name(), new RetentionChange(Request.END, null, true));
        clusters.world.runFor(ofSeconds(10));

        assertThat(clusters.standby.stream(stream.name()).record().retention().deleted())
                .isTrue();
        promote(clusters);
    }

    @Test
    void aFullStandbyMakesRoomOnceTheSourceIsTruncatedBeyondItsEnd() {
        TwoClusters clusters = new TwoClusters(19, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("a");
        stream.appendAndAwaitAck("0", "1", "2");
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();
        fillStandby(clusters);
        stream.appendAndAwaitAck("3", "4");

        retain(clusters.source, stream.name(), new RetentionChange(4, null, false));
        clusters.world.runFor(ofSeconds(30));

        assertThat(clusters.standby.stream(stream.name()).record().retention().truncatedBelow())
                .isEqualTo(2);
        clusters.standby.nodes().forEach(node -> node.disk().setCapacity(1L << 40));
        clusters.awaitCaughtUp();
        requireEqual(clusters, stream.name());
    }

    @Test
    void itIsMirroredAgainOnceTheSourceHasDeletedAllThatTheStandbyHas() {
        TwoClusters clusters = new TwoClusters(2, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("d");
        var _ = clusters.newProcess().mirror("");
        Runnable recover = appendTwoAndPrepareToLoseTheSecond(clusters, stream);
        clusters.awaitCaughtUp();
        recover.run();
        clusters.awaitCaughtUp();
        assertThat(clusters.report().count(true)).isOne();

        stream.appendAndAwaitAck("other");
        stream.appendAndAwaitAck("later");
        retain(clusters.source, stream.name(), new RetentionChange(2, null, false));
        clusters.awaitCaughtUp();

        assertThat(clusters.report().problems()).isEmpty();
        requireEqual(clusters, stream.name());
    }

    @Test
    void aRecoveryBeyondTheStandbysEndIsFollowedAndItsCutStillCounts() {
        TwoClusters clusters = new TwoClusters(3, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("d");
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        stream.appendAndAwaitAck("mirrored");
        clusters.awaitCaughtUp();
        mirror.pause();
        appendTwoAndPrepareToLoseTheSecond(clusters, stream).run();
        stream.appendAndAwaitAck("other");

        mirror.resume();
        clusters.awaitCaughtUp();

        assertThat(clusters.report().problems()).isEmpty();
        requireEqual(clusters, stream.name());
        promote(clusters);
        long cut = stream.record().recovery().cut();
        int epoch = stream.record().recovery().epoch();
        assertThat(clusters.isToldLost(stream.name(), new Checkpoint(cut, 0, null)))
                .isFalse();
        assertThat(clusters.isToldLost(stream.name(), new Checkpoint(1, 1, null)))
                .isFalse();
        assertThat(clusters.isToldLost(stream.name(), new Checkpoint(3, 1, null)))
                .isTrue();
        assertThat(clusters.isToldLost(stream.name(), new Checkpoint(3, 0, null)))
                .isTrue();
        assertThat(clusters.isToldLost(stream.name(), new Checkpoint(3, epoch, null)))
                .isFalse();
    }

    @Test
    void eventsThatARecoveryAtTheSourceGivesUpStayOnTheStandbyUntilTheSourceDeletesALaterOne() {
        TwoClusters clusters = new TwoClusters(13, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("d");
        var _ = clusters.newProcess().mirror("");
        for (int i = 0; i < 3; i++) {
            stream.appendAndAwaitAck("e" + i);
        }
        clusters.awaitCaughtUp();
        List<String> before = TwoClusters.contentsOf(clusters.standby, stream.name());
        SimNode owner = clusters.source.node("d");
        owner.crash();
        owner.retire();
        clusters.world.runFor(ofSeconds(10));

        stream.recoverOn("a", 3);
        clusters.world.runFor(ofSeconds(15));

        assertThat(stream.record().retention().firstPosition()).isEqualTo(3);
        assertThat(TwoClusters.contentsOf(clusters.standby, stream.name())).isEqualTo(before);
        assertThat(clusters.report().count(true)).isOne();
        stream.appendAndAwaitAck("deleted");
        stream.appendAndAwaitAck("later");
        retain(clusters.source, stream.name(), new RetentionChange(4, null, false));
        clusters.awaitCaughtUp();
        assertThat(clusters.report().problems()).isEmpty();
        requireEqual(clusters, stream.name());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStandbyStaysClosedThroughTheRecoveryOfAllItsStreamsAndOpensWithThePromotion(boolean mirrorGoesOn) {
        TwoClusters clusters = new TwoClusters(14, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        clusters.awaitCaughtUp();
        if (!mirrorGoesOn) {
            mirror.kill();
        }
        clusters.source.stream("unmirrored").appendAndAwaitAck("a", "b");
        String survivor = clusters.standby.nodes().stream()
                .map(SimNode::name)
                .filter(name -> !clusters.standby.stream(stream.name()).quorum().contains(name))
                .findFirst()
                .orElseThrow();

        clusters.loseStandbyNodes(node -> !node.name().equals(survivor));

        EventBlock own = EventBlock.of(List.of(EVENT));
        for (StreamName name : List.of(stream.name(), StreamName.of("new"))) {
            assertThat(clusters.standby.await(TwoClusters.call(
                            clusters.standby, (core, to) -> core.append(name, Request.ANY_POSITION, own, 1_000, to))))
                    .isInstanceOf(Response.Failure.class);
        }
        if (mirrorGoesOn) {
            clusters.awaitCaughtUp();
            assertThat(clusters.report().problems()).isEmpty();
            requireEqual(clusters, stream.name());
        }
        promote(clusters);
        assertThat(clusters.standby.await(TwoClusters.call(
                        clusters.standby,
                        (core, to) -> core.append(stream.name(), Request.ANY_POSITION, own, 9_000, to))))
                .isInstanceOf(Response.Appended.class);
        assertThat(clusters.isToldLost(StreamName.of("unmirrored"), new Checkpoint(2, 0, null)))
                .isEqualTo(!mirrorGoesOn);
    }

    @ParameterizedTest
    @ValueSource(strings = {"it falls behind", "its group is deleted", "the feed is made anew"})
    void newsThatTheFeedHasLostIsMadeUpFor(String loss) {
        TwoClusters clusters = new TwoClusters(4, ofSeconds(5));
        SimStream stream = clusters.source.createStreamOn("a");
        MirrorProcess first = clusters.newProcess();
        var _ = first.mirror("");
        stream.appendAndAwaitAck("first");
        clusters.awaitCaughtUp();
        first.kill();
        stream.appendAndAwaitAck("missed");
        clusters.world.runFor(ofSeconds(loss.contains("behind") ? 20 : 1));
        if (loss.contains("group")) {
            deleteGroup(clusters);
        } else if (loss.contains("anew")) {
            clusters.feed.disable();
            clusters.feed = clusters.enableFeed(ofSeconds(5));
        }

        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();

        requireEqual(clusters, stream.name());
    }

    @Test
    void theLagGrowsWhileTheSourceIsCutOffThoughNothingIsKnownToBeMissing() {
        TwoClusters clusters = new TwoClusters(5, ofHours(1));
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        clusters.awaitCaughtUp();
        assertThat(clusters.report().lagMillis()).isLessThan(1_200);

        Runnable mend = mirror.cutFrom(clusters.source, Wire.Cut.DROPS);
        clusters.world.runFor(ofSeconds(30));
        assertThat(clusters.report().lagMillis()).isBetween(30_000L, 31_200L);

        mend.run();
        clusters.awaitCaughtUp();
        clusters.world.runFor(ofSeconds(2));
        assertThat(clusters.report().lagMillis()).isLessThan(1_200);
    }

    @Test
    void aGroupOfTheSourceIsToldOnThePromotedStandbyThatItHasMissedNews() {
        TwoClusters clusters = new TwoClusters(15, ofHours(1));
        clusters.loseStandbyNodes(node -> node.name().equals("z"));
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();
        FeedProcess worker = clusters.feed.addWorker();
        clusters.source.runUntil(clusters.feed::hasGroup);
        worker.kill();
        clusters.source.stream("s").appendAndAwaitAck("unhandled");
        clusters.world.runFor(ofSeconds(1));
        promote(clusters);

        SimFeed feed = requireNonNull(SimFeed.enable(clusters.standby, 1, ofHours(1)));
        List<FeedItem> items = new ArrayList<>();
        feed.onHandled(items::add);
        clusters.standby.runUntil(feed::isActive);
        feed.addWorker();
        clusters.world.runFor(ofSeconds(5));

        assertThat(items).containsExactly(new FeedItem.FellBehind(0));
    }

    @Test
    void aCopyOfManyPagesGoesOnAfterEachKillAndNeedsConsentToBePromotedMeanwhile() {
        TwoClusters clusters = new TwoClusters(6, ofHours(1));
        List<StreamName> names = IntStream.range(0, 2_100)
                .mapToObj(i -> StreamName.of("in/" + i))
                .toList();
        for (int from = 0; from < names.size(); from += 300) {
            clusters.source
                    .registry()
                    .administer(new AdminRequest.CreateStreams(names.subList(from, from + 300).stream()
                            .map(name -> new NewStream(name, 1, Retention.EVERYTHING))
                            .toList()));
        }
        clusters.source.stream("out/1").appendAndAwaitAck("left out");
        MirrorProcess first = clusters.newProcess();
        var _ = first.mirror("in/");
        clusters.standby.runUntil(() -> clusters.standby.streams().size() > 1_500);
        first.kill();

        assertThat(clusters.report().phase()).isEqualTo(MirrorReport.Phase.COPYING);
        assertThat(failureOf(clusters, clusters.newProcess().promote(false))).contains("--accept-incomplete");
        assertThat(failureOf(clusters, clusters.newProcess().mirror(""))).contains("mirrors the prefix 'in/'");

        var _ = clusters.newProcess().mirror("in/");
        clusters.awaitCaughtUp();
        assertThat(names)
                .allMatch(name ->
                        clusters.standby.stream(name).record().recovery().isStandby());
        assertThat(clusters.standby.stream("out/1").record().exists()).isFalse();
    }

    @Test
    void anAdminCanStoreNothingOnTheStandbyAndWhatItDeletesThereIsNamed() {
        TwoClusters clusters = new TwoClusters(7, ofHours(1));
        SimStream limited = clusters.source.createStreamOn("a");
        SimStream truncated = clusters.source.createStreamOn("b");
        SimStream deleted = clusters.source.createStreamOn("c");
        List.of(limited, truncated, deleted).forEach(stream -> stream.appendAndAwaitAck("first"));
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();

        Response imported = clusters.standby.await(TwoClusters.call(
                clusters.standby,
                (core, to) ->
                        core.append(limited.name(), 1, EventBlock.timed(EVENT, 1), 1, ImportedBirths.NONE, 1_000, to)));
        RegistryReply created = clusters.standby
                .registry()
                .administer(new AdminRequest.CreateStreams(
                        List.of(new NewStream(StreamName.of("own"), 1, Retention.EVERYTHING))));
        retain(clusters.standby, limited.name(), new RetentionChange(0, new RetentionChange.Limits(0, 1), false));
        retain(clusters.standby, truncated.name(), new RetentionChange(1, null, false));
        retain(clusters.standby, deleted.name(), new RetentionChange(Request.END, null, true));
        List.of(limited, truncated, deleted).forEach(stream -> stream.appendAndAwaitAck("second"));
        clusters.awaitCaughtUp();

        assertThat(TwoClusters.is(ErrorCode.REFUSED, imported)).isTrue();
        assertThat(created).isInstanceOf(RegistryReply.Rejected.class);
        requireEqual(clusters, limited.name());
        assertThat(clusters.report().problems())
                .allMatch(MirrorReport.Problem::diverged)
                .map(MirrorReport.Problem::stream)
                .containsExactlyInAnyOrder(truncated.name(), deleted.name());
    }

    @Test
    void aStreamThatAnApplicationNamesOnTheStandbyFirstStillGetsTheFactorOfItsSource() {
        TwoClusters clusters = new TwoClusters(10, ofHours(1));
        clusters.source.registry().administer(new AdminRequest.SetDefaultFactor(3));
        StreamName name = StreamName.of("early");
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();
        Response appended = clusters.standby.await(TwoClusters.call(
                clusters.standby,
                (core, to) -> core.append(name, Request.ANY_POSITION, EventBlock.of(List.of(EVENT)), 500, to)));
        CompletableFuture<Response> subscribed = TwoClusters.call(
                clusters.standby, (core, to) -> core.subscribe(name, 0, true, 1 << 20, TwoClusters.PATIENT_MILLIS, to));
        clusters.world.runFor(ofSeconds(2));

        clusters.source.stream(name).appendAndAwaitAck("first");

        assertThat(appended.toString()).contains("REFUSED", "standby");
        assertThat(clusters.standby.await(subscribed)).isInstanceOf(Response.Subscribed.class);
        assertThat(clusters.standby.stream(name).record().factor()).isEqualTo(3);
    }

    @Test
    void aPromotionInTheMiddleOfAGapShowsNoStandInAndLeavesNoLimit() {
        TwoClusters clusters = new TwoClusters(8, ofHours(1));
        MirroredStream stream = new MirroredStream(clusters, "gap", clusters.world.forkDice());
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        stream.append(1, 1);
        clusters.awaitCaughtUp();
        mirror.pause();
        stream.append(25_000, 1);
        clusters.source.runUntil(stream::isIdle);
        stream.truncate(25_001);
        clusters.source.runUntil(stream::isIdle);

        long before = storedOn(clusters.standby);
        mirror.resume();
        clusters.standby.runUntil(() -> storedOn(clusters.standby) > before + 300_000);
        mirror.pause();
        promote(clusters);

        assertThat(TwoClusters.contentsOf(clusters.standby, stream.name))
                .containsExactly(
                        "true " + Retention.EVERYTHING.from(1).hidingBelow(10_001) + " to 10001", "no metadata");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMirrorGoesOnWhileItsClustersAreFinalizedInEitherOrder(boolean sourceFirst) {
        TwoClusters clusters = new TwoClusters(20, ofHours(1), ClusterVersion.FOURTH);
        SimStream stream = clusters.source.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        retain(clusters.source, stream.name(), new RetentionChange(0, new RetentionChange.Limits(3_600_000, 2), false));
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        Runnable overtake = () -> {
            clusters.awaitCaughtUp();
            mirror.pause();
            stream.appendAndAwaitAck("a", "b", "c", "d");
            mirror.resume();
            clusters.awaitCaughtUp();
            requireEqual(clusters, stream.name());
        };
        overtake.run();
        assertThat(clusters.report().evidence().asksNodes()).isFalse();
        assertThat(clusters.source
                        .await(TwoClusters.call(
                                clusters.source, (core, to) -> core.goneIds(stream.name(), 0, 1_000, to)))
                        .toString())
                .contains("INVALID", "only after 'cluster finalize'");

        List<SimulatedCluster> both = List.of(clusters.source, clusters.standby);
        for (SimulatedCluster cluster : sourceFirst ? both : both.reversed()) {
            cluster.registry().finalizeVersion();
            overtake.run();
        }

        assertThat(clusters.report().evidence().asksNodes()).isTrue();
        promote(clusters);
    }

    @Test
    void aStandbyThatGrowsGivesNewStreamsTheFactorOfTheirSource() {
        TwoClusters clusters = new TwoClusters(15, ofHours(1));
        clusters.source.registry().administer(new AdminRequest.SetDefaultFactor(4));
        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();
        SimNode added = clusters.standby.addNode("w", Hardware.ordinary("zone", 1));
        added.start();
        clusters.world.runFor(ofSeconds(5));

        clusters.source.stream("later").appendAndAwaitAck("first");
        clusters.awaitCaughtUp();

        assertThat(clusters.standby.stream("later").record().factor()).isEqualTo(4);
    }

    @Test
    void theStandbysNodesStoreAStreamThatWasDeletedBeforeTheCopy() {
        TwoClusters clusters = new TwoClusters(16, ofHours(1));
        SimStream stream = clusters.source.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        retain(clusters.source, stream.name(), new RetentionChange(Request.END, null, true));

        var _ = clusters.newProcess().mirror("");
        clusters.awaitCaughtUp();

        SimStream copy = clusters.standby.stream(stream.name());
        assertThat(copy.inspectOn(copy.quorum().getFirst()).record().retention().deleted())
                .isTrue();
    }

    @Test
    void aClusterThatHoldsOtherDataIsRefusedAndLeftAsItIs() {
        TwoClusters clusters = new TwoClusters(9, ofHours(1));
        clusters.standby.stream("own").appendAndAwaitAck("first");

        assertThat(failureOf(clusters, clusters.newProcess().mirror("in/"))).contains("holds other data", "'own'");
        assertThat(failureOf(clusters, clusters.newProcess().promote(true))).contains("no mirror's standby");

        assertThat(clusters.standby.registry().listAll()).hasSize(1);
    }

    private static void fillStandby(TwoClusters clusters) {
        SimStream reports = clusters.standby.stream(Standby.REPORTS);
        for (SimNode node : clusters.standby.nodes()) {
            for (long room = 256 << 20; reports.inspectOn(node.name()).takesAppends(); room = room * 19 / 20) {
                node.disk().setCapacity(node.disk().usedBytes() + room);
                clusters.world.runFor(Duration.ofMillis(200));
            }
        }
        clusters.world.runFor(ofSeconds(20));
    }

    private static long storedOn(SimulatedCluster cluster) {
        return cluster.nodes().stream()
                .mapToLong(node -> node.disk().usedBytes())
                .sum();
    }

    /** Gives what loses the stream's node, and recovers the stream from a copy of its disk that has only the first. */
    private static Runnable appendTwoAndPrepareToLoseTheSecond(TwoClusters clusters, SimStream stream) {
        SimNode owner = clusters.source.node("d");
        stream.appendAndAwaitAck("kept");
        Backup earlier = owner.backUp();
        stream.appendAndAwaitAck("lost");
        return () -> {
            clusters.world.runFor(ofSeconds(3));
            owner.restore(earlier);
            owner.crash();
            owner.retire();
            clusters.source.heal();
            clusters.world.runFor(ofSeconds(10));
            stream.salvageOnto("a", requireNonNull(owner.oldDisks().getLast().copyOf(stream, 1 << 10)));
        };
    }

    private static void deleteGroup(TwoClusters clusters) {
        for (int partition = 0; partition < clusters.feed.setting().partitions(); partition++) {
            StreamName lease =
                    clusters.feed.setting().groupLease(clusters.report().group(), partition);
            EventBlock vacant = EventBlock.of(
                    List.of(new Event(EVENT.id(), LeaseEvent.TYPE, new byte[0], LeaseEvent.VACANT.encode(), false)));
            assertThat(clusters.source.await(TwoClusters.call(
                            clusters.source,
                            (core, to) -> core.append(lease, Request.ANY_POSITION, vacant, 9_000, to))))
                    .isInstanceOf(Response.Appended.class);
        }
    }

    private static void promote(TwoClusters clusters) {
        assertThat(clusters.standby.await(clusters.newProcess().promote(false))).isTrue();
    }

    private static String failureOf(TwoClusters clusters, CompletableFuture<Boolean> outcome) {
        return clusters.standby.await(outcome.handle((_, failure) -> String.valueOf(failure)));
    }

    private static void requireEqual(TwoClusters clusters, StreamName stream) {
        assertThat(TwoClusters.contentsOf(clusters.standby, stream))
                .isEqualTo(TwoClusters.contentsOf(clusters.source, stream));
    }
}
