package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.FeedProcess;
import io.streamlift.sim.cluster.SimFeed;
import io.streamlift.sim.cluster.SimRoom;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** P10: a group is given every committed event of every stream, in each stream's order. */
class FeedTest {
    private static final long SEED = 10;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d", "e", "f");
    private final SimStream stream = cluster.createStreamOn("a");
    private final List<FeedItem> items = new ArrayList<>();

    @Test
    void anEventArrivesWithinHalfASecondAndOlderOnesDoNot() {
        stream.appendAndAwaitAck("old");
        start();

        for (String text : List.of("first", "second", "third")) {
            stream.appendAndAwaitAck(text);
            cluster.runFor(Duration.ofMillis(500));
            assertThat(delivered()).endsWith(text);
        }

        assertThat(delivered()).containsExactly("first", "second", "third");
        assertThat(cluster.counters().get("appends_on_rows_total")).isPositive();
    }

    @Test
    void theSurvivorsAnnounceTheLastEventOfALeaderThatHasDied() {
        stream.moveAndAwaitSettled("a", "b", "c");
        SimFeed feed = start();
        feed.collectors().forEach(FeedProcess::pause);

        stream.appendAndAwaitAck("last");
        cluster.registry().administer(new AdminRequest.SetGracePeriod(ofDays(1).toMillis()));
        cluster.node("a").crash();
        feed.collectors().forEach(FeedProcess::resume);

        feed.requireNoDebt();
        assertThat(delivered()).containsExactly("last");
    }

    @Test
    void anOwnerStillOwesItsFirstNoticeAfterACrash() {
        stream.appendAndAwaitAck("old");
        SimFeed feed = start();
        feed.collectors().forEach(FeedProcess::pause);

        stream.appendAndAwaitAck("new");
        cluster.node("a").crash();
        feed.collectors().forEach(FeedProcess::resume);

        cluster.healAndVerify();
        assertThat(delivered()).contains("new");
    }

    @Test
    void aFollowerThatHasLostItsConfirmationGetsAnother() {
        stream.moveAndAwaitSettled("a", "b", "c");
        SimFeed feed = start();
        stream.appendAndAwaitAck("event");
        cluster.runFor(ofSeconds(1));

        cluster.node("b").killProcess();
        cluster.node("b").start();

        feed.requireNoDebt();
        assertThat(cluster.counters().get("feed_debts_swept_total")).isPositive();
    }

    @Test
    void anEventThatIsNotCommittedIsNotAnnounced() {
        stream.moveAndAwaitSettled("a", "b", "c");
        SimFeed feed = start();
        feed.collectors().forEach(FeedProcess::pause);
        stream.appendAndAwaitAck("committed");
        cluster.isolate("a");
        var _ = cluster.node("a").door().append(stream, stream.prepare(Request.ANY_POSITION, "dropped"), false);
        cluster.runFor(ofSeconds(1));

        feed.collectors().forEach(FeedProcess::resume);
        cluster.runFor(ofSeconds(10));

        cluster.healAndVerify();
        assertThat(delivered()).containsExactly("committed");
    }

    @Test
    void aMoveCarriesItsDebtAlong() {
        SimFeed feed = start();
        feed.collectors().forEach(FeedProcess::pause);
        stream.appendAndAwaitAck("owed");

        stream.moveAndAwaitSettled("b", "c", "d");
        feed.collectors().forEach(FeedProcess::resume);

        feed.requireNoDebt();
        assertThat(delivered()).containsExactly("owed");
    }

    @Test
    void aWaveWithNoFaultAnnouncesNothingAgain() {
        List<SimStream> streams =
                IntStream.range(0, 30).mapToObj(i -> cluster.stream("w/" + i)).toList();
        streams.forEach(each -> each.appendAndAwaitAck("old"));
        SimFeed feed = start();
        streams.subList(0, 15).forEach(each -> each.appendAndAwaitAck("before"));
        cluster.runFor(ofSeconds(1));

        long wave = cluster.startWave(WaveSpec.of(Selection.ofPrefix("w/"), 3).withOnto(List.of("d", "e", "f")));
        streams.subList(10, 20).forEach(each -> each.appendAndAwaitAck("during"));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        feed.requireNoDebt();

        assertThat(delivered()).hasSize(25).doesNotContain("old");
    }

    @Test
    void aStreamOnASilentNodeHoldsUpNoOtherAndOutlivesItsWorker() {
        SimStream other = cluster.createStreamOn("b");
        SimFeed feed = start();
        FeedProcess worker = feed.workers().getFirst();
        worker.pause();
        for (String text : List.of("first", "second")) {
            stream.appendAndAwaitAck(text);
            cluster.runFor(ofSeconds(1));
        }
        cluster.node("a").pause();
        worker.resume();

        other.appendAndAwaitAck("other");
        cluster.runFor(ofSeconds(8));
        assertThat(delivered()).containsExactly("other");
        worker.kill();
        feed.addWorker();

        cluster.healAndVerify();
        assertThat(delivered()).startsWith("other", "first", "second");
    }

