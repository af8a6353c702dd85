package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A wave wants a stream that is being written on nodes of which one has a very slow disk. */
class SlowTargetTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");
    private final Traffic traffic = new Traffic(cluster, stream, ofMillis(50));

    @ParameterizedTest
    @ValueSource(ints = {800, 1_100, 1_250})
    void itMovesIfAnAppendCanWaitForOneFlush(int flushMillis) {
        slowFlushesOf("c", flushMillis);

        runWaveOnto("a", "b", "c");

        assertThat(stream.quorum()).hasSize(3);
        requireAppendsTookUnder(1_500);
    }

    @ParameterizedTest
    @CsvSource({"800, 800", "700, 900", "850, 1100"})
    void itMovesBesideTwoSlowNewMembers(int oneFlushMillis, int otherFlushMillis) {
        var five = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
        SimStream grown = five.createStreamOn("a");
        grown.moveAndAwaitSettled("a", "b", "c");
        var appends = new Traffic(five, grown, ofMillis(50));
        slowFlushesOf(five.node("d"), oneFlushMillis);
        slowFlushesOf(five.node("e"), otherFlushMillis);

        five.startWave(WaveSpec.of(Selection.ofPrefix(""), 5));
        five.runFor(ofSeconds(60));

        assertThat(grown.quorum()).hasSize(5);
        appends.finishWithNothingLost();
        assertThat(appends.slowest()).isLessThan(ofMillis(1_500));
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1_500, 2_000})
    void itMovesWithNoAppendHeldForANewMemberThatNeverReachesTheCommitPoint(int flushMillis) {
        slowFlushesOf("c", flushMillis);

        long wave = runWaveOnto("a", "b", "c");

        assertThat(stream.quorum()).hasSize(3);
        requireAppendsTookUnder(100);
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
    }

    @Test
    void norForAMemberThatStays() {
        stream.moveAndAwaitSettled("a", "b", "c");
        slowFlushesOf("c", 1_500);

        runWaveOnto("a", "c", "d");

        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "c", "d");
        requireAppendsTookUnder(500);
    }

    /** The first attempts are made before the target has flushed twice, and so before its answer time is known. */
    @Test
    void norForOneThatEveryCommitWouldNeed() {
        slowFlushesOf("c", 1_500);

        runWaveOnto("a", "c");
        cluster.runFor(ofMillis(1));
        var later = new Traffic(cluster, stream, ofMillis(50));
        requireAppendsTookUnder(2_000);
        cluster.runFor(ofSeconds(60));

        later.finishWithNothingLost();
        assertThat(later.slowest()).isLessThan(ofMillis(500));
    }

    /** The target's answer comes within a tick of the limit, before or after it. */
    @Test
    void norWhateverThePhaseOfItsFlushes() {
        for (int seed = 2; seed <= 40; seed++) {
            var other = SimulatedCluster.of(seed, "a", "b", "c", "d");
            var writer = new Traffic(other, other.createStreamOn("a"), ofMillis(50));
            slowFlushesOf(other.node("c"), 1_500);
            other.startWave(WaveSpec.of(Selection.ofPrefix(""), 2).withOnto(List.of("a", "c")));
            other.runFor(ofSeconds(60));

            writer.finishWithNothingLost();
            assertThat(writer.slowest()).as("seed %d", seed).isLessThan(ofSeconds(2));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1_100, 1_300, 1_400, 1_500})
    void noAppendWaitsTwoSecondsThoughTheOtherDisksAreBusy(int flushMillis) {
        slowFlushesOf("a", 40);
        slowFlushesOf("b", 40);
        slowFlushesOf("c", flushMillis);

        runWaveOnto("a", "b", "c");

        requireAppendsTookUnder(2_000);
    }

    @Test
    void aMoveThatHeldAppendsUpForSecondsIsNotTriedAgainAtOnce() {
        slowFlushesOf("a", 600);
        slowFlushesOf("b", 1_500);
        slowFlushesOf("c", 1_500);
        cluster.runFor(ofSeconds(10));
        stream.moveTo("a", "b", "c");
        cluster.runUntil(stream::isMoving);
        cluster.runUntil(() -> !stream.isMoving());
        int epoch = stream.record().epoch();
        assertThat(stream.quorum()).as("it was aborted").hasSize(1);

        cluster.runFor(ofSeconds(3));

        assertThat(stream.record().epoch()).isEqualTo(epoch);
        cluster.runUntil(() -> stream.quorum().size() == 3);
    }

    @Test
    void theWaveNamesTheSlowNode() {
        slowFlushesOf("c", 1_500);

        long wave = runWaveOnto("a", "c");

        for (int i = 0; i < 30; i++) {
            assertThat(cluster.wave(wave).obstacle())
                    .isEqualTo("1 streams may wait while they are written, since they need a node that is slow: c");
            cluster.runFor(ofSeconds(1));
        }
    }

    private void slowFlushesOf(String node, int millis) {
        slowFlushesOf(cluster.node(node), millis);
    }

    /** A simulated flush takes two steps. */
    private static void slowFlushesOf(SimNode node, int millis) {
        node.disk().slowTo(ofMillis(millis / 2 - 1), ofMillis(millis / 2));
    }

    private long runWaveOnto(String... nodes) {
        long wave = cluster.startWave(
                WaveSpec.of(Selection.ofPrefix(""), nodes.length).withOnto(List.of(nodes)));
        cluster.runFor(ofSeconds(60));
        return wave;
    }

    private void requireAppendsTookUnder(int millis) {
        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofMillis(millis));
    }
}
