package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that must not be called safe, however lately the fault began. */
class SafeToWipeTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
    private final SimStream stream = cluster.createStreamOn("a");

    @BeforeEach
    void letNoNewStreamNeedOneDisk() {
        Traffic.fill(stream, 1_024);
        var _ = cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void aNodeWithTheLeftCopyOfAStreamWhoseNewOwnerHasDied(int seconds) {
        moveToBAndC();

        cluster.node("b").crash();
        cluster.runFor(ofSeconds(seconds));

        assertThat(isSafe("a")).isFalse();
    }

    /** Any left copy at factor 1 makes it unsafe, so the reason must show that the death was seen. */
    @ParameterizedTest
    @CsvSource({"0, false", "8, false", "8, true"})
    void aNodeWithTheLeftCopyOfAStreamWhoseSoleOwnerHasDiedOrIsRetired(int seconds, boolean retired) {
        stream.moveAndAwaitSettled("b");
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.statuses().checkRestart(cluster.node("a")).reason()).doesNotContain("the last copy");

        cluster.node("b").crash();
        if (retired) {
            cluster.node("b").retire();
        }
        cluster.runFor(ofSeconds(seconds));

        var safety = cluster.statuses().checkRestart(cluster.node("a"));
        assertThat(safety.isSafe(false)).isFalse();
        assertThat(safety.reason()).contains("may have the last copy of up to 1 streams");
        if (retired) {
            assertThat(isSafe("c")).isTrue();
        }
    }

    @Test
    void aNodeWithTheLeftCopyOfAStreamWhoseOnlyOtherCopyIsDamaged() {
        stream.moveAndAwaitSettled("b");
        cluster.runFor(ofSeconds(25));
        for (int flips = 0; flips < 5; flips++) {
            cluster.node("b").rotHistory();
        }
        assertThat(cluster.node("b").canReadAllOf(stream)).isFalse();

        assertThat(isSafe("a")).isFalse();

        cluster.runFor(ofSeconds(60));
        assertThat(cluster.node("b").canReadAllOf(stream)).isTrue();
        assertThat(isSafe("a")).isTrue();
    }

    @Test
    void aNodeWithTheLeftCopyOfALostStream() {
        moveToBAndC();

        cluster.node("b").crash();
        cluster.node("b").retire();
        cluster.runFor(ofSeconds(8));

        assertThat(isSafe("a")).isFalse();
        assertThat(isSafe("d")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void aSyncNodeOfALoneOwnerThatHasCrashed(int seconds) {
        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3)
                .withOnto(List.of("b", "c", "d"))
                .withCap(1_000));
        cluster.runFor(ofSeconds(10));
        assertThat(stream.isMoving()).isTrue();
        assertThat(isSafe("b")).isTrue();

        cluster.node("a").crash();
        cluster.runFor(ofSeconds(seconds));

        assertThat(isSafe("b")).isFalse();
    }

    @Test
    void aNodeWhosePeerHasNoRoom() {
        replicate();
        cluster.node("b").disk().setCapacity(cluster.node("b").disk().usedBytes());
        cluster.runFor(ofSeconds(5));

        assertThat(isSafe("a")).isFalse();
        assertThat(cluster.registry().status().nodes()).anyMatch(node -> !node.isHealthy());
        assertThat(cluster.registry().status().waiting()).isZero();

        cluster.node("a").stop();
        cluster.statuses().requireWaitingShown();
        assertThat(cluster.registry().status().waiting()).isOne();
    }

    @Test
    void aNodeWhosePeerIsIdleOnADiskThatHangs() {
        replicate();
        cluster.node("b").disk().stall();

        assertThat(isSafe("a")).isFalse();
    }

    @Test
    void norIsThatPeerHealthy() {
        replicate();
        cluster.node("b").disk().stall();
        cluster.runFor(ofSeconds(6));

        assertThat(cluster.registry().status().nodes()).anyMatch(node -> !node.isHealthy());
    }

    @Test
    void aNodeThatHasSetAsideTheOnlyCopyOfALostStream() {
        cluster.node("a").crash();
        cluster.node("a").retire();
        cluster.node("a").start();
        cluster.runFor(ofSeconds(20));
        assertThat(stream.isLost()).isTrue();

        assertThat(isSafe("a")).isFalse();
        assertThat(isSafe("b")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void aWitnessOfACrashedOwnerWhileAnotherWitnessIsDown(int seconds) {
        var four = SimulatedCluster.of(1, "a", "b", "c", "d");
        four.createStreamOn("a").appendAndAwaitAck("first");
        var _ = four.registry().administer(new AdminRequest.SetDefaultFactor(3));
        four.runFor(ofSeconds(10));
        four.node("a").crash();
        four.runFor(ofSeconds(8));
        assertThat(four.statuses().checkRestart(four.node("c")).isSafe(false)).isTrue();

        four.node("b").crash();
        four.runFor(ofSeconds(seconds));

        assertThat(four.statuses().checkRestart(four.node("c")).isSafe(false)).isFalse();
    }

    private void replicate() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(90));
        assertThat(isSafe("a")).isTrue();
    }

    private void moveToBAndC() {
        stream.moveAndAwaitSettled("b", "c");
        cluster.runFor(ofSeconds(5));
        assertThat(isSafe("a")).isTrue();
    }

    private boolean isSafe(String node) {
        return cluster.statuses().checkRestart(cluster.node(node)).isSafe(false);
    }
}
