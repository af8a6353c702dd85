package io.streamlift.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.feed.core.GroupCheckpoint;
import io.streamlift.feed.core.GroupRecord;
import io.streamlift.feed.core.Inheritance;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.sim.cluster.FeedProcess;
import io.streamlift.sim.cluster.SimFeed;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P10 through the creation and deletion of a group, the loss of its progress, and the coming and going of its workers. */
class FeedGroupLifeTest {
    private static final long SEED = 11;
    private static final String GROUP = "checker";

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d", "e", "f");
    private final SimStream stream = cluster.createStreamOn("a");
    private final List<FeedItem> items = new ArrayList<>();
    private long eventsWritten;

    @Test
    void aWorkerOfADeletedGroupEndsThoughTheNextGroupIsMadeAtOnce() {
        SimFeed feed = start(2);
        FeedProcess old = feed.workers().getFirst();
        old.pause();

        assertThat(delete(feed)).isEqualTo(true);
        FeedProcess next = join(feed);
        old.resume();
        cluster.runFor(ofSeconds(1));

        assertThat(codeOf(old)).isEqualTo(ErrorCode.DELETED);
        assertThat(next.incarnation()).isNotEqualTo(old.incarnation());
        stream.appendAndAwaitAck("event");
        feed.requireNoDebt();
    }

    @Test
    void aWorkerThatNamesItsGroupContinuesItAndNeverMakesAnother() {
        SimFeed feed = start(2);
        long incarnation = rest(feed);
        stream.appendAndAwaitAck("meanwhile");

        feed.addWorker(Room.AMPLE, incarnation);
        cluster.runUntil(() -> delivered().contains("meanwhile"));
        rest(feed);
        delete(feed);

        assertThat(codeOf(feed.addWorker(Room.AMPLE, incarnation))).isEqualTo(ErrorCode.DELETED);
        assertThat(delete(feed)).as("a group has been made").isEqualTo(false);
        join(feed);
        assertThat(codeOf(feed.addWorker(Room.AMPLE, incarnation))).isEqualTo(ErrorCode.DELETED);
    }

