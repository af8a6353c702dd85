package io.streamlift.sim.cluster;

import static io.streamlift.sim.cluster.TwoClusters.retain;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.client.core.RetentionChange.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader of the standby sees only what the source has shown, wherever the mirror dies. */
class MirrorStepsTest {
    private static final long DAY = 86_400_000;

    private final TwoClusters clusters = new TwoClusters(12, ofHours(1));
    private final List<SimStream> streams = new ArrayList<>();

    /** Sixteen streams are each at another step when the mirror dies. */
    @ParameterizedTest
    @CsvSource({"1, 0, 4", "3, 0, 5", "3, 86400000, 5", "0, 0, 1", "0, 0, 4", "0, 86400000, 4"})
    void aStreamThatOvertakesTheMirrorIsNeverEmptyAndShowsNoStandIn(long maxCount, long maxAgeMillis, int appends) {
        for (int i = 0; i < 16; i++) {
            SimStream stream = add("s/" + i);
            stream.appendAndAwaitAck("first");
            limit(stream, maxAgeMillis, maxCount);
        }
        MirrorProcess mirror = follow();
        mirror.pause();
        for (SimStream stream : streams) {
            IntStream.range(0, appends).forEach(i -> stream.appendAndAwaitAck("e" + i));
            if (maxCount == 0) {
                stream.retainAndAwait(new RetentionChange(appends, null, false));
            }
        }
        clusters.world.runFor(ofSeconds(1));
        List<List<StoredEvent>> reads = new ArrayList<>();
        clusters.world.every(
                Duration.ofNanos(500_000),
                () -> streams.forEach(stream -> {
                    if (reads.size() < 20_000) {
                        // One page, since several may each be of another state.
                        var _ = TwoClusters.call(
                                        clusters.standby,
                                        (core, to) -> core.read(stream.name(), 0, 100, false, 1, 9_000, to))
                                .thenAccept(answer -> {
                                    if (answer instanceof Response.Page page) {
                                        reads.add(page.events().toEvents(page.firstPosition()));
                                    }
                                });
                    }
                }));

        mirror.resume();
        clusters.standby.runUntil(() -> reads.stream().anyMatch(MirrorStepsTest::isCaughtUp));
        mirror.kill();
        promote();

        streams.forEach(stream -> reads.add(shown(stream)));
        for (List<StoredEvent> events : reads) {
            assertThat(events)
                    .isNotEmpty()
                    .noneMatch(stored -> stored.event().type().equals("$expired"));
            assertThat(events.size() == 1 || events.getFirst().position() > 0)
                    .as("an event that was deleted shows beside later ones")
                    .isTrue();
        }
    }

    @Test
    void theStandbyTakesForTruncatedOnlyWhatItsSourceDoes() {
        SimStream early = add("before-the-mirror");
        SimStream followed = add("followed");
        SimStream overtaking = add("overtaking");
        streams.forEach(stream -> stream.appendAndAwaitAck("0", "1", "2", "3"));
        streams.forEach(stream -> stream.retainAndAwait(new RetentionChange(1, null, false)));
        limit(early, 0, 1);
        MirrorProcess mirror = follow();

        mirror.pause();
        overtaking.appendAndAwaitAck("4", "5", "6");
        streams.forEach(stream -> limit(stream, 0, 1));
        streams.forEach(stream -> limit(stream, 0, 100));
        mirror.resume();
        clusters.eventually(() -> streams.stream()
                .map(this::retentionOnStandby)
                .allMatch(kept -> kept.maxCount() == 100 && kept.firstPosition() >= 3));
        clusters.awaitCaughtUp();
        assertThat(streams).allMatch(stream -> retentionOnStandby(stream).truncatedBelow() == 1);

        followed.retainAndAwait(new RetentionChange(2, null, false));
        clusters.awaitCaughtUp();
        assertThat(retentionOnStandby(followed)).isEqualTo(new Retention(3, 0, 100, false, 2));
    }

    private Retention retentionOnStandby(SimStream stream) {
        return clusters.standby.stream(stream.name()).record().retention();
    }

