package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of retention whose outcome nobody knows: it takes no later append, and holds the stream up no more than it must. */
class ChangeInDoubtTest {
    private static final long SEED = 8;
    private static final long END = 2;

    enum Kind {
        TRUNCATE,
        LIFT_COUNT,
        TIGHTEN_COUNT,
        DELETE_FOR_GOOD,
        CONDITIONAL_TRUNCATE,
        CONDITIONAL_DELETE,
        CONDITIONAL_DELETE_FOR_GOOD;

        long expected() {
            return name().startsWith("CONDITIONAL") ? END : Request.ANY_POSITION;
        }

        RetentionChange change() {
            return switch (this) {
                case TRUNCATE, CONDITIONAL_TRUNCATE -> new RetentionChange(1, null, false);
                case LIFT_COUNT -> count(Retention.UNLIMITED);
                case TIGHTEN_COUNT -> count(1);
                case CONDITIONAL_DELETE -> new RetentionChange(Request.END, null, false);
                case DELETE_FOR_GOOD, CONDITIONAL_DELETE_FOR_GOOD -> new RetentionChange(Request.END, null, true);
            };
        }
    }

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");
    private final SimClient deleter = cluster.addClient();

    ChangeInDoubtTest() {
        cluster.registry()
                .administer(new AdminRequest.SetGracePeriod(ofMinutes(60).toMillis()));
        stream.appendAndAwaitAck("0", "1");
        stream.retainAndAwait(count(2));
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.readAll();
        cluster.runFor(ofSeconds(5));
    }

    @ParameterizedTest
    @EnumSource(
            names = {"DELETE_FOR_GOOD", "CONDITIONAL_TRUNCATE", "CONDITIONAL_DELETE", "CONDITIONAL_DELETE_FOR_GOOD"})
    void aChangeThatItsLeaderMadeJustBeforeItLostTheStreamIsNotInDoubt(Kind kind) {
        var three = SimulatedCluster.of(SEED, "a", "b", "c");
        SimStream changed = three.createStreamOn("a");
        changed.appendAndAwaitAck("one", "two");
        changed.moveAndAwaitSettled("a", "b", "c");
        three.runFor(Duration.ofSeconds(3));
        int epoch = changed.record().epoch();

        var change = changed.retain(kind.expected(), kind.change());
        three.runUntil(() -> changed.record().epoch() > epoch);
        List.of("b", "c")
                .forEach(peer ->
                        three.cut(three.node("a").endpoint(), three.node(peer).endpoint()));
        var _ = three.node("b").door().append(changed, changed.prepare(Request.ANY_POSITION, "three"), true);
        three.runFor(Duration.ofMillis(900));
        var _ = three.node("b").door().append(changed, changed.prepare(Request.ANY_POSITION, "four"), true);

        assertThat(three.await(change))
                .isInstanceOfSatisfying(
                        Response.Retained.class,
                        done -> assertThat(done.nextPosition()).isEqualTo(END));
    }

    @Test
    void anAgeLimitThatItsLeaderSetJustBeforeItLostTheStreamIsAnsweredWithWhatItHides() {
        var three = SimulatedCluster.of(SEED, "a", "b", "c");
        SimStream changed = three.createStreamOn("a");
        changed.appendAndAwaitAck("one", "two");
        changed.moveAndAwaitSettled("a", "b", "c");
        three.runFor(Duration.ofSeconds(5));
        int epoch = changed.record().epoch();

        var change = changed.retain(
                END, new RetentionChange(0, new RetentionChange.Limits(1_000, Retention.UNLIMITED), false));
        three.runUntil(() -> changed.record().epoch() > epoch);
        List.of("b", "c")
                .forEach(peer ->
                        three.cut(three.node("a").endpoint(), three.node(peer).endpoint()));

        assertThat(three.await(change))
                .isInstanceOfSatisfying(
                        Response.Retained.class,
                        done -> assertThat(done.firstPosition()).isEqualTo(END));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "CONDITIONAL.*|DELETE_FOR_GOOD")
    void aConditionalChangeThatIsMadeAsItsLeaderDiesTakesNoLaterAppend(Kind kind) {
        askUntilTheRegistryHears(kind);
        a.crash();

        appendAndRequireItKeptIfAcknowledged();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "CONDITIONAL.*|DELETE_FOR_GOOD")
    void aConditionalChangeThatIsMadeLongAfterItsLeaderDiedTakesNoLaterAppend(Kind kind) {
        cluster.registry().slowBy(ofSeconds(10));
        askUntilTheRegistryHears(kind);
        a.crash();
        cluster.registry().slowBy(ofSeconds(0));

        appendAndRequireItKeptIfAcknowledged();
    }

