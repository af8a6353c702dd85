package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.Readiness;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No single wrong clock hides or deletes an unexpired event, and no number of them has a retry stored twice. */
class AgreedTimeTest {
    private static final String LARGE = "x".repeat(20_000);

    private SimulatedCluster cluster = SimulatedCluster.of(4, "a", "b", "c");
    private SimNode a = cluster.node("a");
    private SimStream stream = cluster.createStreamOn("a");

    @ParameterizedTest
    @CsvSource({"365, false", "-365, false", "365, true", "-365, true"})
    void aNodeThatBootsWithAWrongClockLosesNoEvent(int days, boolean alone) {
        if (alone) {
            use("a");
        }
        keepFor(ofDays(90));
        stream.appendAndAwaitAck("before");
        restart(ofDays(days));

        requireNothingGoes(() -> a.skewClock(Duration.ZERO));
    }

    @ParameterizedTest
    @CsvSource({"365, false", "-365, false", "365, true", "-365, true"})
    void aWrongClockInTheRegistryLosesNoEvent(int days, boolean alone) {
        if (alone) {
            use("a");
        }
        keepFor(ofDays(90));
        stream.appendAndAwaitAck("before");
        cluster.registry().skewClock(ofDays(days));
        restart(Duration.ZERO);

        requireNothingGoes(() -> cluster.registry().skewClock(Duration.ZERO));
    }

    @ParameterizedTest
    @CsvSource({"365, false", "-365, false", "365, true", "-365, true"})
    void aClockThatANodeSharesWithTheRegistryLosesNoEvent(int days, boolean twoNodes) {
        if (twoNodes) {
            use("a", "b");
        }
        cluster.runFor(ofSeconds(5));
        keepFor(ofDays(90));
        stream.appendAndAwaitAck("before");
        cluster.registry().skewClock(ofDays(days));
        a.skewClock(ofDays(days));

        requireNothingGoes(cluster::heal);
    }

    /** Two clocks of four never agree with the other two, so the node has only what it has heard since it booted. */
    @ParameterizedTest
    @ValueSource(ints = {365, -365})
    void norDoesItOnceTheRightClocksHaveFallenSilent(int days) {
        keepFor(ofDays(90));
        stream.appendAndAwaitAck("before");
        a.kill();
        a.skewClock(ofDays(days));
        cluster.registry().skewClock(ofDays(days));
        cluster.runFor(ofSeconds(10));
        a.start();
        cluster.runFor(ofSeconds(10));
        cluster.node("b").pause();
        cluster.node("c").pause();
        cluster.runFor(ofSeconds(10));

        requireNothingGoes(cluster::heal);
    }

