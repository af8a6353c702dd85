package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** P8: what has gone stays gone, nothing else goes, and positions never restart. */
class RetentionTest {
    private static final long SEED = 8;
    private static final RetentionChange DELETE = new RetentionChange(Request.END, null, false);
    private static final RetentionChange DELETE_FOR_GOOD = new RetentionChange(Request.END, null, true);

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aReplicaThatMissedADeletionNeitherShowsNorKeepsTheEvents() {
        writeAndGrow("secret", "kept");
        cluster.isolate("c");
        stream.retainAndAwait(before(1));

        cluster.node("c").door().readOne(stream, 0, false, true);
        cluster.runFor(ofSeconds(3));
        a.crash();
        cluster.network().heal();

        assertThat(stream.readAll()).containsExactly("kept");
        cluster.healAndVerify();
        cluster.verifySpaceComesBack();
    }

    @Test
    void damageThatHidesWhereEventsExpireDoesNotShowThoseAboveIt() {
        stream.appendAndAwaitAck("x".repeat(20_000));
        cluster.runFor(ofMinutes(4));
        for (int flips = 0; flips < 5; flips++) {
            a.rotHistory();
        }
        stream.appendAndAwaitAck("old", "old");
        stream.retainAndAwait(limits(ofSeconds(40).toMillis(), Retention.UNLIMITED));
        cluster.runFor(ofSeconds(90));
        stream.appendAndAwaitAck("fresh");

        // The checker judges what is shown.
        SimTail tail = stream.subscribe(1);
        cluster.client().read(stream, Request.END, 2, true, _ -> {});
        cluster.runUntil(() -> tail.nextPosition() == 4);

        assertThat(stream.readAll()).containsExactly("fresh");
    }

    @Test
    void theAnswerToANewLimitSaysWhatTheNextReadShows() {
        stream.retainAndAwait(limits(500, Retention.UNLIMITED));
        stream.appendAndAwaitAck("young when the change began");
        cluster.registry().slowBy(ofSeconds(1));
        var change = stream.retain(Request.ANY_POSITION, limits(Retention.UNLIMITED, 5));
        cluster.runFor(ofMillis(700));
        var during = stream.readAll();

        var answer = (Response.Retained) cluster.await(change);
        cluster.runFor(ofSeconds(1));

        assertThat(stream.readAll()).isEqualTo(during).hasSize((int) (answer.nextPosition() - answer.firstPosition()));
    }

    @Test
    void aReplicaCatchesUpAcrossEventsThatTheOthersHaveLetGo() {
        cluster.registry()
                .administer(new AdminRequest.SetGracePeriod(ofMinutes(60).toMillis()));
        writeAndGrow("first");
        cluster.node("c").stop();
        stream.appendAndAwaitAck("x".repeat(20_000), "y".repeat(20_000), "kept");
        stream.retainAndAwait(before(3));
        cluster.runFor(ofMinutes(5));

        cluster.healAndVerify();
        stream.moveAndAwaitSettled("c");

        assertThat(stream.readAll()).containsExactly("kept", "healed");
        cluster.verifySpaceComesBack();
    }

    @Test
    void anOnlyCopyThatIsRolledBackUnnoticedStillDoesNotShowThem() {
        stream.appendAndAwaitAck("secret", "kept");
        cluster.runFor(ofSeconds(3));
        Backup backup = a.backUp();
        stream.retainAndAwait(before(1));

        a.restore(backup);
        cluster.healAndVerify();

        assertThat(stream.tryReadAll().orElse(List.of())).doesNotContain("secret");
    }

    @Test
    void anOnlyCopyThatIsRolledBackToTheMidstOfAChangeAsksBeforeItAnswers() {
        stream.appendAndAwaitAck("secret", "kept");
        cluster.registry().slowBy(Duration.ofMillis(500));
        CompletableFuture<Response> change = stream.retain(Request.ANY_POSITION, before(1));
        cluster.runFor(Duration.ofMillis(250));
        Backup backup = a.backUp();
        assertThat(cluster.await(change)).isInstanceOf(Response.Retained.class);

        a.restore(backup);
        a.start();
        cluster.runUntil(a::isServing);
        a.door().readOne(stream, 0, false, true);
        cluster.runFor(ofSeconds(2));

        assertThat(stream.readAll()).containsExactly("kept");
    }

    /** A node looks up its unsettled streams as it starts, which usually ends the doubt before a read can be served. */
    @Test
    void norDoesItAnswerWhileTheRegistryIsDown() {
        stream.appendAndAwaitAck("secret", "kept");
        // Witnesses that still held the events would not testify before the boot.
        cluster.runFor(ofSeconds(3));
        cluster.registry().slowBy(Duration.ofMillis(500));
        CompletableFuture<Response> change = stream.retain(Request.ANY_POSITION, before(1));
        cluster.runFor(Duration.ofMillis(250));
        Backup backup = a.backUp();
        assertThat(cluster.await(change)).isInstanceOf(Response.Retained.class);
        a.restore(backup);
        cluster.runFor(ofSeconds(5));

        a.start();
        cluster.runUntil(a::isServing);
        cluster.registry().stop();
        cluster.runFor(ofSeconds(1));
        Response.Inspected copy = stream.inspectOn("a");
        assertThat(copy.record().epoch()).isLessThan(stream.record().epoch());
        assertThat(copy.lacksWitnesses()).isFalse();
        a.door().readOne(stream, 0, false, true);
        cluster.runFor(ofSeconds(2));

        cluster.registry().start();
        assertThat(stream.readAll()).containsExactly("kept");
    }

