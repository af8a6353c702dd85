package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.sim.check.Append;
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
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** P11: an erased event is never shown again, and its bytes leave every disk. */
class ErasureTest {
    private static final long SEED = 11;
    private static final String ERASED = "";
    private static final String FILLER = "x".repeat(2_000);
    private static final Duration TIME_TO_SEAL = ofSeconds(20);

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");
    private long ids;

    @Test
    void aSealedEventIsHiddenAtOnceAndAfterARestart() {
        appendMarked(3);
        cluster.runFor(TIME_TO_SEAL);

        erase(1);
        assertThat(erasedPositions()).containsExactly(1L);
        cluster.runFor(TIME_TO_SEAL);
        assertThat(erasedPositions()).containsExactly(1L);
        a.crash();
        cluster.healAndVerify();

        assertThat(erasedPositions()).containsExactly(1L);
        assertThat(stream.readAll().get(3)).isEqualTo("{\"positions\":[1]}");
    }

    @Test
    void aNewLeaderHidesWhatTheLastOneErased() {
        stream.appendAndAwaitAck("secret", "kept");
        stream.moveAndAwaitSettled("a", "b", "c");

        erase(0);
        a.crash();

        assertThat(stream.readAll()).startsWith(ERASED, "kept");
    }

    @Test
    void aPositionThatIsNotCommittedChangesNothing() {
        stream.appendAndAwaitAck("kept");
        SimStream absent = cluster.stream("absent");

        assertThat(cluster.await(stream.erase(0, 1))).isEqualTo(SimClient.Outcome.REFUSED);
        assertThat(cluster.await(absent.erase(0))).isEqualTo(SimClient.Outcome.REFUSED);

        assertThat(stream.readAll()).containsExactly("kept");
        assertThat(absent.record().exists()).isFalse();
    }