    @Test
    void manyStreamsOfADeadNodeHoldUpNeitherTheOthersNorThoseThatReturn() {
        List<SimStream> dead = placeMany("dead/", 1_000, "a");
        List<SimStream> back = placeMany("back/", 20, "b");
        SimStream live = cluster.createStreamOn("c");
        SimFeed feed = start();
        feed.workers().removeFirst().stop();
        dead.forEach(each -> each.appendAndAwaitAck("dead"));
        back.forEach(each -> each.appendAndAwaitAck("back"));
        cluster.runFor(ofSeconds(1));
        live.appendAndAwaitAck("live");
        cluster.runFor(ofSeconds(1));
        List.of("a", "b").forEach(name -> cluster.node(name).stop());
        cluster.runFor(ofSeconds(5));

        feed.addWorker();
        cluster.runFor(ofSeconds(5));
        assertThat(delivered()).containsExactly("live");

        cluster.node("b").start();
        cluster.runFor(ofSeconds(8));
        assertThat(delivered()).hasSize(1 + back.size());
    }

    @Test
    void aPartitionThatIsDownHoldsUpNoOtherAndCatchesUpAtItsReturn() {
        List<SimStream> streams = placeMany("many/", 20, "a");
        SimFeed feed = start(2, ofDays(1));
        long wave = cluster.startWave(
                WaveSpec.of(Selection.ofPrefix(feed.setting().partition(1).toString()), 1)
                        .withOnto(List.of("b")));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        cluster.node("b").stop();

        for (String text : List.of("first", "second")) {
            streams.forEach(each -> each.appendAndAwaitAck(text));
            cluster.runFor(ofSeconds(3));
        }
        long served = streams.stream()
                .filter(each -> feed.setting().partitionOf(each.name()) == 0)
                .count();
        assertThat(delivered()).filteredOn("second"::equals).hasSize((int) served);

        cluster.node("b").start();
        cluster.runFor(ofSeconds(8));
        assertThat(delivered()).filteredOn("second"::equals).hasSameSizeAs(streams);
    }

    @Test
    void truncationsAndDeletionsArriveThoughTheirOwnerCrashes() {
        SimStream other = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("one", "two");
        other.appendAndAwaitAck("one");
        SimFeed feed = start();
        feed.collectors().forEach(FeedProcess::pause);

        stream.retainAndAwait(new RetentionChange(1, null, false));
        other.retainAndAwait(new RetentionChange(Request.END, null, true));
        cluster.node("a").crash();
        cluster.heal();
        feed.collectors().forEach(FeedProcess::resume);

        feed.requireNoDebt();
        assertThat(items)
                .contains(new FeedItem.Truncated(stream.toString(), 1), new FeedItem.Deleted(other.toString()));
    }