    @ParameterizedTest
    @EnumSource
    void aChangeThatIsAskedForWhileTheRegistryIsDownStopsNothing(Kind kind) {
        cluster.registry().stop();
        deleter.retain(stream, kind.expected(), kind.change(), _ -> {});
        cluster.runFor(ofSeconds(3));

        assertThat(stream.readAll()).containsExactly("0", "1");
        stream.appendAndAwaitAck("later");
        cluster.healAndVerify();
    }

    @ParameterizedTest
    @EnumSource
    void ifTheRegistryFailsInMidChangeReadsGoOnAndAppendsWaitOnlyIfItReliesOnTheEnd(Kind kind) {
        askUntilTheRegistryHears(kind);
        cluster.registry().stop();

        requireServingAsFarAsIsSafe(kind);
    }

    @ParameterizedTest
    @EnumSource
    void soItIsIfItsLeaderDiesToo(Kind kind) {
        askUntilTheRegistryHears(kind);
        cluster.registry().stop();
        a.crash();

        requireServingAsFarAsIsSafe(kind);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTruncationThatIsMadeAsItsLeaderDiesDoesNotWaitForThatNodeToReturn(boolean followersRestart) {
        askUntilTheRegistryHears(Kind.TRUNCATE);
        a.crash();
        cluster.runFor(ofMillis(200));
        assertThat(stream.record().retention().firstPosition()).isEqualTo(1);
        if (followersRestart) {
            List<SimNode> followers = List.of(cluster.node("b"), cluster.node("c"));
            followers.forEach(SimNode::killProcess);
            followers.forEach(SimNode::start);
        }
        cluster.runFor(ofSeconds(5));

        assertThat(stream.inspectOn("b").record()).isEqualTo(stream.record());
        assertThat(stream.readAll()).containsExactly("1");
        cluster.healAndVerify();
    }

    @Test
    void aTruncationThatIsOnlySlowIsLeftToItsLiveLeader() {
        Wire toRegistry = a.endpoint().to(cluster.registry().endpoint());
        toRegistry.cut(Wire.Cut.HOLDS);
        int epoch = stream.record().epoch();
        deleter.retain(stream, Request.ANY_POSITION, Kind.TRUNCATE.change(), _ -> {});
        cluster.runFor(ofMillis(200));
        cluster.nodes().forEach(node -> cluster.cut(deleter.endpoint(), node.endpoint()));
        cluster.runFor(ofSeconds(2));

        assertThat(stream.record().epoch()).isEqualTo(epoch);
        toRegistry.mend();
        cluster.healAndVerify();
    }

    @Test
    void aTruncationThatIsHeldUpOnItsWayToTheRegistryIsShutOutByTheOtherMembers() {
        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.HOLDS);
        long changes = a.stats().getOrDefault("retention_changes_total", 0L);
        deleter.retain(stream, Request.ANY_POSITION, Kind.TRUNCATE.change(), _ -> {});
        cluster.runFor(ofMillis(200));
        assertThat(a.stats()).containsEntry("retention_changes_total", changes + 1);
        cluster.nodes().forEach(node -> cluster.cut(deleter.endpoint(), node.endpoint()));
        a.pause();
        cluster.runFor(ofSeconds(15));
        assertThat(stream.readAll()).containsExactly("0", "1");

        a.endpoint().to(cluster.registry().endpoint()).mend();
        a.resume();
        cluster.runFor(ofSeconds(10));

        assertThat(stream.readAll()).containsExactly("0", "1");
        cluster.healAndVerify();
    }