    @Test
    void aPromotedStreamKnowsTheIdsThatTheMirrorMissedAndTakesNewOnesAtOnce() {
        SimStream stream = add("busy");
        stream.appendAndAwaitAck("first");
        limit(stream, 0, 1);
        follow();
        List<EventBlock> sent = IntStream.range(0, 600)
                .mapToObj(i -> EventBlock.of(List.of(event("e" + i))))
                .toList();
        sent.forEach(events -> append(clusters.source, stream.name(), Request.ANY_POSITION, events));
        clusters.awaitCaughtUp();

        promote();

        for (int i = 0; i < sent.size(); i += 7) {
            assertThat(append(clusters.standby, stream.name(), Request.ANY_POSITION, sent.get(i)))
                    .isInstanceOfSatisfying(
                            Response.Appended.class,
                            retried -> assertThat(retried.nextPosition()).isLessThanOrEqualTo(601));
        }
        assertThat(append(clusters.standby, stream.name(), Request.ANY_POSITION))
                .isInstanceOf(Response.Appended.class);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aSkipThatOnlyItsNoteHoldsOutlastsARecoveryAndAPromotion(boolean recovers) {
        clusters.source.registry().administer(new AdminRequest.SetDefaultFactor(3));
        SimStream stream = add("skipped");
        stream.appendAndAwaitAck("first");
        MirrorProcess mirror = follow();
        mirror.pause();
        stream.appendAndAwaitAck("gone", "gone too", "kept");
        stream.retainAndAwait(new RetentionChange(3, null, false));
        List<Runnable> held = mirror.holdChangesOfRetention();
        mirror.resume();
        clusters.standby.runUntil(() -> !held.isEmpty());
        clusters.world.runFor(ofSeconds(1));
        mirror.kill();
        assertThat(clusters.standby.stream(stream.name()).record().retention().firstPosition())
                .isZero();

        if (recovers) {
            clusters.loseStandbyNodes(node -> !node.name().equals("x"));
        }
        promote();

        assertThat(shown(stream)).map(StoredEvent::position).containsExactly(3L);
    }

    @Test
    void eventsExpireOnTheStandbyOnlyOnceTheMirrorHasSeenThatTheirLimitStillHolds() {
        SimStream lifted = add("lifted");
        SimStream limited = add("limited");
        for (SimStream stream : streams) {
            stream.appendAndAwaitAck("first");
            limit(stream, 30_000, 0);
        }
        MirrorProcess mirror = follow();

        Runnable mend = mirror.cutFrom(clusters.source, Wire.Cut.DROPS);
        limit(lifted, 0, 0);
        clusters.world.runFor(ofSeconds(60));
        assertThat(shown(lifted)).hasSize(1);
        mend.run();
        clusters.awaitCaughtUp();

        assertThat(shown(lifted)).hasSize(1);
        assertThat(shown(limited)).isEmpty();
        assertThat(clusters.report().problems()).isEmpty();
    }

    @Test
    void aPromotedStandbyExpiresByItsOwnClock() {
        SimStream stream = add("limited");
        stream.appendAndAwaitAck("first");
        limit(stream, 30_000, 0);
        follow().kill();
        clusters.world.runFor(ofSeconds(40));

        promote();

        assertThat(shown(stream)).isEmpty();
    }

    @Test
    void aLateChangeOfLimitsTakesNoEventsThatCameAfterIt() {
        SimStream stream = add("late");
        stream.appendAndAwaitAck("first");
        MirrorProcess first = follow();
        List<Runnable> held = first.holdChangesOfRetention();
        limit(stream, 0, 2);
        stream.appendAndAwaitAck("second");
        clusters.standby.runUntil(() -> !held.isEmpty());
        first.pause();
        limit(stream, 0, 0);
        stream.appendAndAwaitAck("third", "fourth");
        MirrorProcess spare = follow();
        spare.kill();

        first.resume();
        held.forEach(Runnable::run);
        clusters.world.runFor(ofSeconds(5));

        assertThat(shown(stream)).hasSize(4);
    }

    @Test
    void aStreamWhoseEventsExpiredBeforeTheCopyStillExistsThoughItHasMetadata() {
        SimStream stream = add("expired");
        stream.appendAndAwaitAck("first");
        var metadata = new StreamMetadata(0, 1, event("$metadata"));
        stream.retainAndAwait(new RetentionChange(0, new Limits(3_000, 0), false).with(metadata));
        clusters.world.runFor(ofSeconds(6));
        follow();

        promote();

        assertThat(shown(stream)).isEmpty();
        assertThat(append(clusters.standby, stream.name(), Request.STREAM_EXISTS))
                .isInstanceOf(Response.Appended.class);
    }

    @Test
    void oneEventFromTheFutureKeepsNoLaterPageYoung() {
        SimStream stream = add("future");
        long nowMillis = clusters.wallMillis();
        importInto(stream, 0, EventBlock.timed(event("e"), nowMillis + 365 * DAY), nowMillis);
        limit(stream, 60_000, 0);
        EventBlock page = EventBlock.concat(Collections.nCopies(6_000, EventBlock.timed(event("e"), nowMillis)));
        for (int i = 0; i < 3; i++) {
            importInto(stream, 1 + 6_000 * i, page, nowMillis);
        }
        clusters.world.runFor(ofSeconds(40));
        follow();
        clusters.world.runFor(ofMillis(nowMillis + 65_000 - clusters.wallMillis()));

        promote();

        assertThat(shown(stream)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"-1", "1"})
    void agesArriveWhateverTheMirrorsClockSays(int wrongByHours) {
        SimStream stream = add("aged");
        stream.appendAndAwaitAck("first");
        limit(stream, 40_000, 0);
        long bornMillis = clusters.wallMillis();
        clusters.world.runFor(ofSeconds(15));
        MirrorProcess mirror = clusters.newProcess();
        mirror.skewClock(ofHours(wrongByHours));
        var _ = mirror.mirror("");
        clusters.awaitCaughtUp();
        promote();
        assertThat(shown(stream)).hasSize(1);

        clusters.world.runFor(ofMillis(bornMillis + 42_000 - clusters.wallMillis()));

        assertThat(shown(stream)).isEmpty();
    }

    private static boolean isCaughtUp(List<StoredEvent> events) {
        return !events.isEmpty() && events.getLast().position() > 0;
    }

    private SimStream add(String name) {
        streams.add(clusters.source.stream(name));
        return streams.getLast();
    }

    private void limit(SimStream stream, long maxAgeMillis, long maxCount) {
        retain(clusters.source, stream.name(), new RetentionChange(0, new Limits(maxAgeMillis, maxCount), false));
    }

    private void importInto(SimStream stream, long position, EventBlock events, long bornMillis) {
        var births = new ImportedBirths(0, Collections.nCopies(events.count(), bornMillis));
        assertThat(clusters.source.await(TwoClusters.call(
                        clusters.source,
                        (core, to) -> core.append(
                                stream.name(), position, events, clusters.wallMillis(), births, 9_000, to))))
                .isInstanceOf(Response.Appended.class);
    }

    private static Response append(SimulatedCluster cluster, StreamName name, long expected) {
        return append(cluster, name, expected, EventBlock.of(List.of(event("own"))));
    }

    private static Response append(SimulatedCluster cluster, StreamName name, long expected, EventBlock events) {
        return cluster.await(TwoClusters.call(cluster, (core, to) -> core.append(name, expected, events, 9_000, to)));
    }

    private static Event event(String type) {
        return new Event(new UUID(7, type.hashCode()), type, new byte[0], new byte[1], false);
    }

    private MirrorProcess follow() {
        MirrorProcess mirror = clusters.newProcess();
        var _ = mirror.mirror("");
        clusters.awaitCaughtUp();
        return mirror;
    }

    private void promote() {
        assertThat(clusters.standby.await(clusters.newProcess().promote(false))).isTrue();
    }

    private List<StoredEvent> shown(SimStream stream) {
        return clusters.standby
                .await(TwoClusters.read(clusters.standby, stream.name()))
                .orElseThrow();
    }
}