    @Test
    void aNodeThatBootsAloneBesideTheRegistryDeletesNothingByTheirClock() {
        keepFor(ofDays(90));
        stream.appendAndAwaitAck("before");
        cluster.nodes().forEach(SimNode::killProcess);
        a.skewClock(ofDays(365));
        cluster.registry().skewClock(ofDays(365));
        cluster.runFor(ofSeconds(10));
        a.start();
        cluster.runFor(ofSeconds(10));
        var _ = stream.retain(
                Request.ANY_POSITION,
                new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, Retention.UNLIMITED), false));
        cluster.runFor(ofMinutes(10));

        cluster.heal();
        cluster.runFor(ofSeconds(10));

        assertThat(stream.readAll()).containsExactly("before");
    }

    @ParameterizedTest
    @ValueSource(ints = {365, -365})
    void norDoesItRefuseOrHideByIt(int days) {
        keepFor(ofDays(90));
        stream.appendAndAwaitAck("before");
        cluster.nodes().forEach(SimNode::killProcess);
        a.skewClock(ofDays(days));
        cluster.registry().skewClock(ofDays(days));
        cluster.runFor(ofMinutes(1));
        startAlone();
        cluster.runFor(ofSeconds(5));

        stream.appendAndAwaitAck("alone");
        assertThat(stream.readAll()).containsExactly("before", "alone");

        cluster.node("b").start();
        stream.appendAndAwaitAck("beside another");
        cluster.heal();
        cluster.runFor(ofMinutes(10));
        assertThat(stream.readAll()).containsExactly("before", "alone", "beside another");
    }

    @Test
    void aNodeThatBootsAloneGoesByARegistryThatHasKeptTheAgreedTime() {
        keepFor(ofDays(90));
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(SimNode::killProcess);
        cluster.runFor(ofMinutes(1));
        startAlone();

        stream.appendAndAwaitAck("alone");

        assertThat(stream.readAll()).containsExactly("alone");
    }

    @ParameterizedTest
    @ValueSource(ints = {365, -365})
    void aStepWhileTheRegistryIsDownLosesNoEvent(int days) {
        keepFor(ofDays(90));
        stream.appendAndAwaitAck("before");
        cluster.registry().stop();
        a.skewClock(ofDays(days));
        stream.appendAndAwaitAck("during");
        cluster.runFor(ofMinutes(10));
        assertThat(stream.readAll()).containsExactly("before", "during");

        cluster.heal();
        cluster.runFor(ofMinutes(10));

        assertThat(stream.readAll()).containsExactly("before", "during");
    }

    @Test
    void aBriefStepOfEveryClockLosesNoEventEvenAcrossAPause() {
        keepFor(ofDays(90));
        stream.appendAndAwaitAck("before");
        cluster.runFor(ofMinutes(5));
        a.pause();
        cluster.runFor(ofMinutes(10));
        stepEveryClock(ofDays(365));
        a.resume();
        cluster.runFor(ofMinutes(2));
        assertThat(stream.readAll()).containsExactly("before");

        stepEveryClock(Duration.ZERO);

        assertThat(stream.readAll()).containsExactly("before");
    }

    @ParameterizedTest
    @ValueSource(ints = {365, -365})
    void eventsExpireOnTimeUnderOneWrongClock(int days) {
        keepFor(ofMinutes(1));
        restart(ofDays(days));
        stream.appendAndAwaitAck("expires");
        cluster.runFor(ofSeconds(55));
        assertThat(stream.readAll()).containsExactly("expires");

        cluster.runFor(ofSeconds(10));

        assertThat(stream.readAll()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExpiredEventStaysHiddenAfterABootWithASlowClock(boolean alone) {
        use(alone ? new String[] {"a"} : new String[] {"a", "b"});
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofMinutes(2));
        keepFor(ofMinutes(1));
        assertThat(stream.readAll()).isEmpty();

        a.kill();
        a.skewClock(ofSeconds(-100));
        // Until then its last vote still counts.
        cluster.runFor(ofSeconds(10));
        a.start();
        stream.appendAndAwaitAck("young");

        assertThat(stream.readAll()).containsExactly("young");
    }

    @Test
    void norDoesItShowIfItExpiredWhileTheRegistryWasDown() {
        use("a", "b");
        keepFor(ofMinutes(5));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofSeconds(10));
        cluster.registry().stop();
        cluster.runFor(ofMinutes(6));
        assertThat(stream.readAll()).isEmpty();

        cluster.nodes().forEach(SimNode::killProcess);
        a.skewClock(ofMinutes(-3));
        cluster.registry().start();
        cluster.nodes().forEach(SimNode::start);
        cluster.runUntil(a::isServing);
        assertThat(stream.readAll()).isEmpty();

        a.skewClock(Duration.ZERO);
        cluster.runFor(ofSeconds(3));
        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void whatANodeStoresAloneBesideTheRegistryDoesNotExpireEarlyUnderALaterLimit() {
        cluster.nodes().forEach(SimNode::killProcess);
        cluster.registry().skewClock(ofDays(-365));
        a.skewClock(ofDays(-365));
        cluster.runFor(ofMinutes(1));
        startAlone();
        stream.appendAndAwaitAck("young");

        cluster.heal();
        cluster.runFor(ofMinutes(1));
        keepFor(ofDays(90));

        assertThat(stream.readAll()).containsExactly("young");
    }

    /** The clock is slow by as long as the registry was down, so nothing shows that it is wrong. */
    @Test
    void norAfterAnOutageOfTheRegistry() {
        cluster.nodes().forEach(SimNode::killProcess);
        cluster.registry().stop();
        cluster.runFor(ofMinutes(30));
        cluster.registry().skewClock(ofMinutes(-30));
        a.skewClock(ofMinutes(-30));
        cluster.registry().start();
        startAlone();
        stream.appendAndAwaitAck("alone");

        cluster.node("b").start();
        stream.appendAndAwaitAck("beside another");
        cluster.heal();
        cluster.runFor(ofMinutes(1));
        keepFor(ofMinutes(20));

        assertThat(stream.readAll()).containsExactly("alone", "beside another");
    }

    @Test
    void theSpaceOfExpiredEventsIsFreedWhileOneClockOfThreeIsFast() {
        use("a", "b");
        keepFor(ofMinutes(1));
        IntStream.range(0, 100).forEach(_ -> stream.appendAndAwaitAck(LARGE));
        cluster.node("b").skewClock(ofHours(1));
        cluster.runFor(ofMinutes(20));
        assertThat(stream.readAll()).isEmpty();
        long whileWrong = a.disk().usedBytes();

        cluster.heal();
        cluster.runFor(ofMinutes(10));

        assertThat(whileWrong - a.disk().usedBytes())
                .as("bytes that were freed only once the clock was right")
                .isLessThan(1_000_000);
    }

    /** All three are wrong at first, but too briefly to count. */
    @Test
    void nothingIsFreedByClocksThatOneOfThreeContradicts() {
        use("a", "b");
        keepFor(ofDays(90));
        stream.appendAndAwaitAck(LARGE);
        cluster.nodes().forEach(SimNode::killProcess);
        stepEveryClock(ofDays(365));
        cluster.nodes().forEach(SimNode::start);
        cluster.runFor(ofSeconds(20));
        cluster.node("b").skewClock(Duration.ZERO);
        cluster.runFor(ofMinutes(20));

        cluster.heal();
        cluster.runFor(ofSeconds(10));

        assertThat(stream.readAll()).containsExactly(LARGE);
    }

    /** The first is the clock's error when it stamps the event, and the second when it judges its age. */
    @ParameterizedTest
    @CsvSource({"0, 900", "-900, 0", "-450, 450"})
    void aClockThatIsLessThanASecondOutDeletesNoYoungEvent(int stampingMillis, int judgingMillis) {
        keepFor(ofSeconds(3));
        a.skewClock(ofMillis(stampingMillis));
        cluster.runFor(ofMinutes(5));
        stream.appendAndAwaitAck("young");
        a.skewClock(ofMillis(judgingMillis));
        cluster.runFor(ofMillis(2_500));
        assertThat(stream.readAll()).containsExactly("young");

        keepFor(ofDays(1));

        assertThat(stream.readAll()).containsExactly("young");
    }

    @Test
    void norDoesItShowAgainWhatTheLastLeaderHid() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.addNode("d", Hardware.ordinary("zone", 1));
        cluster.startAll();
        keepFor(ofSeconds(3));
        cluster.node("b").skewClock(ofMillis(-900));
        cluster.node("c").skewClock(ofMillis(-900));
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofMillis(3_100));
        assertThat(stream.readAll()).isEmpty();

        a.stop();

        assertThat(stream.readAll()).isEmpty();
    }

    /** Every vote is measured against that clock. */
    @Test
    void aSlightlySlowClockInTheRegistryShowsNoExpiredEventAgain() {
        requireStaysHidden(() -> cluster.registry().skewClock(ofSeconds(-2)));
    }

    /** The time without a leader is as long as the new one is slow, so its clock does not seem to go back. */
    @Test
    void norDoesThatOfItsNextLeader() {
        keepFor(ofSeconds(3));
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofMillis(500));
        cluster.registry().stop();
        cluster.runFor(ofMillis(2_600));
        assertThat(stream.readAll()).isEmpty();

        cluster.registry().skewClock(ofMillis(-2_500));
        cluster.registry().start();

        requireNothingShows();
    }

    @Test
    void aClockInTheRegistryThatRunsFastHidesNoYoungEvent() {
        use("a");
        keepFor(ofMinutes(1));
        stream.appendAndAwaitAck("young");
        cluster.runFor(ofSeconds(2));
        a.kill();
        cluster.registry().skewClock(ofSeconds(100));
        cluster.runFor(ofSeconds(6));
        a.start();
        cluster.runUntil(a::isServing);

        for (int i = 0; i < 300; i++) {
            cluster.registry().skewClock(ofSeconds(100 + i));
            cluster.runFor(ofMillis(100));
        }

        assertThat(stream.tryReadAll().orElse(List.of("young")))
                .as("a read that is not refused")
                .containsExactly("young");
    }

    @Test
    void aBackupIsNotGivenTheTimeOfASlowRegistry() {
        var question = new AdminRequest.GetBackupFacts(List.of());
        var before = (RegistryReply.BackupFacts) cluster.registry().administer(question);
        cluster.registry().skewClock(Duration.ofHours(-1));
        cluster.runFor(ofSeconds(3));

        var after = (RegistryReply.BackupFacts) cluster.registry().administer(question);

        assertThat(after.wallMillis() - before.wallMillis()).isBetween(2_000L, 4_000L);
    }

    @Test
    void aClockThatIsFarOffShowsInTheStatus() {
        cluster.runUntil(() -> cluster.registry().status().isHealthy());
        a.skewClock(ofMinutes(1));
        cluster.runFor(ofSeconds(3));
        ClusterStatus status = cluster.registry().status();
        assertThat(status.isHealthy()).isFalse();
        assertThat(status.nodes())
                .extracting(ClusterStatus.NodeStatus::readiness)
                .containsExactly(Readiness.WRONG_CLOCK, Readiness.READY, Readiness.READY);

        a.skewClock(Duration.ZERO);
        cluster.runFor(ofSeconds(3));

        assertThat(cluster.registry().status().isHealthy()).isTrue();
    }

    @Test
    void aRetryIsStoredOnceAfterASlowLeaderHasDied() {
        stream.moveAndAwaitSettled("a", "b", "c");
        a.skewClock(ofMinutes(-10));

        requireStoredOnce(a::kill);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetryIsStoredOnceAfterARestartWithEveryClockWrong(boolean registryRestarts) {
        requireStoredOnce(() -> {
            a.kill();
            stepEveryClock(ofHours(1));
            if (registryRestarts) {
                cluster.registry().stop();
                cluster.registry().start();
            }
            cluster.runFor(ofSeconds(5));
            a.start();
            cluster.runFor(ofSeconds(70));
        });
    }

    @Test
    void aRetryIsStoredOnceAfterTheDeathOfALeaderThatMissedAStepOfEveryOtherClock() {
        use("a", "b", "c", "d");
        stream.moveAndAwaitSettled("a", "b", "c");
        // Otherwise a repair would take the stream away from a.
        cluster.registry()
                .administer(new AdminRequest.SetGracePeriod(ofHours(24).toMillis()));
        a.endpoint().to(cluster.registry().endpoint()).cut(Wire.Cut.DROPS);
        stepEveryClock(ofHours(1));
        a.skewClock(Duration.ZERO);
        for (int i = 0; i < 60; i++) {
            cluster.runFor(ofSeconds(10));
            stream.readAll();
        }
        assertThat(stream.inspectOn("a").leading()).isTrue();

        requireStoredOnce(a::kill);
    }

    /** The retry begins within two minutes, and gets through at the end of the longest deadline. */
    @Test
    void aRetryIsStoredOnceThoughItTakesAsLongAsACallMay() {
        stream.moveAndAwaitSettled("a", "b", "c");
        requireStoredOnce(() -> {
            a.kill();
            cluster.runFor(ofSeconds(120 + 85));
        });
    }

    private void requireStoredOnce(Runnable between) {
        Append payment = stream.prepare(Request.ANY_POSITION, LARGE);
        cluster.await(stream.send(payment));
        between.run();
        cluster.await(stream.send(payment));

        assertThat(stream.readAll()).hasSize(1);
    }

    private void requireStaysHidden(Runnable fault) {
        keepFor(ofSeconds(3));
        cluster.runFor(ofSeconds(10));
        stream.appendAndAwaitAck("expired");
        cluster.runFor(ofMillis(3_100));
        assertThat(stream.readAll()).isEmpty();

        fault.run();

        requireNothingShows();
    }

    private void requireNothingShows() {
        for (int i = 0; i < 100; i++) {
            cluster.runFor(ofMillis(100));
            assertThat(stream.readAll()).isEmpty();
        }
    }

    private void requireNothingGoes(Runnable correction) {
        stream.appendAndAwaitAck("during");
        cluster.runFor(ofMinutes(10));
        assertThat(stream.readAll()).containsExactly("before", "during");
        keepFor(ofDays(180));

        correction.run();
        cluster.runFor(ofMinutes(10));

        assertThat(stream.readAll()).containsExactly("before", "during");
    }

    private void use(String... nodes) {
        cluster = SimulatedCluster.of(4, nodes);
        a = cluster.node("a");
        stream = cluster.createStreamOn("a");
    }

    /** Its witnesses are down, so its stream at factor 1 needs the operator's word. */
    private void startAlone() {
        a.start();
        cluster.runUntil(a::isServing);
        cluster.runFor(Duration.ofMillis(2));
        cluster.vouching().vouch();
    }

    private void restart(Duration skew) {
        a.kill();
        a.skewClock(skew);
        a.start();
    }

    private void stepEveryClock(Duration skew) {
        cluster.nodes().forEach(node -> node.skewClock(skew));
        cluster.registry().skewClock(skew);
    }

    private void keepFor(Duration age) {
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(age.toMillis(), Retention.UNLIMITED), false));
    }
}