    @Test
    void aDeletionThatCannotReachALeaseLeavesTheGroupWhole() {
        SimFeed feed = start(2);
        long incarnation = rest(feed);
        moveToB(lease(feed, 1));
        List<SimStream> streams = appendToMany(10);
        cluster.node("b").stop();

        assertThat(delete(feed))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REFUSED));

        cluster.node("b").start();
        assertThat(join(feed).incarnation()).isEqualTo(incarnation);
        feed.requireNoDebt();
        assertThat(delivered()).hasSameSizeAs(streams);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 8, 10, 14, 20, 30})
    void aDeletionThatDiesHalfwayLeavesTheGroupWholeOrGone(int afterMillis) {
        SimFeed feed = start(3);
        rest(feed);
        appendToMany(10);

        FeedProcess deleter = feed.deleteGroup(_ -> {});
        cluster.runFor(ofMillis(afterMillis));
        deleter.kill();
        cluster.runFor(ofSeconds(1));

        join(feed);
        stream.appendAndAwaitAck("later");
        feed.requireNoDebt();
    }

    @Test
    void aDeletionWhoseAnswerWasLostSparesTheNextGroup() {
        SimFeed feed = start(1);
        long deleted = rest(feed);
        SimNode home = cluster.machineOf(cluster.stream(GroupRecord.streamOf(feed.setting(), GROUP))
                .record()
                .quorum()
                .get(0));
        long appends = home.stats().getOrDefault("appends_total", 0L);
        List<Object> outcome = new ArrayList<>();
        FeedProcess deleter = feed.deleteGroup(outcome::add);
        cluster.runUntil(() -> home.stats().getOrDefault("appends_total", 0L) > appends);
        deleter.pause();
        home.resetConnections();
        cluster.runFor(ofSeconds(5));
        FeedProcess next = join(feed);
        assertThat(next.incarnation()).isNotEqualTo(deleted);

        deleter.resume();
        cluster.runFor(ofSeconds(10));

        assertThat(outcome).containsExactly(true);
        assertThat(next.failure()).isNull();
    }

    @Test
    void aWorkerStartsWhileOneLeaseIsUnavailable() {
        SimFeed feed = start(2);
        rest(feed);
        moveToB(lease(feed, 0));
        cluster.node("b").stop();

        FeedProcess worker = join(feed);

        cluster.runUntil(() -> worker.partitionsHeld() == 1);
    }

    @Test
    void aCheckpointThatWasRecoveredEmptyIsNotTakenForANewGroup() {
        SimFeed feed = start(1);
        rest(feed);
        SimStream lease = cluster.stream(lease(feed, 0));
        moveToB(lease.name());
        cluster.node("b").crash();
        cluster.node("b").retire();
        cluster.runFor(ofSeconds(10));

        lease.salvageOnto("c");

        assertThat(codeOf(feed.addWorker())).isEqualTo(ErrorCode.LOST);
    }

    @Test
    void aCheckpointThatHasGoneEndsTheGroupUntilThatIsDeleted() {
        SimFeed feed = start(2);
        feed.expectFailure();
        rest(feed);

        cluster.stream(lease(feed, 1)).retainAndAwait(new RetentionChange(Request.END, null, false));

        assertThat(codeOf(feed.addWorker())).isEqualTo(ErrorCode.LOST);
        assertThat(delete(feed)).isEqualTo(true);
        join(feed);
    }

    @Test
    void aWorkerEndsIfAFalseVouchHasGivenItsPositionToOtherNotices() {
        ShortenedPartition story = new ShortenedPartition();
        story.loseNoticesOf(() -> {
            story.appendAndAnnounce("handled");
            story.closeWorker();
        });
        story.appendAndAnnounce("takes its place");
        story.appendAndAnnounce("later");

        FeedProcess worker = story.feed.addWorker();
        story.cluster.runUntil(() -> worker.failure() != null);

        assertThat(requireNonNull(worker.failure()).message()).contains("now holds another");
    }

    @Test
    void aGroupWhoseRecordHasGoneKeepsItsIncarnation() {
        SimFeed feed = start(2);
        long incarnation = rest(feed);

        cluster.stream(GroupRecord.streamOf(feed.setting(), GROUP))
                .retainAndAwait(new RetentionChange(Request.END, null, false));

        assertThat(join(feed).incarnation()).isEqualTo(incarnation);
    }

    @Test
    void aGroupOfTheFourthReleaseGoesOnWithItsProgress() {
        SimFeed feed = enable(2, ofDays(1));
        IntStream.range(0, 2)
                .forEach(partition -> writeLease(feed, partition, LeaseEvent.NOBODY, oldCheckpoint(List.of())));
        stream.appendAndAwaitAck("meanwhile");
        cluster.runFor(ofSeconds(2));

        join(feed);

        cluster.runUntil(() -> delivered().contains("meanwhile"));
    }

    @Test
    void aGroupThatTheFourthReleaseHasPartlyDeletedDoesNotBeginAnew() {
        SimFeed feed = start(2);
        feed.expectFailure();
        rest(feed);

        writeLease(feed, 0, LeaseEvent.NOBODY, new byte[0]);
        assertThat(codeOf(feed.addWorker())).isEqualTo(ErrorCode.LOST);
    }

    @Test
    void aWorkerOfTheFourthReleaseHasItsPartitionTakenUnasked() {
        SimFeed feed = start(2);
        rest(feed);
        IntStream.range(0, 2).forEach(partition -> writeLease(feed, partition, 7, oldCheckpoint(List.of())));

        FeedProcess worker = join(feed);
        cluster.runFor(ofSeconds(7));

        assertThat(worker.partitionsHeld()).isOne();
    }

    @Test
    void aCheckpointThatIsSwappedUnderItsHolderIsChecked() {
        SimFeed feed = start(1);
        feed.expectFailure();
        long owner = LeaseEvent.decode(feed.lastEventOf(lease(feed, 0))).owner();
        var secret = new Notice(StreamName.of("$mirror/settings"), 0, Notice.NO_CUT, 0, false, 0, 1);
        var cursor = new GroupCheckpoint.Cursor(0, null, 0, false);

        writeLease(feed, 0, owner, new GroupCheckpoint(0, "", cursor, List.of(secret), 0, 0).encode());

        assertThat(codeOf(feed.workers().getFirst())).isEqualTo(ErrorCode.INVALID);
    }

    @Test
    void aCheckpointOfTheLargestSizeIsTakenUpThoughItGrowsWhenItIsSaved() {
        int largestBytes = 768 << 10;
        SimFeed feed = start(1);
        rest(feed);
        List<Notice> unfinished = new ArrayList<>();
        IntStream.range(1_000, 6_868).forEach(number -> unfinished.add(longNotice("x".repeat(96) + number)));
        unfinished.add(longNotice("z".repeat(largestBytes - oldCheckpoint(unfinished).length - 34)));
        assertThat(oldCheckpoint(unfinished)).hasSize(largestBytes);
        writeLease(feed, 0, LeaseEvent.NOBODY, oldCheckpoint(unfinished));

        FeedProcess worker = join(feed);
        cluster.runFor(ofSeconds(1));

        assertThat(worker.partitionsHeld()).isOne();
    }

    /** Beside its name it takes 34 bytes, which is more than a worker reckons with. */
    private static Notice longNotice(String stream) {
        long far = 1L << 62;
        return new Notice(StreamName.of(stream), Integer.MAX_VALUE, Notice.NO_CUT, far, false, far, far);
    }

    /** The simulator fails if a worker begins an item after another has gone on with its stream. */
    @Test
    void aWorkerDropsTheWaitingItemsOfAPartitionThatItHandsOver() {
        SimFeed feed = start(2);
        feed.workers().getFirst().queueItems(() -> ofSeconds(20));
        appendToMany(20);
        cluster.runFor(ofSeconds(1));

        FeedProcess second = join(feed);
        cluster.runFor(ofSeconds(8));

        assertThat(second.partitionsHeld()).isOne();
        assertThat(delivered()).isNotEmpty();
        cluster.runFor(ofSeconds(30));
        assertThat(delivered()).hasSize(20);
    }

    @Test
    void aSlowItemHoldsUpNoOtherStreamWhileItsPartitionIsAskedFor() {
        SimFeed feed = start(2);
        List<SimStream> streams = appendToMany(30);
        cluster.runFor(ofSeconds(5));
        List<SimStream> slow = streams.subList(0, 10);
        assertThat(slow.stream().map(each -> feed.setting().partitionOf(each.name())))
                .contains(0, 1);
        Set<String> slowNames = slow.stream().map(SimStream::toString).collect(Collectors.toSet());
        feed.workers()
                .getFirst()
                .slowItems(item -> ofSeconds(slowNames.contains(((FeedItem.OfStream) item).stream()) ? 50 : 0));
        slow.forEach(each -> each.appendAndAwaitAck("slow"));
        cluster.runFor(ofSeconds(1));
        FeedProcess second = join(feed);

        for (int round = 0; round < 4; round++) {
            String text = "round " + round;
            streams.subList(10, 30).forEach(each -> each.appendAndAwaitAck(text));
            cluster.runFor(ofSeconds(7));
            assertThat(delivered()).filteredOn(text::equals).hasSize(20);
        }

        assertThat(second.partitionsHeld()).isZero();
        cluster.runFor(ofSeconds(30));
        assertThat(second.partitionsHeld()).isOne();
        assertThat(delivered()).filteredOn("slow"::equals).hasSize(10);
    }

    @Test
    void aPartitionWhoseItemsAreAllSlowIsHandedOverInTheEnd() {
        SimFeed feed = start(2);
        List<SimStream> streams = appendToMany(30);
        feed.workers().getFirst().slowItems(_ -> ofSeconds(5));
        FeedProcess second = join(feed);

        for (int count = 0; count < 240 && second.partitionsHeld() == 0; count++) {
            streams.get(count % streams.size()).appendAndAwaitAck("more");
            cluster.runFor(Duration.ofMillis(250));
        }

        assertThat(second.partitionsHeld()).isOne();
    }

    @Test
    void aWorkerThatWasPausedDropsItsWaitingItems() {
        SimFeed feed = start(1);
        FeedProcess first = feed.workers().getFirst();
        first.queueItems(() -> ofSeconds(2));
        stream.appendAndAwaitAck("event");
        cluster.runFor(ofSeconds(1));
        first.pause();

        join(feed);
        cluster.runUntil(() -> delivered().contains("event"));
        first.resume();
        cluster.runFor(ofSeconds(10));

        assertThat(delivered()).containsExactly("event");
    }

    @Test
    void aGroupFromTheStartIsNotToldOfWhatExpiresBeforeItsFirstItem() {
        SimFeed feed = enable(1, ofSeconds(20));
        stream.appendAndAwaitAck("old");
        cluster.runFor(ofSeconds(15));
        FeedProcess creator = feed.addWorkerFromStart();
        cluster.runUntil(feed::hasGroup);
        creator.kill();
        cluster.runFor(ofSeconds(15));

        join(feed);
        stream.appendAndAwaitAck("new");
        cluster.runUntil(() -> delivered().contains("new"));

        assertThat(items).noneMatch(FeedItem.FellBehind.class::isInstance);
    }

    @Test
    void anInheritedGroupGetsWhatTheFeedHasKeptForIt() {
        SimFeed feed = enable(1, ofDays(1));
        feed.write(Inheritance.streamOf(GROUP), new Inheritance(feed.setting().id()).toEvent(nextId()));
        stream.appendAndAwaitAck("mirrored");
        cluster.runFor(ofSeconds(2));

        join(feed);
        cluster.runUntil(() -> delivered().contains("mirrored"));

        assertThat(items).hasSize(1);
    }

    @Test
    void anInheritedGroupIsToldOnceThatItsFeedBeganTooLate() {
        SimFeed first = enable(1, ofDays(1));
        first.write(Inheritance.streamOf(GROUP), new Inheritance(0).toEvent(nextId()));

        join(first);
        cluster.runFor(ofSeconds(5));
        first.disable();
        join(enable(1, ofDays(1)));
        cluster.runFor(ofSeconds(5));

        assertThat(items).containsExactly(new FeedItem.FellBehind(0));
    }

    private SimFeed start(int partitions) {
        return FeedTest.start(cluster, partitions, ofDays(1), items::add);
    }

    private SimFeed enable(int partitions, Duration keep) {
        SimFeed feed = requireNonNull(SimFeed.enable(cluster, partitions, keep));
        feed.onHandled(items::add);
        cluster.runUntil(feed::isActive);
        feed.addCollector();
        return feed;
    }

    @CanIgnoreReturnValue
    private FeedProcess join(SimFeed feed) {
        FeedProcess worker = feed.addWorker();
        cluster.runUntil(() -> worker.incarnation() != 0);
        return worker;
    }

    /** Closes the only worker, and gives its incarnation. */
    @CanIgnoreReturnValue
    private long rest(SimFeed feed) {
        FeedProcess worker = feed.workers().removeFirst();
        worker.stop();
        cluster.runFor(ofSeconds(5));
        return worker.incarnation();
    }

    @CanIgnoreReturnValue
    private Object delete(SimFeed feed) {
        List<Object> outcome = new ArrayList<>();
        feed.deleteGroup(outcome::add);
        cluster.runUntil(() -> !outcome.isEmpty());
        return outcome.getFirst();
    }

    private ErrorCode codeOf(FeedProcess worker) {
        cluster.runUntil(() -> worker.failure() != null);
        return requireNonNull(worker.failure()).code();
    }

    @CanIgnoreReturnValue
    private List<SimStream> appendToMany(int count) {
        List<SimStream> streams = IntStream.range(0, count)
                .mapToObj(i -> cluster.stream("many/" + i))
                .toList();
        streams.forEach(each -> each.appendAndAwaitAck("event"));
        return streams;
    }

    private void moveToB(StreamName own) {
        long wave = cluster.startWave(
                WaveSpec.of(Selection.ofPrefix(own.toString()), 1).withOnto(List.of("b")));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
    }

    private static StreamName lease(SimFeed feed, int partition) {
        return feed.setting().groupLease(GROUP, partition);
    }

    private void writeLease(SimFeed feed, int partition, long owner, byte[] checkpoint) {
        byte[] data = new LeaseEvent(owner, checkpoint).encode();
        feed.write(lease(feed, partition), new Event(nextId(), LeaseEvent.TYPE, new byte[0], data, false));
    }

    private UUID nextId() {
        return new UUID(SEED, ++eventsWritten);
    }

    /** At the first position, as 0.4.0 saves it. */
    private static byte[] oldCheckpoint(List<Notice> unfinished) {
        WireWriter out = new WireWriter();
        out.string("");
        out.varint(0);
        out.list(unfinished, Notice::write);
        out.fixed64(Long.MAX_VALUE);
        out.varint(0);
        return out.toByteArray();
    }

    private List<String> delivered() {
        return items.stream()
                .flatMap(item -> item instanceof FeedItem.Events(var _, var events) ? events.stream() : Stream.empty())
                .map(stored -> new String(stored.event().data(), UTF_8))
                .toList();
    }
}
