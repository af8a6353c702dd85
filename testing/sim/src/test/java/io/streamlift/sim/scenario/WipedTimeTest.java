package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.check.Erasing;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.cluster.Wiping;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P11: the time up to which a node says that it is wiped is true, whatever its peers and its clocks do. */
class WipedTimeTest {
    private static final long SEED = 12;
    private static final Duration TIME_TO_SEAL = ofSeconds(30);

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");
    private long ids;

    enum Fate {
        CRASHES,
        IS_PAUSED,
        IS_CUT_OFF,
        IS_RETIRED
    }

    @ParameterizedTest
    @EnumSource
    void aFollowerThatMissedAnErasureWipesItWithoutItsLeader(Fate fate) {
        replicate();
        missedByC(() -> erase(0), fate);

        Wiping.begin(c);
        cluster.runFor(ofMinutes(3));

        assertThat(cluster.counters()).containsEntry("sim_disks_searched_total", 1L);
        assertThat(Wiping.marksOn(c)).hasSize(1);
    }

    @Test
    void orATruncation() {
        replicate();
        cluster.runFor(ofMinutes(5));
        missedByC(() -> stream.retainAndAwait(new RetentionChange(1, null, false)), Fate.CRASHES);

        Wiping.begin(c);
        cluster.runFor(ofMinutes(3));

        assertThat(cluster.counters()).containsEntry("sim_disks_searched_total", 1L);
        assertThat(Wiping.marksOn(c)).hasSize(1);
    }