    @Test
    void aChangeWhoseAnswerIsLostStillReachesEveryReplica() {
        cluster.registry()
                .administer(new AdminRequest.SetGracePeriod(ofMinutes(60).toMillis()));
        writeAndGrow("x".repeat(20_000), "kept");
        cluster.runFor(ofSeconds(20));
        cluster.registry()
                .onChange((_, _) -> cluster.nodes()
                        .forEach(node -> cluster.cut(cluster.registry().endpoint(), node.endpoint())));

        // The client must give up first, since its retry would tell them.
        assertThat(cluster.await(stream.retain(Request.ANY_POSITION, before(1))))
                .isInstanceOf(Response.Failure.class);
        cluster.runFor(ofSeconds(30));
        cluster.heal();

        assertThat(stream.record().retention().firstPosition()).isEqualTo(1);
        cluster.verifySpaceComesBack();
    }

    @Test
    void aCountThatIsBeingLiftedTakesNothingThatWouldComeBack() {
        writeAndGrow("0", "1");
        stream.retainAndAwait(limits(Retention.UNLIMITED, 1));
        cluster.registry().slowBy(ofSeconds(1));
        CompletableFuture<Response> lifting =
                stream.retain(Request.ANY_POSITION, limits(Retention.UNLIMITED, Retention.UNLIMITED));
        cluster.runFor(Duration.ofMillis(50));

        stream.appendAndAwaitAck("2");
        List<String> meanwhile = stream.readAll();
        cluster.await(lifting);

        assertThat(stream.readAll()).isEqualTo(meanwhile);
    }

    @Test
    void aForcedRecoveryOntoAnEmptyNodeGoesOnAfterWhatWasDeleted() {
        stream.appendAndAwaitAck("one", "two", "three");
        stream.retainAndAwait(DELETE);
        a.wipeDisk();
        cluster.healAndVerify();

        stream.recoverOn("b");

        assertThat(cluster.await(stream.send(stream.prepare(3, "four")))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.readAll()).containsExactly("four");
    }

    @Test
    void aStreamThatIsDeletedForGoodSaysSoOnceItsNodeIsRetired() {
        stream.appendAndAwaitAck("first");
        stream.retainAndAwait(new RetentionChange(Request.END, null, true));
        // No node may recover it while its owner and witnesses might only be cut off.
        cluster.nodes().stream().limit(cluster.nodes().size() - 1).forEach(SimNode::crash);
        a.retire();
        cluster.runFor(ofSeconds(10));

        assertThat(cluster.await(stream.append("second"))).isEqualTo(SimClient.Outcome.DELETED);
        assertThat(stream.isLost()).isTrue();
        cluster.healAndVerify();
        assertThat(cluster.await(stream.append("third"))).isEqualTo(SimClient.Outcome.DELETED);
    }