    /** An append gets in while the leader makes sure of the registry, which fails as soon as the change is answered. */
    @Test
    void aConflictIsNotAnsweredUntilTheStreamIsOpenAgain() {
        cluster.registry().slowBy(ofMillis(100));
        AtomicBoolean raced = new AtomicBoolean();
        Wire lookupsAnswer = cluster.registry().endpoint().to(a.endpoint());
        cluster.registry().onLookedUp(() -> {
            if (raced.compareAndSet(false, true)) {
                lookupsAnswer.cut(Wire.Cut.HOLDS);
            }
        });
        long closedBefore = cluster.counters().getOrDefault("streams_closed_total", 0L);
        var answer = new CompletableFuture<Response>();
        deleter.retain(stream, END, Kind.CONDITIONAL_TRUNCATE.change(), answer::complete);
        cluster.runUntil(raced::get);
        a.door().appendUntilWritten(stream, stream.prepare(END, "racer"), false);
        lookupsAnswer.mend();
        assertThat(cluster.await(answer)).isInstanceOf(Response.WrongPosition.class);
        assertThat(cluster.counters()).containsEntry("streams_closed_total", closedBefore + 1);
        cluster.registry().stop();

        stream.appendAndAwaitAck("later");
        cluster.healAndVerify();
    }

    /** Its disk may have lost the change's answer, so it must ask. A node needs the registry to start in any case. */
    @ParameterizedTest
    @EnumSource
    void anOnlyNodeThatRestartsInMidChangeServesOnceTheRegistryIsBack(Kind kind) {
        stream.moveAndAwaitSettled("a");
        cluster.runFor(ofSeconds(5));
        cluster.registry().slowBy(ofSeconds(10));
        askUntilTheRegistryHears(kind);
        a.kill();
        a.start();
        cluster.runUntil(a::isServing);
        cluster.registry().stop();
        var held = stream.append("held");
        a.door().readLast(stream, true);
        cluster.runFor(ofSeconds(3));
        assertThat(held).isNotDone();
        cluster.registry().slowBy(ofSeconds(0));
        cluster.registry().start();
        cluster.await(held);

        requireServing(kind);
    }

