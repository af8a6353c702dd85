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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A target that the registry takes for healthy, but that a move cannot use, is replaced and never blocks the wave. */
class BadTargetsTest {
    private static final long SEED = 5;

    private SimulatedCluster cluster;
    private SimStream stream;

    /** The node that placement picks first. */
    private SimNode usual;

    BadTargetsTest() {
        begin(SEED);
    }

    private void begin(long seed) {
        cluster = SimulatedCluster.of(seed, "a", "b", "c", "d");
        stream = cluster.createStreamOn("a");
        usual = cluster.machineOf(
                cluster.registry().view().slotOf(stream.name()).get(1));
    }

    @Test
    void oneThatOnlyTheOwnerCannotReach() {
        stream.appendAndAwaitAck("first");
        cluster.cut(cluster.node("a").endpoint(), usual.endpoint());

        awaitWaveThatAvoidsTheUsualNode(3);
        cluster.healAndVerify();
    }

    @Test
    void oneThatAnswersButCannotKeepUpWithAHotStream() {
        usual.disk().slowTo(ofMillis(300));
        Traffic.fill(stream, 3_000);
        String large = "x".repeat(100_000);
        cluster.world().every(ofMillis(25), () -> {
            if (stream.record().factor() == 1) {
                var _ = stream.append(large);
            }
        });
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 2));

        cluster.runUntil(() -> stream.record().epoch() > 2);
        assertThat(stream.inspectOn("a").setback()).contains(usual.name() + " could not keep up");
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        assertThat(stream.quorum()).hasSize(2).doesNotContain(usual.name());
    }

    /** The registry calls a move off only when it next lists it, which here it cannot. */
    @Test
    void oneThatRunsOutOfRoomStopsTakingTheCopyByItself() {
        String large = "x".repeat(500_000);
        IntStream.range(0, 160).forEach(_ -> stream.appendAndAwaitAck(large));
        long capacity = usual.disk().usedBytes() + (60 << 20);
        usual.disk().setCapacity(capacity);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 2).withCap(4 << 20));
        cluster.runUntil(() -> usual.disk().usedBytes() > capacity / 10);
        cluster.registry().stop();

        cluster.runFor(ofSeconds(50));
        assertThat(usual.disk().usedBytes()).isLessThan(capacity);

        cluster.registry().start();
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        assertThat(stream.quorum()).hasSize(2).doesNotContain(usual.name());
    }

    @Test
    void butNotOnceAppendsDependOnIt() {
        String large = "x".repeat(500_000);
        IntStream.range(0, 60).forEach(_ -> stream.appendAndAwaitAck(large));
        stream.moveTo("a", usual.name());
        cluster.runUntil(() -> cluster.counters().getOrDefault("moves_joint_total", 0L) > 0);
        cluster.registry().stop();
        cluster.runFor(ofSeconds(3));
        assertThat(stream.isMoving()).isTrue();

        usual.disk().setCapacity(usual.disk().usedBytes() * 110 / 100);
        cluster.runFor(ofSeconds(2));

        stream.appendAndAwaitAck("served under both quorums");
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 30);
    }

    /** Its flushes take 95 to 380 ms, so under many seeds the first ones are quick enough. */
    @ParameterizedTest
    @MethodSource("seeds")
    void oneThatIsTooSlowForAJointBallot(long seed) {
        begin(seed);
        usual.disk().slowTo(ofMillis(380));
        var traffic = new Traffic(cluster, stream, ofMillis(20));

        awaitWaveThatAvoidsTheUsualNode(2);
        traffic.finishWithNothingLost();
        cluster.healAndVerify();
    }

    @Test
    void oneThatIsAlwaysTooSlowForAJointBallot() {
        usual.disk().slowTo(ofMillis(370), ofMillis(380));
        var traffic = new Traffic(cluster, stream, ofMillis(20));

        awaitWaveThatAvoidsTheUsualNode(2);
        traffic.finishWithNothingLost();
        cluster.healAndVerify();
    }

    /** Stalls of the joint ballot turn it down too, and probation ends with the third setback of any kind. */
    @Test
    void aSlowOneThatTheOperatorNamedIsUsedInTheEnd() {
        usual.disk().slowTo(ofMillis(120), ofMillis(130));
        var traffic = new Traffic(cluster, stream, ofMillis(20));

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 2).withOnto(List.of("a", usual.name())));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());

        assertThat(stream.isSettledOn("a", usual.name())).isTrue();
        assertThat(cluster.counters().get("moves_aborted_total")).isBetween(1L, 3L);
        traffic.finishWithNothingLost();
    }

    @Test
    void aMoveThatKeepsFailingIsTriedLessAndLessOftenAndSaysWhy() {
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(1));
        // After its crash the owner needs c's word, and cannot get it.
        cluster.cut(cluster.node("a").endpoint(), cluster.node("c").endpoint());
        cluster.node("a").crash();
        cluster.node("a").start();
        cluster.runUntil(cluster.node("a")::isServing);
        int before = stream.record().epoch();
        stream.moveTo("a", "b", "d");

        cluster.runFor(ofSeconds(30));
        assertThat((stream.record().epoch() - before) / 2).as("plans in 30 s").isBetween(3, 10);
        assertThat(stream.inspectOn("a").setback()).contains("moves were given up", "vouched");

        cluster.healAndVerify();
        assertThat(stream.isSettledOn("a", "b", "d")).isTrue();
    }

    private void awaitWaveThatAvoidsTheUsualNode(int factor) {
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, factor));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        assertThat(stream.quorum()).hasSize(factor).doesNotContain(usual.name());
    }
}