    @Test
    void whatALimitTakesBeforeItIsReadIsSkipped() {
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, 1), false));
        SimFeed feed = start();

        stream.appendAndAwaitAck("gone", "gone", "kept");

        feed.requireNoDebt();
        assertThat(items).startsWith(new FeedItem.Skipped(stream.toString(), 0, 2));
        assertThat(delivered()).containsExactly("kept");
    }

    @Test
    void aRecoveryVoidsItsLostEventsAndALateConfirmationHidesNoNewOne() {
        stream.appendAndAwaitAck("old");
        stream.moveAndAwaitSettled("a", "b");
        SimFeed feed = start();
        stream.appendAndAwaitAck("kept");
        cluster.runFor(ofSeconds(1));
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.isolate("c");
        stream.appendAndAwaitAck("lost", "lost");
        cluster.runUntil(() -> delivered().contains("lost"));
        FeedProcess late = feed.collectors().getFirst();
        late.pause();
        for (String name : List.of("a", "b")) {
            cluster.node(name).crash();
            cluster.node(name).retire();
        }
        cluster.network().heal();
        cluster.runFor(ofSeconds(5));

        stream.recoverOn("c");
        FeedProcess next = feed.addCollector();
        cluster.runUntil(() -> items.stream().anyMatch(FeedItem.Recovered.class::isInstance));
        cluster.runFor(ofSeconds(2));
        next.kill();
        stream.appendAndAwaitAck("new");
        late.resume();

        feed.requireNoDebt();
        assertThat(delivered()).endsWith("new");
    }

    @Test
    void aFalseVouchIsToldOfAndHidesNoEventThatTakesALostPosition() {
        stream.moveAndAwaitSettled("b", "c", "a");
        SimFeed feed = start();
        stream.appendAndAwaitAck("kept");
        cluster.runFor(ofSeconds(3));
        cluster.registry().stop();
        cluster.node("a").crash();
        Backup old = cluster.node("b").backUp();
        stream.appendAndAwaitAck("lost", "lost too");
        cluster.runUntil(() -> delivered().contains("lost too"));
        cluster.node("c").crash();
        cluster.node("b").restore(old);
        cluster.registry().start();
        List.of("a", "b").forEach(name -> cluster.node(name).start());
        cluster.runFor(ofSeconds(10));

        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(1));
        stream.appendAndAwaitAck("new");
        cluster.runFor(ofSeconds(10));

        feed.requireNoDebt();
        assertThat(stream.readAll()).containsExactly("kept", "new");
        assertThat(delivered()).endsWith("new");
        assertThat(items).noneMatch(FeedItem.Skipped.class::isInstance).containsOnlyOnce(new FeedItem.Vouched(1));
        feed.workers().removeFirst().stop();
        feed.addWorker();
        cluster.runFor(ofSeconds(20));
        assertThat(items).containsOnlyOnce(new FeedItem.Vouched(1));
    }

    @Test
    void aWaveOfAllStreamsToFactorOneLeavesTheFeedItsCopies() {
        stream.moveAndAwaitSettled("a", "b", "c");
        SimFeed feed = start(2, ofDays(1));

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 1));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());

        assertThat(stream.record().factor()).isOne();
        assertThat(cluster.wave(wave).selected()).isOne();
        assertThat(cluster.feedStreams())
                .filteredOn(own -> own.record().exists())
                .hasSize(6)
                .allMatch(own -> own.record().factor() == 3);
        cluster.node("d").crash();
        cluster.node("d").retire();
        stream.appendAndAwaitAck("event");
        feed.requireNoDebt();
        assertThat(delivered()).containsExactly("event");
    }

    @Test
    void aFeedThatBeginsInSuchAWaveKeepsItsCopiesUntilAWaveNamesIt() {
        stream.moveAndAwaitSettled("a", "b", "c");
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 1));

        SimFeed feed = requireNonNull(SimFeed.enable(cluster, 1, ofDays(1)));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        SimStream partition = cluster.stream(feed.setting().partition(0));
        assertThat(partition.record().factor()).isEqualTo(3);

        long named = cluster.startWave(WaveSpec.of(Selection.ofPrefix(FeedSetting.PREFIX), 1));
        cluster.runUntil(() -> cluster.wave(named).hasEnded());
        assertThat(partition.record().factor()).isOne();
    }

    @Test
    void aSalvageIsAnnouncedThoughNobodyAsksForTheStream() {
        SimFeed feed = start();
        stream.appendAndAwaitAck("salvaged");
        cluster.runFor(ofSeconds(3));
        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.healAndVerify();

        stream.salvageOnto("b", requireNonNull(stream.oldDisks().getFirst().copyOf(stream, 1 << 10)));

        feed.requireNoDebt();
        assertThat(items).anyMatch(FeedItem.Recovered.class::isInstance);
    }

    @Test
    void aRowKeepsNoDebtToAFeedThatHasEnded() {
        SimFeed old = start();
        for (int i = 0; i < 3; i++) {
            stream.appendAndAwaitAck("event");
            cluster.runFor(ofSeconds(1));
        }

        old.disable();

        start().requireNoDebt();
    }

    @Test
    void theMoveOfAStreamWithNoEventsCarriesTheNewsOfItsRecovery() {
        SimFeed feed = start();
        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.healAndVerify();
        feed.collectors().forEach(FeedProcess::pause);

        stream.salvageOnto("b");
        stream.confirmReset();
        stream.moveAndAwaitSettled("c");
        feed.collectors().forEach(FeedProcess::resume);

        feed.requireNoDebt();
        assertThat(items).anyMatch(FeedItem.Recovered.class::isInstance);
    }

    @Test
    void workersComeToShareThePartitionsAndTakeOverThoseOfADeadOne() {
        SimFeed feed = start(7, ofDays(1));
        feed.addWorker();
        feed.addWorker();
        cluster.runFor(ofSeconds(40));
        assertThat(feed.workers()).map(FeedProcess::partitionsHeld).containsExactlyInAnyOrder(2, 2, 3);

        feed.workers().removeFirst().kill();
        cluster.runFor(ofSeconds(40));

        assertThat(feed.workers()).map(FeedProcess::partitionsHeld).containsExactlyInAnyOrder(3, 4);
    }

    @Test
    void theReadsOfOneCollectionAreSpreadUntilTheNext() {
        List<SimStream> streams = appendToMany(200);
        SimFeed feed = start();
        List<Long> millis = new ArrayList<>();
        feed.onHandled(_ -> millis.add(cluster.world().nowNanos() / 1_000_000));

        feed.collectors().forEach(FeedProcess::pause);
        streams.forEach(each -> each.appendAndAwaitAck("two"));
        feed.collectors().forEach(FeedProcess::resume);
        cluster.runUntil(() -> millis.size() >= streams.size());

        assertThat(millis.get(150) - millis.get(50)).isBetween(100L, 200L);
    }

    @Test
    void aWorkerThatIsRefusedMemoryReadsLessAtOnceAndGivesBackWhatItTook() {
        List<SimStream> streams = appendToMany(100);
        SimFeed feed = start(16, ofDays(1));
        feed.workers().removeFirst().stop();
        streams.forEach(each -> each.appendAndAwaitAck("event"));
        SimRoom room = new SimRoom(3 << 20);

        feed.addWorker(room);

        feed.requireNoDebt();
        assertThat(delivered()).filteredOn("event"::equals).hasSameSizeAs(streams);
        assertThat(room.refusals()).isPositive();
        assertThat(room.takenBytes()).isLessThanOrEqualTo(1 << 20);
    }

    @Test
    void aGroupThatIsFurtherBehindThanTheFeedKeepsIsToldSo() {
        SimFeed feed = start(1, ofSeconds(20));
        feed.workers().removeFirst().stop();
        cluster.runFor(ofSeconds(1));
        stream.appendAndAwaitAck("missed");
        cluster.runFor(ofSeconds(60));

        feed.addWorker();
        stream.appendAndAwaitAck("next");
        cluster.runUntil(() -> delivered().contains("next"));

        assertThat(items).startsWith(new FeedItem.FellBehind(0));
    }

    @Test
    void aWorkerStopsIfItsPartitionIsLost() {
        SimFeed feed = start();

        for (String name : List.of("d", "e")) {
            cluster.node(name).crash();
            cluster.node(name).retire();
        }
        cluster.runUntil(() -> feed.failure() != null);

        assertThat(requireNonNull(feed.failure()).code()).isEqualTo(ErrorCode.LOST);
    }

    @Test
    void theFeedIsNotActiveUntilANodeThatHasCrashedIsBack() {
        cluster.node("b").stop();
        cluster.node("c").crash();
        cluster.runFor(ofSeconds(5));

        SimFeed feed = requireNonNull(SimFeed.enable(cluster, 1, ofDays(1)));
        cluster.runFor(ofSeconds(5));
        assertThat(feed.isActive()).isFalse();

        cluster.node("c").start();
        cluster.runUntil(feed::isActive);
    }

    @Test
    void itIsRefusedWhileAnApplicationUsesItsNames() {
        cluster.stream("$feed/mine").appendAndAwaitAck("mine");

        assertThat(cluster.registry().administer(new AdminRequest.EnableFeed(1, 1_000)))
                .isInstanceOf(RegistryReply.Rejected.class);
    }

    private List<SimStream> appendToMany(int count) {
        List<SimStream> streams = IntStream.range(0, count)
                .mapToObj(i -> cluster.stream("many/" + i))
                .toList();
        streams.forEach(each -> each.appendAndAwaitAck("old"));
        return streams;
    }

    private List<SimStream> placeMany(String prefix, int count, String node) {
        List<SimStream> streams = IntStream.range(0, count)
                .mapToObj(i -> cluster.stream(prefix + i))
                .toList();
        streams.forEach(each -> each.appendAndAwaitAck("old"));
        long wave = cluster.startWave(WaveSpec.of(Selection.ofPrefix(prefix), 1).withOnto(List.of(node)));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        return streams;
    }

    private SimFeed start() {
        return start(1, ofDays(1));
    }

    private SimFeed start(int partitions, Duration keep) {
        return start(cluster, partitions, keep, items::add);
    }

    /** The feed's own streams are kept on d, e and f, away from the faults. */
    static SimFeed start(SimulatedCluster cluster, int partitions, Duration keep, Consumer<FeedItem> listener) {
        SimFeed feed = requireNonNull(SimFeed.enable(cluster, partitions, keep));
        feed.onHandled(listener);
        cluster.runUntil(feed::isActive);
        feed.addCollector();
        feed.addWorker();
        cluster.runUntil(feed::hasGroup);
        cluster.runFor(ofSeconds(1));
        long wave = cluster.startWave(
                WaveSpec.of(Selection.ofPrefix(FeedSetting.PREFIX), 3).withOnto(List.of("d", "e", "f")));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        return feed;
    }

    private List<String> delivered() {
        return items.stream()
                .flatMap(item -> item instanceof FeedItem.Events(var _, var events) ? events.stream() : Stream.empty())
                .map(stored -> new String(stored.event().data(), StandardCharsets.UTF_8))
                .toList();
    }
}
