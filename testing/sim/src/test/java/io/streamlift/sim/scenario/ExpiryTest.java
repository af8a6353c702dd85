package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How late each fault makes an event expire, which is less than the simulator excuses, and that it then stays hidden. */
class ExpiryTest {
    private static final Duration AGE = ofMinutes(10);

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");
    private final long storedNanos;

    ExpiryTest() {
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(AGE.toMillis(), Retention.UNLIMITED), false));
        // Nothing may go by the stamp.
        a.skewClock(ofDays(-365));
        storedNanos = cluster.world().nowNanos();
        stream.appendAndAwaitAck("expires");
        a.skewClock(Duration.ZERO);
        cluster.runFor(ofSeconds(2));
    }

    @Test
    void movesCostNoTime() {
        for (int move = 0; move < 12; move++) {
            stream.moveAndAwaitSettled(cluster.nodes().get((move + 1) % 3).name());
            cluster.runFor(ofSeconds(20));
        }

        requireLateByAtMost(ofMillis(500));
    }

    @Test
    void norDoesAnOutageOfTheRegistry() {
        cluster.registry().stop();

        requireLateByAtMost(ofMillis(200));
    }

    @Test
    void norAPause() {
        a.pause();
        cluster.runFor(ofMinutes(1));
        a.resume();

        requireLateByAtMost(ofMillis(200));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norRestartsOfTheOtherNodes(boolean onlyOneRuns) {
        c.stop();
        for (int round = 0; round < 10; round++) {
            for (SimNode node : onlyOneRuns ? List.of(b) : List.of(c, b)) {
                node.stop();
                startAfter(ofMillis(5_130), node);
            }
        }

        requireLateByAtMost(ofMillis(500));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norTheDowntimeOfTheOnlyCopy(boolean crashed) {
        if (crashed) {
            a.crash();
        } else {
            a.stop();
        }
        startAfter(ofSeconds(50), a);

        requireLateByAtMost(ofMillis(500));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void norTenRestartsOfIt(boolean crashed, boolean alone) {
        if (alone) {
            b.stop();
            c.stop();
        }
        for (int round = 0; round < 10; round++) {
            cluster.runFor(ofMillis(2_000 + 47 * round));
            if (crashed) {
                a.crash();
            } else {
                a.stop();
            }
            cluster.runFor(ofSeconds(3));
            a.start();
            if (alone && crashed) {
                // Its witnesses must testify.
                startAfter(Duration.ZERO, b);
                startAfter(Duration.ZERO, c);
                cluster.runUntil(a::isServing);
                b.stop();
                c.stop();
            }
            cluster.runUntil(a::isServing);
        }

        requireLateByAtMost(ofSeconds(1));
    }

    @Test
    void norThatOfANodeWhichTakesTheStreamLater() {
        SimStream other = cluster.createStreamOn("a");
        other.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(100_000, Retention.UNLIMITED), false));
        b.crash();
        cluster.runFor(ofSeconds(5));
        other.appendAndAwaitAck("born while b is down");
        long dueNanos = cluster.world().nowNanos() + ofMillis(100_500).toNanos();
        startAfter(ofSeconds(45), b);
        other.moveAndAwaitSettled("b");
        cluster.runFor(Duration.ofNanos(dueNanos - cluster.world().nowNanos()));

        assertThat(other.readAll()).isEmpty();
    }

    @Test
    void aCrashInALongOutageOfTheRegistryCostsOnlyTheTimeSinceTheClockWasSaved() {
        cluster.registry().stop();
        cluster.runFor(ofMinutes(5));
        a.crash();
        cluster.registry().start();
        a.start();

        requireLateByAtMost(ofSeconds(11));
    }

    @Test
    void anEventIsNotLateByAnOutageFromBeforeItWasStored() {
        stream.moveAndAwaitSettled("a", "b");
        b.stop();
        c.stop();
        cluster.runFor(ofMillis(10_100));
        cluster.registry().stop();
        cluster.runFor(ofMinutes(5));
        cluster.registry().start();
        b.start();
        cluster.runUntil(b::isServing);
        // A client would back off until the clock has given the outage up.
        Append append = stream.prepare(1, "at the first chance");
        while (!(cluster.await(a.door().append(stream, append, true)) instanceof Response.Appended)) {
            cluster.runFor(ofMillis(10));
        }

        cluster.runFor(AGE.plusSeconds(1));

        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void anOutageOfTheWholeClusterCostsItsLengthAndShowsInAMetric() {
        cluster.nodes().forEach(SimNode::crash);
        cluster.registry().stop();
        cluster.runFor(ofMinutes(1));
        cluster.heal();

        requireLateByAtMost(ofSeconds(61));
        assertThat(a.stats().get("age_clock_lag_seconds")).isBetween(59L, 61L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryKeepsTheAgeAndAddsTheTimeOnTheShelf(boolean heirsClockIsAhead) {
        a.crash();
        cluster.runFor(ofMinutes(1));
        a.retire();
        cluster.healAndVerify();
        b.skewClock(ofDays(heirsClockIsAhead ? 365 : 0));
        salvageOntoB();

        requireLateByAtMost(ofMillis(500));
    }

    @Test
    void aRecoveryShowsNoExpiredEventThoughNoClockSaysHowOldItIs() {
        cluster.registry().stop();
        requireLateByAtMost(ofMillis(200));
        a.crash();
        cluster.registry().start();
        a.retire();
        cluster.healAndVerify();

        salvageOntoB();

        assertThat(stream.readAll()).isEmpty();
    }

    @Test
    void aLeaderWhoseCopyIsYoungerHidesWhatTheLastOneHid() {
        hideAndFailOver(false);
    }

    @Test
    void anOldDiskThatForgotThatIsDoubted() {
        hideAndFailOver(true);
    }

    private void hideAndFailOver(boolean afterAnOldDisk) {
        stream.moveAndAwaitSettled("a", "b", "c");
        for (SimNode follower : List.of(b, c)) {
            follower.pause();
            follower.runTimerAt(0);
            cluster.runFor(ofSeconds(50));
            follower.runTimerAt(1);
            follower.resume();
            cluster.runFor(ofSeconds(10));
        }
        runUntilAged(AGE.plusSeconds(1));
        Backup backup = b.backUp();
        cluster.isolate("c");
        // The registry would know the old disk by b's next heartbeat.
        cluster.cut(b.endpoint(), cluster.registry().endpoint());
        assertThat(stream.readAll()).isEmpty();
        if (afterAnOldDisk) {
            b.restore(backup);
        }
        cluster.network().heal();
        cluster.cut(a.endpoint(), c.endpoint());
        startAfter(Duration.ZERO, b);

        a.crash();
        // Only the votes can tell c.
        cluster.runFor(ofSeconds(1));
        c.door().readOne(stream, 0, false, true);

        // An old disk is doubted, and waits for a.
        assertThat(stream.tryReadAll()).isEqualTo(afterAnOldDisk ? Optional.empty() : Optional.of(List.of()));
        cluster.heal();
        assertThat(stream.readAll()).isEmpty();
    }

    private void salvageOntoB() {
        stream.salvageOnto("b", requireNonNull(stream.oldDisks().getFirst().copyOf(stream, 1)));
    }

    private void startAfter(Duration downtime, SimNode node) {
        cluster.runFor(downtime);
        node.start();
        cluster.runUntil(node::isServing);
        cluster.runFor(ofSeconds(5));
    }

    private void requireLateByAtMost(Duration late) {
        runUntilAged(AGE.minusSeconds(3));
        assertThat(stream.readAll()).containsExactly("expires");
        runUntilAged(AGE.minusMillis(50));
        assertThat(stream.readAll()).containsExactly("expires");
        runUntilAged(AGE.plus(late));
        assertThat(stream.readAll()).isEmpty();
    }

    private void runUntilAged(Duration age) {
        cluster.runFor(age.minusNanos(cluster.world().nowNanos() - storedNanos));
    }
}