    @Test
    void anErasureDoesNotBringADeletedStreamBack() {
        stream.appendAndAwaitAck("gone");
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));

        assertThat(cluster.await(stream.erase(0))).isEqualTo(SimClient.Outcome.REFUSED);
        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void anErasureCannotBeErased() {
        stream.appendAndAwaitAck("secret");
        erase(0);
        erase(1);
        stream.moveAndAwaitSettled("b");
        cluster.runFor(TIME_TO_SEAL);

        assertThat(erasedPositions()).containsExactly(0L);
    }

    @Test
    void aLateRetryOfAnErasedEventStoresNothing() {
        Append first = stream.prepare(0, "secret");
        cluster.await(stream.send(first));
        erase(0);
        assertThat(cluster.await(stream.send(first))).isEqualTo(SimClient.Outcome.STORED);
        cluster.runFor(ofMinutes(5));
        assertThat(cluster.await(stream.send(first))).isEqualTo(SimClient.Outcome.STORED);

        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        cluster.verifySpaceComesBack();
        Response answer =
                cluster.client().callUnchecked((core, to) -> core.append(stream.name(), 2, first.encode(), 10_000, to));

        assertThat(answer).isNotInstanceOf(Response.Appended.class);
        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void anErasureIsARetryOnlyOfTheSameErasure() {
        stream.appendAndAwaitAck("first", "second");
        Event lookAlike = Erasure.of(new UUID(SEED, 1), 0);
        Event erasure = Erasure.of(new UUID(SEED, 2), 0);
        assertThat(send(EventBlock.of(List.of(lookAlike)))).isInstanceOf(Response.Appended.class);
        assertThat(send(EventBlock.erasing(erasure))).isInstanceOf(Response.Appended.class);

        assertThat(((Response.Appended) send(EventBlock.erasing(erasure))).firstPosition())
                .isEqualTo(3);
        for (Event other : List.of(lookAlike, Erasure.of(erasure.id(), 1), Erasure.of(lookAlike.id(), 99))) {
            assertThat(send(EventBlock.erasing(other)))
                    .isInstanceOfSatisfying(
                            Response.Failure.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID));
        }
    }

    @Test
    void theBytesLeaveTheFollowersOfAnIdleStream() {
        stream.moveAndAwaitSettled("a", "b", "c");
        appendMarked(3);
        cluster.runFor(TIME_TO_SEAL);
        erase(0, 2);
        assertThat(Wiping.marksOn(cluster.node("b"))).hasSize(3);

        Wiping.require(cluster);

        assertThat(Wiping.marksOn(cluster.node("b"))).hasSize(1);
    }

    @Test
    void theBytesLeaveTheWitnessesOfASoleMember() {
        appendMarked(1);
        erase(0);
        assertThat(cluster.nodes().stream().filter(node -> !Wiping.marksOn(node).isEmpty()))
                .hasSizeGreaterThan(1);

        Wiping.require(cluster);

        assertThat(cluster.nodes()).allMatch(node -> Wiping.marksOn(node).isEmpty());
    }

    @Test
    void aTruncationInsideAChunkIsWipedOnceItsIdsAreOld() {
        appendMarked(3);
        cluster.runFor(TIME_TO_SEAL);
        stream.retainAndAwait(new RetentionChange(2, null, false));

        Wiping.require(cluster);

        assertThat(Wiping.marksOn(a)).hasSize(1);
    }

    @Test
    void aMemberThatMissedAnErasureClaimsNoWipeUntilItHasCaughtUp() {
        cluster.registry()
                .administer(new AdminRequest.SetGracePeriod(ofMinutes(60).toMillis()));
        stream.moveAndAwaitSettled("a", "b", "c");
        appendMarked(2);
        cluster.runFor(TIME_TO_SEAL);
        SimNode c = cluster.node("c");
        c.stop();
        cluster.runFor(ofSeconds(5));
        erase(0);
        cluster.cut(c.endpoint(), a.endpoint());
        cluster.cut(c.endpoint(), cluster.node("b").endpoint());
        cluster.cut(c.endpoint(), cluster.node("d").endpoint());
        c.start();
        cluster.runUntil(c::isServing);

        Wiping.begin(c);
        cluster.runFor(ofMinutes(4));
        cluster.healAndVerify();
        Wiping.require(cluster);

        assertThat(Wiping.marksOn(c)).hasSize(1);
    }

    /** Their owner is suspended, so it sends them as younger than the moment for which the wipe waits. */
    @Test
    void deletedEventsThatComeWhileAWipeWaitsForOthersAreNotCalledWiped() {
        SimNode b = cluster.node("b");
        SimStream own = cluster.createStreamOn("b");
        own.appendAndAwaitAck("too young to be freed");
        own.retainAndAwait(new RetentionChange(1, null, false));
        appendMarked(3);
        stream.retainAndAwait(new RetentionChange(2, null, false));
        a.pause();
        a.runTimerAt(0);
        Wiping.begin(b);
        cluster.runFor(ofMinutes(1));
        a.runTimerAt(1);
        a.resume();

        stream.moveAndAwaitSettled("b");
        assertThat(Wiping.marksOn(b)).hasSize(3);
        cluster.runFor(ofMinutes(12));

        assertThat(cluster.counters()).containsEntry("sim_disks_searched_total", 1L);
        assertThat(Wiping.marksOn(b)).hasSize(1);
    }

    @Test
    void aNodeThatIsSentDeletedEventsTakesBackItsWord() {
        appendMarked(3);
        stream.retainAndAwait(new RetentionChange(2, null, false));
        SimNode b = cluster.node("b");
        Wiping.begin(b);
        cluster.runFor(ofMinutes(1));
        assertThat(wipedAgeOf(b)).isLessThan(ofSeconds(61));

        stream.moveAndAwaitSettled("b");

        assertThat(Wiping.marksOn(b)).hasSize(3);
        assertThat(wipedAgeOf(b)).isGreaterThan(ofMinutes(4));
        Wiping.require(cluster);
    }

    @Test
    void nobodyHasToAskForAWipe() {
        a.wipeWithin(ofMinutes(60));
        a.kill();
        cluster.healAndVerify();
        appendMarked(2);
        cluster.runFor(TIME_TO_SEAL);
        erase(stream.history().knownEnd() - 1);

        cluster.runFor(ofMinutes(60));

        assertThat(Wiping.marksOn(a)).hasSize(1);
    }

    @Test
    void nodesThatStartTogetherWipeAtDifferentTimes() {
        cluster.nodes().forEach(node -> {
            node.wipeWithin(ofMinutes(60));
            node.kill();
        });
        cluster.healAndVerify();

        cluster.runFor(ofMinutes(12));

        assertThat(cluster.nodes().stream().map(node -> wipedAgeOf(node).toSeconds() / 20))
                .doesNotHaveDuplicates()
                .allMatch(age -> age < 36);
    }

    private void appendMarked(int count) {
        List<Event> events = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            UUID id = new UUID(SEED, ++ids);
            events.add(new Event(
                    id, "t", new byte[0], Erasing.marked(id, FILLER.getBytes(StandardCharsets.UTF_8)), false));
        }
        assertThat(cluster.await(stream.send(stream.history().prepare(events, Request.ANY_POSITION))))
                .isEqualTo(SimClient.Outcome.STORED);
    }

    private Response send(EventBlock events) {
        return cluster.client()
                .callUnchecked((core, to) -> core.append(stream.name(), Request.ANY_POSITION, events, 10_000, to));
    }

    private Duration wipedAgeOf(SimNode node) {
        Response answer =
                cluster.client().callUnchecked((core, to) -> core.askWiped(node.id(), Response.Wiped.NEVER, 5_000, to));
        return Duration.ofMillis(((Response.Wiped) answer).ageMillis());
    }

    private void erase(long... positions) {
        assertThat(cluster.await(stream.erase(positions))).isEqualTo(SimClient.Outcome.STORED);
    }

    private List<Long> erasedPositions() {
        CompletableFuture<Optional<List<StoredEvent>>> page = new CompletableFuture<>();
        cluster.client().read(stream, 0, 100, false, page::complete);
        return cluster.await(page).orElseThrow().stream()
                .filter(StoredEvent::erased)
                .map(StoredEvent::position)
                .toList();
    }
}