    /** The caller is then cut off, since its retry would settle the matter. */
    @Test
    void aRetractionIsNotAnsweredWhileTheLimitIsStillOnItsWay() {
        cluster.registry().slowBy(ofSeconds(30));
        CompletableFuture<Response> tightened = new CompletableFuture<>();
        deleter.retain(stream, Request.ANY_POSITION, count(1), tightened::complete);
        assertThat(cluster.await(tightened)).isInstanceOf(Response.Failure.class);

        CompletableFuture<Response> retracted = new CompletableFuture<>();
        deleter.retain(stream, Request.ANY_POSITION, count(2), retracted::complete);
        Response answer = cluster.await(retracted);
        cluster.runFor(ofMinutes(1));
        cluster.registry().slowBy(Duration.ZERO);
        cluster.runFor(ofSeconds(10));

        // The registry takes changes in order, so the first does land. The second can only be "unknown".
        assertThat(stream.readAll()).containsExactly("1");
        assertThat(answer)
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNKNOWN));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TRUNCATE")
    void aChangeThatWouldHoldAppendsIsRefusedWhileTheRegistryIsSilent(Kind kind) {
        cluster.nodes()
                .forEach(node ->
                        node.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.HOLDS));
        cluster.runFor(ofSeconds(10));
        CompletableFuture<Response> answer = new CompletableFuture<>();
        deleter.retain(stream, kind.expected(), kind.change(), answer::complete);

        assertThat(cluster.await(answer))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REFUSED));
        cluster.healAndVerify();
        assertThat(stream.record().retention()).isEqualTo(new Retention(0, Retention.UNLIMITED, 2, false));
    }

    @Test
    void limitsWhoseAnswerIsLostAreNotSetAgainOverLaterOnes() {
        SimClient patient = cluster.addPatientClient();
        patient.retain(stream, Request.ANY_POSITION, count(Retention.UNLIMITED), _ -> {});
        cluster.runUntil(() -> stream.record().retention().maxCount() == Retention.UNLIMITED);
        cluster.nodes().forEach(node -> cluster.cut(patient.endpoint(), node.endpoint()));
        stream.retainAndAwait(count(5));
        cluster.runFor(ofSeconds(5));

        cluster.network().heal();
        cluster.runFor(ofSeconds(30));

        assertThat(stream.record().retention().maxCount()).isEqualTo(5);
    }

    /** Told of the present record, the first caller would take its change for unmade, and make it again. */
    @Test
    void aLeaderSaysUnknownOfLimitsThatWereReplacedBeforeItCouldAnswer() {
        int epoch = stream.record().epoch();
        cluster.registry().answerNextChangeAfter(ofMillis(500));
        var first = askTheLeaderForACount(epoch, 7);
        cluster.runUntil(() -> stream.record().retention().maxCount() == 7);
        var _ = askTheLeaderForACount(epoch + 1, 5);
        cluster.runFor(ofMillis(380));

        // The second change leaves when the first is answered, and overtakes the round that the first then waits for.
        List.of("b", "c")
                .forEach(follower ->
                        a.endpoint().to(cluster.node(follower).endpoint()).cut(Wire.Cut.HOLDS));
        cluster.runUntil(() -> stream.record().retention().maxCount() == 5);
        cluster.runFor(ofMillis(20));
        cluster.network().heal();

        assertThat(cluster.await(first)).isInstanceOfSatisfying(Response.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.UNKNOWN);
            assertThat(failure.message()).contains("the limits have been changed");
        });
    }

    private CompletableFuture<Response> askTheLeaderForACount(int epoch, long count) {
        var answer = new CompletableFuture<Response>();
        var _ = stream.history().keeping().called(count(count), Request.ANY_POSITION);
        var wanted = new Retention(0, Retention.UNLIMITED, count, false);
        a.door()
                .connect(answer::complete)
                .accept(List.of(
                        new Request.Retain(1, stream.name(), epoch, false, epoch, Request.ANY_POSITION, wanted)));
        return answer;
    }

    /** The simulator's checks of each answer fail this. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "CONDITIONAL_DELETE.*")
    void aConditionalDeletionTakesNoCreditForAnothers(Kind kind) {
        SimClient patient = cluster.addPatientClient();
        cluster.registry().stop();
        cluster.runFor(ofSeconds(2));
        patient.retain(stream, END, kind.change(), _ -> {});
        cluster.runFor(ofSeconds(1));
        cluster.nodes().forEach(node -> cluster.cut(patient.endpoint(), node.endpoint()));
        cluster.registry().start();
        stream.appendAndAwaitAck("2");
        stream.retainAndAwait(kind.change());

        cluster.healAndVerify();
    }

    @Test
    void aDeletionForGoodTellsWhereTheStreamEnded() {
        var deletion = stream.retain(Request.ANY_POSITION, Kind.CONDITIONAL_DELETE_FOR_GOOD.change());
        long end = END;
        while (cluster.await(stream.append("more")) == SimClient.Outcome.STORED) {
            end++;
        }

        assertThat(end).isGreaterThan(END);
        assertThat(((Response.Retained) cluster.await(deletion)).nextPosition()).isGreaterThanOrEqualTo(end);
    }

    /** The simulator's watch over the node's answers fails this if the call is left open. */
    @Test
    void aChangeThatItsLeadersDiskHoldsUpIsAnsweredAndNotSentLater() {
        a.disk().stall();
        var answer = stream.retain(Request.ANY_POSITION, Kind.TRUNCATE.change());
        cluster.runFor(ofSeconds(30));
        assertThat(answer).isDone();

        List<RecordChange> asked = new ArrayList<>();
        cluster.registry().onAsked(asked::add);
        int epoch = stream.record().epoch();
        a.disk().recover();
        cluster.runFor(ofSeconds(10));

        assertThat(asked)
                .noneMatch(change -> change instanceof RecordChange.OfRetention each
                        && each.retain().epoch() < epoch
                        && each.retain().retention().firstPosition() > 0);
        cluster.healAndVerify();
    }

    private void askUntilTheRegistryHears(Kind kind) {
        AtomicBoolean heard = new AtomicBoolean();
        cluster.registry().onAsked(change -> heard.compareAndSet(false, change instanceof RecordChange.OfRetention));
        deleter.retain(stream, kind.expected(), kind.change(), _ -> {});
        cluster.runUntil(heard::get);
        cluster.nodes().forEach(node -> cluster.cut(deleter.endpoint(), node.endpoint()));
    }

    private void appendAndRequireItKeptIfAcknowledged() {
        var append = stream.prepare(END, "later");
        SimClient.Outcome outcome = cluster.await(stream.send(append));
        if (outcome == SimClient.Outcome.UNKNOWN && stream.isDeleted()) {
            // Its first attempt went to the dead leader, and that doubt outranks "deleted".
            outcome = cluster.await(stream.send(append));
        }
        cluster.runFor(ofSeconds(15));

        if (outcome == SimClient.Outcome.STORED) {
            assertThat(stream.readAll()).endsWith("later");
        } else {
            assertThat(outcome).isEqualTo(SimClient.Outcome.DELETED);
        }
        cluster.healAndVerify();
    }

    private void requireServingAsFarAsIsSafe(Kind kind) {
        assertThat(stream.readAll()).endsWith("1");
        if (kind != Kind.TRUNCATE) {
            var held = stream.append("held");
            cluster.runFor(ofSeconds(3));
            assertThat(held).isNotDone();
            cluster.registry().start();
            cluster.await(held);
        }
        requireServing(kind);
    }

    /** "Deleted" is an answer too, if that is what was asked for. */
    private void requireServing(Kind kind) {
        SimClient.Outcome outcome = cluster.await(stream.append("later"));

        if (!kind.change().forGood() || outcome != SimClient.Outcome.DELETED) {
            assertThat(outcome).isEqualTo(SimClient.Outcome.STORED);
            assertThat(stream.readAll()).endsWith("later");
        }
        cluster.healAndVerify();
    }

    private static RetentionChange count(long maxCount) {
        return new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, maxCount), false);
    }

    @Test
    void deletingAllOfAnEmptyStreamTakesANewEpochToo() {
        var own = SimulatedCluster.of(1, "a");
        var empty = own.stream("empty");
        empty.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(0, 5), false));
        int epoch = empty.record().epoch();

        empty.retainAndAwait(new RetentionChange(Request.END, null, false));

        assertThat(empty.record().epoch()).isGreaterThan(epoch);
    }

    @ParameterizedTest
    @ValueSource(longs = {Request.END, 0})
    void aFirstLimitThatEndedUnknownDoesNotLandAfterADeletion(long before) {
        var own = SimulatedCluster.of(1, "a");
        var fresh = own.stream("fresh");
        fresh.retainAndAwait(new RetentionChange(before, null, false));

        // The attempt of a call that found no record, and has given up since.
        var limit = new Retention(0, Retention.UNLIMITED, 1, false);
        var answer = new CompletableFuture<Response>();
        own.node("a")
                .door()
                .connect(response -> {
                    if (response instanceof Response.Retained) {
                        answer.complete(response);
                    }
                })
                .accept(List.of(new Request.Retain(1, fresh.name(), 0, true, 1, Request.ANY_POSITION, limit)));
        own.await(answer);

        fresh.appendAndAwaitAck("0", "1");
        assertThat(fresh.readAll()).containsExactly("0", "1");
    }
}
