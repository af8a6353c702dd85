package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that a record leaves out is freed only once others are known to hold its events. Every test outwaits the slack. */
class LeftCopiesTest {
    private static final Duration BEYOND_THE_SLACK = ofMillis(4 * Limits.LEFT_COPY_MILLIS);
    private static final int EVENTS = 10;

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aCopyIsKeptForTheSlackAndThenFreed() {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");

        cluster.runFor(ofMillis(Limits.LEFT_COPY_MILLIS - 1_000));
        assertThat(stream.inspectOn("a").end()).isEqualTo(EVENTS);
        assertThat(stream.inspectOn("a").leading()).isFalse();

        cluster.runFor(ofSeconds(5));
        assertThat(stream.inspectOn("a").end()).isZero();
        cluster.healAndVerify();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRegistryLearnsOfAFreedCopyThoughTheReportAndThenTheStreamAreLost(boolean crashes) {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");
        cluster.runFor(ofMillis(Limits.LEFT_COPY_MILLIS - 1_000));
        cluster.runUntil(() -> a.stats().getOrDefault("copies_dropped_total", 0L) > 0);
        cluster.registry().stop();
        cluster.runFor(BEYOND_THE_SLACK);
        if (crashes) {
            a.crash();
        }
        b.wipeDisk();
        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        cluster.registry().start();
        b.retire();
        assertThat(stream.isLost()).isTrue();
        assertThat(cluster.registry().toDrop(a.id())).hasSize(1);

        cluster.healAndVerify();

        assertThat(cluster.registry().toDrop(a.id())).isEmpty();
    }

    @Test
    void theRegistryLearnsOfAFreedCopyThoughTheNextProcessIsLongCutOffFromIt() {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");
        cluster.runFor(ofMillis(Limits.LEFT_COPY_MILLIS - 1_000));
        cluster.runUntil(() -> a.stats().getOrDefault("copies_dropped_total", 0L) > 0);
        cluster.registry().stop();
        cluster.runFor(BEYOND_THE_SLACK);
        a.crash();
        b.wipeDisk();
        cluster.registry().start();
        b.retire();
        a.start();
        cluster.runUntil(a::isServing);
        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        cluster.runFor(BEYOND_THE_SLACK.multipliedBy(3));
        assertThat(cluster.registry().toDrop(a.id())).hasSize(1);

        cluster.healAndVerify();

        assertThat(cluster.registry().toDrop(a.id())).isEmpty();
    }

    @Test
    void aCopyIsKeptWhileTheNewOwnerCannotBeAsked() {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");
        b.endpoint().to(a.endpoint()).cut(Wire.Cut.DROPS);

        cluster.runFor(BEYOND_THE_SLACK);

        assertThat(stream.inspectOn("a").end()).isEqualTo(EVENTS);
        cluster.healAndVerify();
    }

    @Test
    void aStreamWhoseNewOwnerDiesAtOnceIsRecoveredFromTheCopyThatLeft() {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");
        b.wipeDisk();
        cluster.runFor(BEYOND_THE_SLACK);
        b.retire();
        cluster.runFor(BEYOND_THE_SLACK);
        assertThat(stream.isLost()).isTrue();
        assertThat(cluster.registry().administer(new AdminRequest.Retire("a", false)))
                .as("giving up the last copy without force")
                .isInstanceOf(RegistryReply.Rejected.class);

        stream.recover(stream.planRecovery(List.of()), c);

        assertThat(stream.quorum()).containsExactly("a");
        assertThat(stream.tryReadAll().map(List::size)).hasValue(EVENTS);
        cluster.healAndVerify();
    }

    /** Neither node has heard of the retirement when the owner says that it holds the stream. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyIsNotFreedOnTheWordOfAnOwnerThatHasBeenRetired(boolean cutOff) {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");
        cluster.runFor(ofSeconds(3));
        stream.moveTo("b", "a");
        cluster.runUntil(() -> stream.record().isMoving());
        b.endpoint().to(a.endpoint()).cut(Wire.Cut.HOLDS);
        cluster.runFor(ofMillis(200));
        if (cutOff) {
            cluster.cut(a.endpoint(), cluster.registry().endpoint());
        }
        b.retire();
        assertThat(stream.isLost()).isTrue();

        b.endpoint().to(a.endpoint()).mend();
        cluster.runFor(ofSeconds(3));
        cluster.network().heal();
        cluster.runFor(BEYOND_THE_SLACK);

        stream.recover(stream.planRecovery(List.of()), c);
        assertThat(stream.quorum()).containsExactly("a");
        assertThat(stream.tryReadAll().map(List::size)).hasValue(EVENTS);
        cluster.healAndVerify();
    }

    @Test
    void aLateAnswerOfTheRegistryFreesNoCopyThatARecoveryHasChosen() {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");
        CompletableFuture<RecordChange> asked = new CompletableFuture<>();
        cluster.registry().onAsked(change -> {
            if (change instanceof RecordChange.MayFree && asked.complete(change)) {
                cluster.registry().endpoint().to(a.endpoint()).cut(Wire.Cut.HOLDS);
            }
        });
        cluster.await(asked);
        cluster.runFor(ofMillis(50));
        b.crash();
        b.retire();

        stream.recover(stream.planRecovery(List.of()), c);
        cluster.network().heal();
        cluster.runFor(ofSeconds(5));

        assertThat(stream.quorum()).containsExactly("a");
        assertThat(stream.tryReadAll().map(List::size)).hasValue(EVENTS);
        cluster.healAndVerify();
    }

    @Test
    void aSurvivorThatIsDamagedAfterThePromotionIsMendedFromTheCopyThatLeft() {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");
        cluster.runFor(ofSeconds(25));
        rotHistoryOfB();

        cluster.runFor(BEYOND_THE_SLACK);

        assertThat(stream.inspectOn("a").end()).isZero();
        requireMendedAndWhole();
    }

    @Test
    void aCopyThatHasLeftIsNotReplacedByANewOneUntilTheOwnerIsWhole() {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");
        cluster.runFor(ofSeconds(25));
        rotHistoryOfB();

        stream.moveAndAwaitSettled("a");

        requireMendedAndWhole();
    }

    @Test
    void aMendIsOnTheDiskBeforeTheOtherCopiesAreFreed() {
        fillAndSeal();
        stream.moveAndAwaitSettled("b");
        cluster.runFor(ofSeconds(25));
        rotHistoryOfB();

        cluster.runUntil(() -> a.stats().getOrDefault("copies_dropped_total", 0L) > 0);
        b.crash();
        b.start();
        cluster.runFor(BEYOND_THE_SLACK);

        requireMendedAndWhole();
    }

    /** The others seal the events under the marks of the move, and nobody tells the follower that those are committed. */
    @Test
    void aFollowerThatDoesNotKnowOfTheLastCommitIsMendedAllTheSame() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("x".repeat(10_000));
        stream.moveAndAwaitSettled("b", "c");
        cluster.runFor(ofSeconds(25));
        SimNode follower = stream.inspectOn("b").leading() ? c : b;
        for (int flips = 0; flips < 10; flips++) {
            follower.rotHistory();
        }
        assertThat(follower.canReadAllOf(stream)).isFalse();

        cluster.runFor(BEYOND_THE_SLACK);

        assertThat(follower.canReadAllOf(stream)).isTrue();
        assertThat(stream.inspectOn("a").end()).isZero();
        cluster.healAndVerify();
    }

