package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A wave's cap binds only that wave. */
class CapsTest {
    @Test
    void aCappedWaveHoldsBackItsOwnStreamsAndNoOthers() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream capped = cluster.createStreamOn("a");
        SimStream other = cluster.createStreamOn("a");
        Traffic.fill(capped, 1_024);
        Traffic.fill(other, 1_024);
        cluster.startWave(waveOf(capped).withCap(1_000));
        cluster.runFor(ofSeconds(10));

        cluster.startWave(waveOf(other));
        cluster.runFor(ofSeconds(20));

        assertThat(other.quorum()).hasSize(3);
        assertThat(capped.quorum()).hasSize(1);
    }

    @Test
    void aDrainTakesOverAMoveFromACappedWave() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        Traffic.fill(stream, 1_024);
        cluster.startWave(waveOf(stream).withCap(1_000));
        cluster.runFor(ofSeconds(10));
        assertThat(stream.record().isMoving()).isTrue();

        var _ = cluster.registry().administer(new AdminRequest.Drain(new UUID(1, 1), "a", 0));
        cluster.runFor(ofSeconds(30));

        assertThat(stream.quorum()).doesNotContain("a");
    }

    @Test
    void aDrainEndsThoughItCancelsACappedWaveThatIsCopyingToItsNode() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        Traffic.fill(stream, 1_024);
        cluster.startWave(
                waveOf(stream).withOnto(List.of("a", "b", "c")).withCap(1_000).withDelegate(7));
        cluster.runFor(ofSeconds(10));
        assertThat(stream.record().isMoving()).isTrue();

        var _ = cluster.registry().administer(new AdminRequest.Drain(new UUID(1, 1), "c", 0));
        cluster.runFor(ofSeconds(30));

        assertThat(stream.record().lists(cluster.node("c").id())).isFalse();
    }

    /** Repairs get at least 16 MiB/s, so 4 MiB should be back on three disks within seconds. */
    @Test
    void aRepairIsNotHeldToTheCapOfAWave() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        Traffic.fill(stream, 4_096);
        cluster.runFor(ofSeconds(3));
        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3)
                .withOnto(List.of("a", "b", "d"))
                .withCap(10_000));
        cluster.runFor(ofSeconds(5));

        cluster.node("c").crash();
        cluster.node("c").retire();
        cluster.runFor(ofSeconds(60));

        assertThat(stream.quorum())
                .as("a minute after c was retired")
                .hasSize(3)
                .doesNotContain("c");
    }

    @Test
    void theMovesThatACancelledWaveHasLeftAreNotHeldToTheCapOfAPausedOne() {
        assertThat(endsBesideAWaveThatIsPaused(false))
                .as("beside a running wave the move ends")
                .isTrue();

        assertThat(endsBesideAWaveThatIsPaused(true)).as("the move has ended").isTrue();
    }

    private static boolean endsBesideAWaveThatIsPaused(boolean paused) {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream capped = cluster.createStreamOn("a");
        SimStream other = cluster.createStreamOn("a");
        Traffic.fill(capped, 1_024);
        Traffic.fill(other, 4_096);
        long slow = cluster.startWave(waveOf(capped).withCap(1_000));
        cluster.runFor(ofSeconds(10));
        if (paused) {
            var _ = cluster.registry().administer(new AdminRequest.PauseWave(slow));
        }
        long fast = cluster.startWave(waveOf(other).withCap(500_000));
        cluster.runUntil(() -> other.record().isMoving());
        cluster.runFor(ofSeconds(1));
        var _ = cluster.registry().administer(new AdminRequest.CancelWave(fast));
        cluster.runFor(ofMinutes(2));
        assertThat(capped.record().isMoving())
                .as("the other wave still has its cap")
                .isTrue();
        return !other.record().isMoving();
    }

    @Test
    void aMoveKeepsItsCapWhenAPausedWaveTakesItsStreamOver() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        Traffic.fill(stream, 1_024);
        long first = cluster.startWave(waveOf(stream).withCap(1_000));
        cluster.runFor(ofSeconds(10));
        var _ = cluster.registry()
                .administer(new AdminRequest.PauseWave(
                        cluster.startWave(waveOf(stream).withCap(1_000))));

        cluster.runFor(ofMinutes(1));
        assertThat(stream.record().isMoving()).isTrue();

        var _ = cluster.registry().administer(new AdminRequest.SetWaveCap(first, 0));
        cluster.runFor(ofSeconds(20));
        assertThat(stream.quorum()).hasSize(3);
    }

    /** The registry lists a wave only to the first node of a quorum, and any member may lead. */
    @Test
    void aCapBindsALeaderThatHasNoShareInTheWave() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b");
        Traffic.fill(stream, 4_096);
        cluster.node("a").disk().slowTo(ofMillis(400));
        for (int i = 0; i < 50; i++) {
            stream.appendAndAwaitAck("more");
        }
        assertThat(stream.inspectOn("b").leading()).isTrue();

        long wave = cluster.startWave(waveOf(stream).withCap(1_000));
        cluster.runFor(ofSeconds(20));
        assertThat(copiedBy(cluster.node("b"))).isLessThan(300 << 10);
        assertThat(stream.isMoving()).isTrue();

        var _ = cluster.registry().administer(new AdminRequest.SetWaveCap(wave, 0));
        cluster.runFor(ofSeconds(30));
        assertThat(stream.quorum()).hasSize(3);
    }

    /** The registry gives nobody the streams that lack a majority, as far as it knows. */
    @Test
    void aCapBindsALeaderWhileTheWaveIsNotListedToIt() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b");
        Traffic.fill(stream, 4_096);
        cluster.startWave(waveOf(stream).withCap(1_000));
        cluster.runUntil(stream::isMoving);

        cluster.cut(cluster.node("b").endpoint(), cluster.registry().endpoint());
        cluster.runFor(ofSeconds(20));

        assertThat(copiedBy(cluster.node("a"))).isLessThan(300 << 10);
    }

    /** A member that is only restarting needs no repair. The registry says when one does. */
    @Test
    void aCapHoldsWhileAMemberIsSilentUntilItsGracePeriodEnds() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e", "f");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        Traffic.fill(stream, 4_096);
        cluster.runFor(ofSeconds(3));
        var _ = cluster.registry().administer(new AdminRequest.SetGracePeriod(60_000));
        cluster.startWave(waveOf(stream).withOnto(List.of("a", "b", "d")).withCap(1_000));
        cluster.runUntil(stream::isMoving);

        cluster.node("c").crash();
        cluster.runFor(ofSeconds(30));
        assertThat(copiedBy(cluster.node("a"))).isLessThan(300 << 10);

        cluster.runFor(ofSeconds(50));
        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "b", "d");
    }

    @Test
    void shortStreamsKeepToTheCapToo() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        for (int i = 0; i < 100; i++) {
            cluster.createStreamOn("a").appendAndAwaitAck("x".repeat(15_000));
        }

        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withCap(100_000));
        cluster.runFor(ofSeconds(10));

        assertThat(copiedBy(cluster.node("a"))).isBetween(500_000L, 1_100_000L);
    }

    private static Long copiedBy(SimNode node) {
        return requireNonNull(node.stats().get("copied_bytes_total"));
    }

    private static WaveSpec waveOf(SimStream stream) {
        return WaveSpec.of(Selection.ofPrefix(stream.name().toString()), 3);
    }
}