    @Test
    void itClaimsNothingWhileTheOtherMembersAreDown() {
        replicate();
        long begunNanos = cluster.world().nowNanos();
        missedByC(() -> erase(0), Fate.CRASHES);
        b.crash();

        Wiping.begin(c);
        cluster.runFor(ofMinutes(5));

        assertThat(Wiping.marksOn(c)).hasSize(2);
        assertWipedNoLaterThan(c, begunNanos);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuspensionDoesNotMoveTheTimeOn(boolean timeOfDayStandsStillToo) {
        replicate();
        Wiping.require(cluster);
        long wipedNanos = cluster.world().nowNanos();

        c.pause();
        c.runTimerAt(0);
        cluster.runFor(ofMinutes(2));
        c.skewClock(timeOfDayStandsStillToo ? ofMinutes(-2) : Duration.ZERO);
        c.runTimerAt(1);
        // Only its peers can then tell it.
        cluster.cut(c.endpoint(), cluster.registry().endpoint());
        c.resume();

        assertWipedNoLaterThan(c, wipedNanos);
        cluster.runFor(ofSeconds(30));
        assertWipedNoLaterThan(c, wipedNanos);
    }

    @Test
    void norDoesAStartOnASlowClock() {
        Wiping.require(cluster);
        long wipedNanos = cluster.world().nowNanos();
        cluster.runFor(ofMinutes(30));

        c.kill();
        c.skewClock(ofMinutes(-40));
        c.start();
        cluster.runUntil(c::isServing);

        assertWipedNoLaterThan(c, wipedNanos);
        c.skewClock(Duration.ZERO);
        assertWipedNoLaterThan(c, wipedNanos);
    }

    @Test
    void evenIfTheRegistrysClockWasSetBackToo() {
        Wiping.require(cluster);
        long wipedNanos = cluster.world().nowNanos();
        cluster.runFor(ofMinutes(30));
        c.skewClock(ofMinutes(-40));
        cluster.registry().skewClock(ofMinutes(-40));
        cluster.runFor(ofSeconds(10));

        c.kill();
        c.start();
        cluster.runUntil(c::isServing);

        assertWipedNoLaterThan(c, wipedNanos);
    }

    @Test
    void withRightClocksRestartsTakeTheTimeOfTheLastWipeBackOnlyOnce() {
        cluster.runFor(ofMinutes(20));
        Wiping.require(cluster);

        for (int i = 0; i < 3; i++) {
            c.kill();
            c.start();
            cluster.runUntil(c::isServing);
            cluster.runFor(ofSeconds(5));
        }

        assertThat(wipedAgeOf(c)).isBetween(ofMinutes(15), ofMinutes(17));
    }

    @Test
    void deletedEventsThatTheirSenderKeptForLongTakeTheTimeBackToBeforeTheirDeletion() {
        long deletedNanos = deleteOnAAndWipeBLongAfter();

        stream.moveAndAwaitSettled("b");
        assertThat(Wiping.marksOn(b)).hasSize(2);
        assertWipedNoLaterThan(b, deletedNanos);

        cluster.runFor(ofSeconds(2));
        b.crash();
        b.start();
        cluster.runUntil(b::isServing);
        assertWipedNoLaterThan(b, deletedNanos);
    }

    @Test
    void evenIfTheNodeIsKilledAsSoonAsItHasThem() {
        long deletedNanos = deleteOnAAndWipeBLongAfter();

        stream.moveTo("b");
        cluster.runUntil(() -> b.stats().getOrDefault("deleted_pieces_copied_total", 0L) > 0);
        while (Wiping.marksOn(b).size() < 2) {
            cluster.runFor(Duration.ofNanos(200_000));
        }
        b.kill();
        a.crash();
        b.start();
        cluster.runUntil(b::isServing);

        assertThat(Wiping.marksOn(b)).hasSize(2);
        assertWipedNoLaterThan(b, deletedNanos);
    }

    /** Their owner's clock stands still, so it never finds them old enough to free. */
    private long deleteOnAAndWipeBLongAfter() {
        appendMarked(2);
        stream.retainAndAwait(new RetentionChange(1, null, false));
        long deletedNanos = cluster.world().nowNanos();
        a.pause();
        a.runTimerAt(0);
        cluster.runFor(ofMinutes(40));
        a.runTimerAt(1);
        a.resume();
        cluster.runFor(ofSeconds(10));
        Wiping.begin(b);
        cluster.runFor(ofMinutes(1));
        assertThat(wipedAgeOf(b)).isLessThan(ofSeconds(61));
        return deletedNanos;
    }

    @Test
    void aWipeLeavesNoIdOfATruncatedEvent() {
        List<Event> events = appendMarked(3);
        cluster.runFor(TIME_TO_SEAL);
        stream.retainAndAwait(new RetentionChange(2, null, false));

        Wiping.require(cluster);

        assertThat(events.stream().map(event -> Wiping.holds(a, event.id().getMostSignificantBits())))
                .containsExactly(false, false, true);
    }

    @Test
    void norTheHashOfAnErasedEventThatCreatedItsStreamAgain() {
        stream.appendAndAwaitAck("first life");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        long hash = EventBlock.of(appendMarked(1)).digestOfFirst();
        cluster.runFor(TIME_TO_SEAL);
        assertThat(Wiping.holds(b, hash)).isTrue();
        erase(1);

        Wiping.require(cluster);

        assertThat(cluster.nodes()).noneMatch(node -> Wiping.holds(node, hash));
    }

    @Test
    void norAnyHashOfAStreamThatIsDeletedForGood() {
        stream.appendAndAwaitAck("first life");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        long hash = EventBlock.of(appendMarked(1)).digestOfFirst();
        cluster.runFor(TIME_TO_SEAL);
        assertThat(Wiping.holds(b, hash)).isTrue();
        stream.retainAndAwait(new RetentionChange(Request.END, null, true));

        Wiping.require(cluster);

        assertThat(cluster.nodes()).noneMatch(node -> Wiping.holds(node, hash));
    }

    private void replicate() {
        cluster.registry()
                .administer(new AdminRequest.SetGracePeriod(ofMinutes(60).toMillis()));
        stream.moveAndAwaitSettled("a", "b", "c");
        appendMarked(2);
        cluster.runFor(TIME_TO_SEAL);
    }

    /** Only the leader knows that c lags, and it is gone before it can tell. */
    private void missedByC(Runnable change, Fate leader) {
        cluster.isolate("c");
        cluster.runFor(ofSeconds(1));
        change.run();
        cluster.runFor(ofSeconds(1));
        switch (leader) {
            case CRASHES, IS_RETIRED -> a.crash();
            case IS_PAUSED, IS_CUT_OFF -> a.pause();
        }
        c.resetConnections();
        cluster.network().heal();
        if (leader == Fate.IS_CUT_OFF) {
            cluster.isolate("a");
            a.resume();
        } else if (leader == Fate.IS_RETIRED) {
            a.retire();
        }
    }

    private void assertWipedNoLaterThan(SimNode node, long nanos) {
        Duration since = Duration.ofNanos(cluster.world().nowNanos() - nanos);
        assertThat(wipedAgeOf(node)).isGreaterThanOrEqualTo(since);
    }

    private Duration wipedAgeOf(SimNode node) {
        Response answer =
                cluster.client().callUnchecked((core, to) -> core.askWiped(node.id(), Response.Wiped.NEVER, 5_000, to));
        return Duration.ofMillis(((Response.Wiped) answer).ageMillis());
    }

    private List<Event> appendMarked(int count) {
        List<Event> events = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            UUID id = new UUID(++ids * 0x9E3779B97F4A7C15L, ids);
            byte[] data = Erasing.marked(id, "x".repeat(2_000).getBytes(StandardCharsets.UTF_8));
            events.add(new Event(id, "t", new byte[0], data, false));
        }
        assertThat(cluster.await(stream.send(stream.history().prepare(events, Request.ANY_POSITION))))
                .isEqualTo(SimClient.Outcome.STORED);
        return events;
    }

    private void erase(long position) {
        assertThat(cluster.await(stream.erase(position))).isEqualTo(SimClient.Outcome.STORED);
    }
}