    @Test
    void aMendReachesTheDiskThoughOtherDamageRemains() {
        mendTheFirstOfTwoDamagedEvents();
        // It cannot mend again, but it can tell the registry what it has witnessed of b.
        cluster.isolate("a");
        b.crash();
        b.start();
        cluster.runUntil(b::isServing);

        assertThat(firstEvent()).isPresent();
    }

    @Test
    void damageThatCannotBeMendedHidesNoneThatCan() {
        mendTheFirstOfTwoDamagedEvents();
        for (int tries = 0; tries < 10 && firstEvent().isPresent(); tries++) {
            rotHistoryOfB();
        }
        assertThat(firstEvent()).isEmpty();

        cluster.runFor(BEYOND_THE_SLACK);

        assertThat(firstEvent()).isPresent();
        cluster.healAndVerify();
    }

    @Test
    void aDamagedCopyThatLeavesDuringAReadDoesNotCallTheStreamLost() {
        stream.moveAndAwaitSettled("a", "b", "c");
        fillAndSeal();
        for (int flips = 0; flips < 5; flips++) {
            a.rotHistory();
        }
        cluster.registry().slowBy(ofMillis(300));
        new Move(cluster, stream, "b").runTo(Move.Step.PROMOTE);
        cluster.runFor(ofMillis(250));
        a.disk().stall();
        List<Response> answers = new ArrayList<>();
        a.door()
                .connect(answers::add)
                .accept(IntStream.range(0, EVENTS)
                        .<Request>mapToObj(at -> new Request.Read(at + 1, stream.name(), 0, false, at, 1, false))
                        .toList());
        cluster.runFor(ofMillis(100));
        assertThat(stream.isSettledOn("b")).isTrue();
        a.disk().recover();
        cluster.runFor(ofSeconds(1));

        assertThat(a.stats().get("history_damaged_total")).isPositive();
        assertThat(answers).hasSize(EVENTS).noneMatch(Response.Failure.class::isInstance);
    }