    @Test
    void aRetryOfADeletedAppendDoesNotBringItBack() {
        Append append = stream.prepare(Request.ANY_POSITION, "secret");
        cluster.await(stream.send(append));
        stream.retainAndAwait(DELETE);
        cluster.runFor(ofSeconds(100));
        stream.moveAndAwaitSettled("b");

        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void eventsExpireOnTimeAndStayGoneWhenTheLimitIsLifted() {
        writeAndGrow("old");
        stream.retainAndAwait(limits(60_000, Retention.UNLIMITED));
        cluster.runFor(ofSeconds(40));
        stream.appendAndAwaitAck("young");
        assertThat(stream.readAll()).containsExactly("old", "young");
        cluster.runFor(ofSeconds(21));
        assertThat(stream.readAll()).containsExactly("young");

        stream.retainAndAwait(limits(Retention.UNLIMITED, Retention.UNLIMITED));
        cluster.runFor(ofMinutes(5));

        assertThat(stream.readAll()).containsExactly("young");
    }

    @Test
    void noReplicaFreesWhatComesOfAgeWhileTheLimitIsBeingLifted() {
        cluster.registry()
                .administer(new AdminRequest.SetGracePeriod(ofMinutes(60).toMillis()));
        writeAndGrow("kept");
        stream.retainAndAwait(limits(300_000, Retention.UNLIMITED));
        cluster.runFor(ofSeconds(280));
        // The change is held up on its way, while lookups are answered.
        cluster.registry().slowBy(ofSeconds(90));
        var _ = stream.retain(Request.ANY_POSITION, limits(Retention.UNLIMITED, Retention.UNLIMITED));
        cluster.runFor(ofSeconds(91));
        cluster.registry().slowBy(Duration.ZERO);
        cluster.runFor(ofSeconds(5));
        assertThat(stream.record().retention().maxAgeMillis()).as("the limit").isEqualTo(Retention.UNLIMITED);
        assertThat(stream.readAll()).containsExactly("kept");

        a.crash();
        cluster.runFor(ofSeconds(2));

        assertThat(stream.readAll()).containsExactly("kept");
    }

    @Test
    void anIdleStreamGivesBackTheSpaceOfWhatExpires() {
        writeAndGrow("x".repeat(20_000), "small");
        stream.retainAndAwait(limits(10_000, Retention.UNLIMITED));

        cluster.verifySpaceComesBack();

        assertThat(stream.retainAndAwait(RetentionChange.NONE).firstPosition()).isEqualTo(2);
    }

    @Test
    void aCleanStartVisitsNoStreamIfNoneHasLimits() {
        writeAndGrow("kept");
        a.stop();
        cluster.runFor(ofSeconds(5));
        a.start();
        cluster.runFor(ofMinutes(2));

        assertThat(a.isServing()).isTrue();
        assertThat(cluster.counters().getOrDefault("replicas_scanned_total", 0L))
                .isZero();
    }

    @Test
    void aLimitSetJustBeforeACleanStopIsAppliedAfterIt() {
        stream.appendAndAwaitAck("x".repeat(20_000), "small");
        stream.retainAndAwait(limits(10_000, Retention.UNLIMITED));
        a.stop();
        cluster.runFor(ofSeconds(5));
        a.start();

        cluster.verifySpaceComesBack();
    }

    @Test
    void aLimitSetAfterACleanStartIsAppliedAfterACrash() {
        stream.appendAndAwaitAck("x".repeat(20_000), "small");
        a.stop();
        cluster.runFor(ofSeconds(5));
        a.start();
        stream.retainAndAwait(limits(10_000, Retention.UNLIMITED));
        a.crash();
        a.start();

        cluster.verifySpaceComesBack();
    }

    @Test
    void aReplicaThatMissedTheLiftingOfALimitDoesNotLetTheEventsExpire() {
        cluster.registry()
                .administer(new AdminRequest.SetGracePeriod(ofMinutes(60).toMillis()));
        writeAndGrow("kept");
        stream.retainAndAwait(limits(200_000, Retention.UNLIMITED));
        cluster.runFor(ofSeconds(5));
        cluster.isolate("c");
        stream.retainAndAwait(limits(Retention.UNLIMITED, Retention.UNLIMITED));
        cluster.runFor(ofMinutes(6));

        cluster.healAndVerify();
        stream.moveAndAwaitSettled("c");

        assertThat(stream.readAll()).startsWith("kept");
    }

    @Test
    void aTailSkipsWhatALimitTookAndGoesOn() {
        stream.retainAndAwait(limits(Retention.UNLIMITED, 2));
        stream.appendAndAwaitAck("0", "1", "2", "3");
        SimTail tail = stream.subscribe(0);
        stream.appendAndAwaitAck("4", "5", "6");

        cluster.runUntil(() -> tail.nextPosition() == 7);

        assertThat(tail.errors()).isZero();
        assertThat(stream.readAll()).containsExactly("5", "6");
    }

    @Test
    void aDeletionInMidMoveDoesNotStopTheWave() {
        stream.appendAndAwaitAck("secret", "kept");
        stream.moveTo("b", "c", "d");
        cluster.runUntil(stream::isMoving);

        stream.retainAndAwait(before(1));

        cluster.runUntil(() -> stream.isSettledOn("b", "c", "d"));
        assertThat(stream.readAll()).containsExactly("kept");
    }

    @Test
    void ofAnAppendAndADeletionThatExpectOnePositionOnlyOneSucceeds() {
        writeAndGrow("first");
        cluster.registry().slowBy(ofSeconds(1));
        CompletableFuture<Response> deletion = stream.retain(1, DELETE_FOR_GOOD);
        cluster.runFor(Duration.ofMillis(50));

        SimClient.Outcome append = cluster.await(stream.send(stream.prepare(1, "second")));

        assertThat(cluster.await(deletion) instanceof Response.Retained)
                .isNotEqualTo(append == SimClient.Outcome.STORED);
    }

    @Test
    void aStreamDeletedForGoodSaysSoAfterEveryRestart() {
        writeAndGrow("secret");
        stream.subscribe(0);
        stream.retainAndAwait(DELETE_FOR_GOOD);
        cluster.nodes().forEach(SimNode::crash);
        cluster.healAndVerify();

        assertThat(cluster.await(stream.append("more"))).isEqualTo(SimClient.Outcome.DELETED);
        assertThat(stream.tryReadAll()).isEmpty();
        cluster.verifySpaceComesBack();
    }

    private void writeAndGrow(String... texts) {
        stream.appendAndAwaitAck(texts);
        stream.moveAndAwaitSettled("a", "b", "c");
    }

    private static RetentionChange before(long position) {
        return new RetentionChange(position, null, false);
    }

    private static RetentionChange limits(long maxAgeMillis, long maxCount) {
        return new RetentionChange(0, new RetentionChange.Limits(maxAgeMillis, maxCount), false);
    }
}
