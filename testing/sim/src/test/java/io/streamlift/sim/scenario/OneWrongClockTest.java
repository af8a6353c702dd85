package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single cases of what {@link OneWrongMachineTest} explores. */
class OneWrongClockTest {
    @Test
    void aNodeThatRestartsBesideOneSlowClockOfThreeShowsNoExpiredEventAgain() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofSeconds(4));

        cluster.node("b").skewClock(ofSeconds(-25));
        cluster.runFor(ofSeconds(2));
        cluster.node("a").stop();
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);

        assertThat(stream.tryReadAll().orElse(List.of()))
                .as("events that had expired")
                .isEmpty();
    }

    @Test
    void oneSlowClockOfThreeShowsNoExpiredEventAgain() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofSeconds(4));

        cluster.node("b").skewClock(ofSeconds(-20));
        cluster.runFor(ofSeconds(3));

        assertThat(stream.tryReadAll().orElse(List.of()))
                .as("events that had expired")
                .isEmpty();
    }

    @Test
    void oneSlowClockOfThreeShowsNoExpiredEventAgainAfterAnOutageOfTheRegistry() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        cluster.runFor(ofSeconds(5));
        cluster.registry().stop();
        cluster.node("b").skewClock(ofSeconds(-25));
        cluster.runFor(ofMinutes(30));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofSeconds(4));
        List<String> before = stream.readAll();

        cluster.registry().start();
        cluster.runFor(ofSeconds(8));

        assertThat(stream.tryReadAll().orElse(before))
                .as("events that had expired")
                .isEqualTo(before);
    }

    @Test
    void theNextLeaderShowsNothingThatTheLastHidByALaterTime() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = keptFor(cluster, ofSeconds(10));
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofSeconds(11));
        assertThat(stream.readAll()).isEmpty();

        cluster.node("a").kill();
        cluster.node("c").skewClock(ofSeconds(-20));
        cluster.runFor(ofSeconds(7));

        assertThat(stream.readAll()).isEmpty();
    }

    /** The votes are on their way while the leader changes, and would seem to be as slow as the new one's clock. */
    @Test
    void votesThatWaitedForASlowLeaderTakeNoTimeBack() {
        for (long seed = 1; seed <= 10; seed++) {
            var cluster = SimulatedCluster.of(seed, "a", "b", "c");
            SimStream stream = keptFor(cluster, ofSeconds(3));
            cluster.runFor(ofSeconds(5));
            stream.appendAndAwaitAck("expired");
            cluster.registry().lagBy(ofSeconds(1));
            cluster.runFor(ofMillis(2_500));
            cluster.registry().stop();
            cluster.runFor(ofMillis(900));
            cluster.registry().lagBy(Duration.ZERO);
            cluster.registry().skewClock(ofMillis(-2_500));
            cluster.registry().start();

            for (int i = 0; i < 30; i++) {
                assertThat(stream.readAll()).isEmpty();
                cluster.runFor(ofMillis(100));
            }
        }
    }

    @Test
    void anEventThatWasStampedAheadDoesNotShowAgainWhenItsTimeComes() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        cluster.runFor(ofSeconds(5));
        cluster.node("a").skewClock(ofSeconds(60));
        stream.appendAndAwaitAck("ahead");
        cluster.heal();
        stream.appendAndAwaitAck("right");
        cluster.runFor(ofSeconds(4));

        for (int i = 0; i < 70; i++) {
            assertThat(stream.readAll()).isEmpty();
            cluster.runFor(ofSeconds(1));
        }
    }

    @Test
    void longRunsOfStampsAheadExpireOnTime() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        cluster.runFor(ofSeconds(5));
        appendAhead(cluster, stream, 100);
        stream.appendAndAwaitAck("right");
        appendAhead(cluster, stream, 300);
        cluster.runFor(ofSeconds(4));

        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void norDoTheyShowAgainAfterARestart() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        cluster.runFor(ofSeconds(5));
        appendAhead(cluster, stream, 100);
        stream.appendAndAwaitAck("right");
        cluster.runFor(ofSeconds(4));
        assertThat(stream.readAll()).isEmpty();
        appendAhead(cluster, stream, 300);

        cluster.node("a").stop();
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);

        assertThat(stream.readAll()).hasSize(300);
    }

    @Test
    void aLongRunOfStampsAheadIsReadOnlyOnce() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = keptFor(cluster, ofSeconds(3));
        cluster.runFor(ofSeconds(5));
        for (int i = 0; i < 10; i++) {
            appendAhead(cluster, stream, 500);
        }
        cluster.runFor(ofSeconds(30));
        timeOneRead(cluster, stream);

        cluster.node("a").disk().slowTo(ofMillis(50));

        assertThat(timeOneRead(cluster, stream)).isLessThan(ofMillis(200));
    }

    private static Duration timeOneRead(SimulatedCluster cluster, SimStream stream) {
        long begunNanos = cluster.world().nowNanos();
        CompletableFuture<Boolean> served = new CompletableFuture<>();
        cluster.client().read(stream, 0, 1, false, page -> served.complete(page.isPresent()));
        assertThat(cluster.await(served)).isTrue();
        return Duration.ofNanos(cluster.world().nowNanos() - begunNanos);
    }

    /** Appends so many events of 1 KB during a step of the leader's clock. */
    private static void appendAhead(SimulatedCluster cluster, SimStream stream, int count) {
        cluster.node("a").skewClock(ofMinutes(10));
        stream.appendAndAwaitAck(Collections.nCopies(count, "x".repeat(1_000)).toArray(String[]::new));
        cluster.heal();
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 2})
    void aRegistryThatRunsFastWhileTheOnlyNodeIsDownHidesNoYoungEvent(double timerRate) {
        var cluster = SimulatedCluster.of(1, "a");
        SimStream stream = keptFor(cluster, ofMinutes(1));
        long expiresNanos = cluster.world().nowNanos() + ofMinutes(1).toNanos();
        stream.appendAndAwaitAck("young");
        cluster.runFor(ofSeconds(2));

        cluster.node("a").kill();
        cluster.registry().runTimerAt(timerRate);
        for (int i = 0; i < 400; i++) {
            cluster.registry().skewClock(ofSeconds(i));
            cluster.runFor(ofMillis(100));
        }
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);

        // The client retries a read that is refused, so the event may have expired by the time of the answer.
        assertThat(stream.tryReadAll().orElse(List.of("young")).contains("young")
                        || cluster.world().nowNanos() >= expiresNanos)
                .as("no answer lacks the event within its minute")
                .isTrue();
    }

    /** With two nodes the agreement ends once the machine is 30 s ahead. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMachineThatRunsFastWithoutAnAgreementHidesNoYoungEvent(boolean registryIsDown) {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofMinutes(10));
        stream.appendAndAwaitAck("young");
        if (registryIsDown) {
            cluster.registry().stop();
        }

        runAt(cluster, 1.25, 590);

        assertThat(stream.readAll()).containsExactly("young");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatRunsSlowStampEarly(boolean registryIsDown) {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofMinutes(10));
        cluster.runFor(ofSeconds(5));
        if (registryIsDown) {
            cluster.registry().stop();
        }
        runAt(cluster, 0.75, 400);
        stream.appendAndAwaitAck("young");

        cluster.node("a").runTimerAt(1);
        cluster.heal();
        cluster.runFor(ofSeconds(590));

        assertThat(stream.readAll()).containsExactly("young");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatAFastTimerHidesWhileTheOtherNodeIsDownIsNotDeleted(boolean limitIsLifted) {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofMinutes(20));
        stream.appendAndAwaitAck("x".repeat(20_000));
        cluster.runFor(ofMinutes(5));
        cluster.node("b").stop();

        runAt(cluster, 2, 600);
        if (limitIsLifted) {
            cluster.await(stream.retain(Request.ANY_POSITION, limit(Retention.UNLIMITED))
                    .handle((_, _) -> true));
        }
        cluster.node("a").runTimerAt(1);
        cluster.heal();
        cluster.runFor(ofSeconds(20));

        assertThat(stream.readAll()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aMachineThatWasSuspendedNeitherShowsExpiredEventsNorRefusesReads(
            boolean registryIsDown, boolean clockStoodStill) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = busyStream(cluster);
        if (registryIsDown) {
            cluster.registry().stop();
            cluster.runFor(ofSeconds(5));
        }
        SimNode a = cluster.node("a");
        a.pause();
        a.runTimerAt(0);
        post(cluster, stream, 60);
        String first = stream.readAll().getFirst();
        a.runTimerAt(1);
        a.skewClock(ofSeconds(clockStoodStill ? -60 : 0));
        a.resume();

        for (int second = 0; second < 10; second++) {
            post(cluster, stream, 1);
            long asked = cluster.world().nowNanos();
            assertThat(stream.readAll().getFirst()).isGreaterThanOrEqualTo(first);
            assertThat(Duration.ofNanos(cluster.world().nowNanos() - asked)).isLessThan(ofSeconds(2));
        }
        assertThat(stream.inspectOn("a").leading())
                .as("it has been handed the stream back")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"a b, a, false", "a b c, a, false", "a b c, a, true", "a b c, a b, true"})
    void whatAMachineStampsAsItWakesFromAPauseOfBothItsClocksDoesNotExpireEarly(
            String nodes, String quorum, boolean registryIsDown) {
        var cluster = SimulatedCluster.of(1, nodes.split(" "));
        SimStream stream = cluster.createStreamOn("a");
        if (quorum.length() > 1) {
            stream.moveAndAwaitSettled(quorum.split(" "));
        }
        stream.appendAndAwaitAck("old");
        cluster.runFor(ofSeconds(5));
        if (registryIsDown) {
            cluster.registry().stop();
        }
        SimNode a = cluster.node("a");
        a.pause();
        a.runTimerAt(0);
        cluster.runFor(ofSeconds(50));
        a.runTimerAt(1);
        a.skewClock(ofSeconds(-50));
        var answer = a.door().append(stream, stream.prepare(Request.ANY_POSITION, "young"), true);
        cluster.runFor(ofMillis(10));
        a.resume();

        assertThat(cluster.await(answer)).isInstanceOf(Response.Appended.class);
        cluster.runFor(ofSeconds(20));
        cluster.heal();
        cluster.runFor(ofSeconds(10));
        stream.retainAndAwait(limit(ofMinutes(2).toMillis()));
        cluster.runFor(ofSeconds(70));

        assertThat(stream.readAll()).contains("young");
    }

    @ParameterizedTest
    @CsvSource({"4, false", "4, true", "20, false", "20, true"})
    void aTimerThatRunsFarTooFastStoresNoRetryTwice(int rate, boolean registryIsDown) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        cluster.runFor(ofSeconds(5));
        Append append = stream.prepare(Request.ANY_POSITION, "once");
        cluster.await(stream.send(append));
        if (registryIsDown) {
            cluster.registry().stop();
        }

        cluster.node("a").runTimerAt(rate);
        for (int i = 0; i < 220; i++) {
            stream.appendAndAwaitAck("other");
            cluster.runFor(ofMillis(500));
        }
        cluster.await(stream.send(append));

        assertThat(stream.readAll()).containsOnlyOnce("once");
    }

    @ParameterizedTest
    @CsvSource({"47, false", "47, true", "22, false", "22, true"})
    void aMachineThatWakesWhileAnotherNodeIsDownShowsNoHiddenEventAgain(int seconds, boolean clockIsSetRight) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = busyStream(cluster);
        SimNode a = cluster.node("a");
        a.pause();
        a.runTimerAt(0);
        post(cluster, stream, seconds - 7);
        String first = stream.readAll().getFirst();
        cluster.node("b").killProcess();
        cluster.runFor(ofSeconds(7));
        a.runTimerAt(1);
        a.skewClock(ofSeconds(-seconds));
        a.resume();

        for (int step = 0; step < 100; step++) {
            a.skewClock(ofSeconds(clockIsSetRight && step >= 15 ? 0 : -seconds));
            a.door().readOne(stream, 0, false, true);
            cluster.runFor(ofMillis(200));
        }
        post(cluster, stream, 1);

        assertThat(stream.tryReadAll().orElse(List.of()))
                .allSatisfy(event -> assertThat(event).isGreaterThanOrEqualTo(first));
    }

    @ParameterizedTest
    @CsvSource({"12, 3, 0", "40, 3, 0", "40, 5, 0", "20, 5, 3"})
    void aRegistryWhoseMachineWasPausedTakesNoNodesTimeBack(int seconds, int nodes, int twoAreFastBy) {
        var cluster = SimulatedCluster.of(
                1, List.of("a", "b", "c", "d", "e").subList(0, nodes).toArray(String[]::new));
        cluster.nodes().subList(0, 2).forEach(node -> node.skewClock(ofSeconds(twoAreFastBy)));
        SimStream stream = busyStream(cluster);
        for (int pause = 0; pause < 2; pause++) {
            cluster.nodes()
                    .forEach(node ->
                            cluster.cut(node.endpoint(), cluster.registry().endpoint()));
            cluster.registry().runTimerAt(0);
            for (int second = 1; second <= seconds; second++) {
                post(cluster, stream, 1);
                cluster.registry().skewClock(ofSeconds(-second));
            }
            String first = stream.readAll().getFirst();
            cluster.registry().runTimerAt(1);
            cluster.network().heal();

            for (int second = 0; second < 14; second++) {
                cluster.registry().skewClock(ofSeconds(second < 9 ? -seconds : 0));
                post(cluster, stream, 1);
                long asked = cluster.world().nowNanos();
                assertThat(stream.readAll().getFirst()).isGreaterThanOrEqualTo(first);
                assertThat(Duration.ofNanos(cluster.world().nowNanos() - asked)).isLessThan(ofSeconds(2));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0, false", "15, false", "15, true"})
    void aNodeLearnsFromItsPeersWhetherARequestIsFromBeforeAStandstill(int seconds, boolean clockStoodStill) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimNode a = cluster.node("a");
        cluster.runFor(ofSeconds(5));
        a.pause();
        cluster.runFor(ofSeconds(5));
        a.runTimerAt(0);
        cluster.runFor(ofSeconds(seconds));
        a.runTimerAt(1);
        a.skewClock(ofSeconds(clockStoodStill ? -seconds : 0));
        a.resume();

        assertThat(cluster.await(a.hasJustStoodStill())).isEqualTo(seconds > 0);
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.await(a.hasJustStoodStill())).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"a b", "a b c"})
    void aMachineWhoseNetworkReturnsSecondsAfterItWakesTakesSilenceForNoAnswer(String nodes) {
        var cluster = SimulatedCluster.of(1, nodes.split(" "));
        SimStream stream = keptFor(cluster, ofMinutes(2));
        cluster.runFor(ofSeconds(5));
        SimNode a = cluster.node("a");
        a.pause();
        a.runTimerAt(0);
        cluster.isolate("a");
        cluster.cut(a.endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofSeconds(50));
        a.runTimerAt(1);
        a.skewClock(ofSeconds(-50));
        a.resume();

        var stoodStill = a.hasJustStoodStill();
        Append append = stream.prepare(Request.ANY_POSITION, "young");
        a.door().append(stream, append, true);
        cluster.runFor(ofSeconds(3));
        cluster.network().heal();

        assertThat(cluster.await(stoodStill)).isTrue();
        cluster.await(stream.send(append));
        cluster.heal();
        cluster.runFor(ofSeconds(100));
        assertThat(stream.readAll()).contains("young");
    }

    @Test
    void aClockThatIsALittleFastHoldsUpNoChangeForLongAfterTheRegistryRestarts() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        cluster.node("a").skewClock(ofSeconds(3));
        SimStream stream = busyStream(cluster);

        for (int restart = 0; restart < 3; restart++) {
            // Until the last node votes, the agreement reaches as far as the fast clock.
            cluster.registry().stop();
            cluster.cut(cluster.node("c").endpoint(), cluster.registry().endpoint());
            post(cluster, stream, 3);
            cluster.registry().start();
            post(cluster, stream, 3);
            cluster.network().heal();
            post(cluster, stream, 6);
            // A doubt that the nodes pass to each other comes back after a lull.
            for (int second = 0; second < 12; second++) {
                for (SimNode node : cluster.nodes()) {
                    assertThat(cluster.await(node.hasJustStoodStill())).isFalse();
                }
                post(cluster, stream, 1);
            }
        }
    }

    @Test
    void withoutTheRegistryAMajorityTakesAppendsThoughItsOnlyOtherMemberHasHadNoAgreement() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        SimNode b = cluster.node("b");
        b.killProcess();
        b.skewClock(ofSeconds(2));
        b.start();
        cluster.runUntil(b::isServing);
        cluster.runFor(ofSeconds(3));
        cluster.registry().stop();
        cluster.node("c").crash();
        cluster.runFor(ofSeconds(3));

        var append = stream.append("served");
        cluster.runFor(ofMillis(200));

        assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
    }

    @Test
    void twoMachinesOfFiveThatStoodStillTogetherDoNotVouchForEachOther() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
        List<SimNode> guests = cluster.nodes().subList(0, 2);
        cluster.runFor(ofSeconds(5));
        guests.forEach(SimNode::pause);
        guests.forEach(node -> node.runTimerAt(0));
        cluster.runFor(ofSeconds(15));
        guests.forEach(node -> node.runTimerAt(1));
        guests.forEach(node -> node.skewClock(ofSeconds(-15)));
        Stream.concat(
                        Stream.of(cluster.registry().endpoint()),
                        cluster.nodes().stream().skip(2).map(SimNode::endpoint))
                .forEach(far -> guests.forEach(node -> far.to(node.endpoint()).cut(Wire.Cut.HOLDS)));
        guests.forEach(SimNode::resume);

        var answer = guests.getFirst().hasJustStoodStill();
        cluster.runFor(ofMillis(100));
        cluster.network().heal();

        assertThat(cluster.await(answer)).isTrue();
    }

    @Test
    void aNodeThatMissesTheRegistryDuringAShortStepOfAllClocksHidesNoYoungEvent() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = keptFor(cluster, ofMinutes(10));
        stream.appendAndAwaitAck("young");
        cluster.runFor(ofSeconds(15));

        cluster.cut(cluster.node("a").endpoint(), cluster.registry().endpoint());
        cluster.registry().skewClock(ofMinutes(60));
        cluster.nodes().forEach(node -> node.skewClock(ofMinutes(60)));
        cluster.runFor(ofSeconds(6));
        cluster.network().heal();
        cluster.runFor(ofSeconds(5));

        assertThat(stream.readAll()).containsExactly("young");
    }

    @Test
    void whatANodeHidAfterItRestartedInAStepOfAllClocksDoesNotShowAgainWhenItDies() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = busyStream(cluster);
        cluster.registry().skewClock(ofSeconds(25));
        cluster.nodes().forEach(node -> node.skewClock(ofSeconds(25)));
        post(cluster, stream, 3);
        cluster.node("a").stop();
        cluster.runUntil(() -> !cluster.node("a").isRunning());
        cluster.node("a").start();
        post(cluster, stream, 20);
        assertThat(stream.inspectOn("a").leading()).isTrue();
        String first = stream.readAll().getFirst();

        cluster.node("a").killProcess();
        post(cluster, stream, 7);

        assertThat(stream.tryReadAll().orElse(List.of()))
                .allSatisfy(event -> assertThat(event).isGreaterThanOrEqualTo(first));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegistryWhoseMachineWasPausedShowsNoExpiredEventToANodeThatRestarts(boolean both) {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = keptFor(cluster, ofSeconds(20));
        cluster.runFor(ofSeconds(5));
        stream.appendAndAwaitAck("expired");
        cluster.nodes()
                .forEach(node -> cluster.cut(node.endpoint(), cluster.registry().endpoint()));
        cluster.registry().runTimerAt(0);
        for (int second = 1; second <= 45; second++) {
            cluster.runFor(ofSeconds(1));
            cluster.registry().skewClock(ofSeconds(-second));
        }
        assertThat(stream.readAll()).isEmpty();
        List<SimNode> restarted = both ? cluster.nodes() : List.of(cluster.node("a"));
        restarted.forEach(SimNode::killProcess);
        cluster.registry().runTimerAt(1);
        cluster.network().heal();
        restarted.forEach(SimNode::start);
        cluster.runUntil(cluster.node("a")::isServing);

        assertThat(stream.tryReadAll().orElse(List.of()))
                .as("events that had expired")
                .isEmpty();
    }

    /** At factor 3, with an event for each of the last ten seconds. */
    static SimStream busyStream(SimulatedCluster cluster) {
        SimStream stream = keptFor(cluster, ofSeconds(10));
        stream.moveAndAwaitSettled("a", "b", "c");
        post(cluster, stream, 15);
        return stream;
    }

    /** The events' texts rise. */
    static void post(SimulatedCluster cluster, SimStream stream, int seconds) {
        for (int second = 0; second < seconds; second++) {
            var _ = stream.append("%020d".formatted(cluster.world().nowNanos()));
            cluster.runFor(ofSeconds(1));
        }
    }

    /** Both clocks of node a run at that rate. */
    private static void runAt(SimulatedCluster cluster, double rate, int seconds) {
        SimNode a = cluster.node("a");
        a.runTimerAt(rate);
        for (int second = 2; second <= seconds; second += 2) {
            cluster.runFor(ofSeconds(2));
            a.skewClock(ofMillis(Math.round((rate - 1) * 1_000 * second)));
        }
    }

    private static SimStream keptFor(SimulatedCluster cluster, Duration age) {
        SimStream stream = cluster.createStreamOn("a");
        stream.retainAndAwait(limit(age.toMillis()));
        return stream;
    }

    private static RetentionChange limit(long ageMillis) {
        return new RetentionChange(0, new RetentionChange.Limits(ageMillis, Retention.UNLIMITED), false);
    }
}