    @Test
    void anOwnerOnAnOldDiskWaitsForItsSyncNodesAndTakesBackWhatItForgot() {
        stream.appendAndAwaitAck("before");
        cluster.runFor(ofSeconds(3));
        new Move(cluster, stream, "a", "b", "c").runTo(Move.Step.JOINT);
        cluster.registry().stop();
        cluster.runFor(ofSeconds(2));
        Backup old = a.backUp();
        Runnable putBackWitness = c.snapshotWhatItWitnessed();
        // Only c has the event beside a.
        b.pause();
        stream.appendAndAwaitAck("joint");
        a.restore(old);
        b.crash();
        // The witnesses would expose the old disk, and the stream would be lost until it was recovered.
        putBackWitness.run();
        cluster.isolate("c");
        cluster.registry().start();
        a.start();
        b.start();
        c.start();
        cluster.runUntil(a::isServing);
        c.pause();
        cluster.runFor(ofSeconds(20));

        assertThat(cluster.await(stream.append("too soon"))).isNotEqualTo(SimClient.Outcome.STORED);
        assertThat(cluster.registry().status().waiting()).isEqualTo(1);
        assertThat(cluster.registry().administer(new AdminRequest.Retire("c", false)))
                .isInstanceOf(RegistryReply.Rejected.class);

        c.resume();
        cluster.network().heal();
        cluster.runFor(ofSeconds(10));
        assertThat(stream.readAll()).startsWith("before", "joint");
        cluster.healAndVerify();
    }

    private void mendTheFirstOfTwoDamagedEvents() {
        stream.appendAndAwaitAck("on both".repeat(5_000));
        stream.moveAndAwaitSettled("b");
        stream.appendAndAwaitAck("on b alone".repeat(5_000));
        cluster.runFor(ofSeconds(25));
        // A flip may hit either event, or only the ids.
        for (int flips = 0; flips < 100 && (b.canRead(stream, 0) || b.canRead(stream, 1)); flips++) {
            b.rotHistory();
        }
        cluster.runUntil(() -> b.stats().getOrDefault("history_mended_total", 0L) > 0);
        cluster.runFor(ofSeconds(5));
    }

    private Optional<List<StoredEvent>> firstEvent() {
        CompletableFuture<Optional<List<StoredEvent>>> page = new CompletableFuture<>();
        cluster.client().read(stream, 0, 1, false, page::complete);
        return cluster.await(page);
    }

    private void rotHistoryOfB() {
        for (int flips = 0; flips < 5; flips++) {
            b.rotHistory();
        }
    }

    private void requireMendedAndWhole() {
        assertThat(cluster.counters().get("history_mended_total")).isPositive();
        assertThat(stream.tryReadAll().map(List::size)).hasValue(EVENTS);
    }

    private void fillAndSeal() {
        for (int i = 0; i < EVENTS; i++) {
            stream.appendAndAwaitAck("x".repeat(40_000));
        }
        cluster.runFor(ofSeconds(30));
    }
}
