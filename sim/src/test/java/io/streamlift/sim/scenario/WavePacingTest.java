package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a wave moves first, whom a strained node holds up, and what a deadline overrides. */
class WavePacingTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(21, "a", "b", "c");

    @Test
    void aLongStreamThatIsBeingWrittenGoesFirstWhateverItsName() {
        List<SimStream> others = streamsOnA("first/", 2_000);
        SimStream giant = streamsOnA("last/", 1).getFirst();
        String large = "x".repeat(500_000);
        IntStream.range(0, 40).forEach(_ -> giant.appendAndAwaitAck(large));

        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withCap(2 << 20));
        cluster.runUntil(giant::isMoving);

        assertThat(others.stream().filter(stream -> stream.record().epoch() > 1).count())
                .isLessThan(100);
    }

    @Test
    void aLongCopyIsNotThrownAwayForAStallOfHalfASecond() {
        SimStream giant = streamsOnA("giant/", 1).getFirst();
        String large = "x".repeat(500_000);
        IntStream.range(0, 40).forEach(_ -> giant.appendAndAwaitAck(large));
        var traffic = new Traffic(cluster, giant, ofMillis(20));
        giant.moveTo("a", "b");
        cluster.runUntil(() -> count("moves_joint_total") > 0);

        cluster.node("b").disk().stall();
        cluster.runFor(ofMillis(600));
        cluster.node("b").disk().recover();

        cluster.runUntil(() -> giant.isSettledOn("a", "b"));
        assertThat(count("moves_aborted_total")).isZero();
        traffic.finishWithNothingLost();
    }

    @Test
    void aSlowTargetHoldsUpOnlyTheStreamsThatGoToIt() {
        streamsOnA("to-b/", 1_500);
        streamsOnA("to-c/", 1_500);
        cluster.node("b").disk().slowTo(ofMillis(200));
        var _ = new Traffic(cluster, cluster.createStreamOn("b"), ofMillis(20));
        cluster.runUntil(() -> cluster.node("b").stats().get("fitness") == Fitness.SLOW.ordinal());

        long held = cluster.startWave(onto("to-b/", "b"));
        long free = cluster.startWave(onto("to-c/", "c"));
        cluster.runFor(ofSeconds(6));

        assertThat(cluster.wave(free).hasEnded()).isTrue();
        assertThat(cluster.wave(held).upgraded()).isLessThan(500);
    }

    /** Left alone, the pace would fall to its floor until the slower disk had been learnt. */
    @Test
    void aDeadlineIsKeptOnAStrainedNode() {
        streamsOnA("idle/", 4_000);
        var _ = new Traffic(cluster, cluster.createStreamOn("a"), ofMillis(10));
        cluster.runFor(ofSeconds(5));
        cluster.node("a").disk().slowTo(ofMillis(15));

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withFinishIn(4_000));
        cluster.runFor(ofSeconds(4));

        assertThat(cluster.wave(wave).upgraded()).isGreaterThan(3_900);
    }

    private static WaveSpec onto(String prefix, String node) {
        return WaveSpec.of(new Selection(prefix, null, null, null), 2).withOnto(List.of("a", node));
    }

    private List<SimStream> streamsOnA(String prefix, int count) {
        cluster.runFor(ofSeconds(2));
        int home = cluster.node("a").id();
        List<SimStream> streams = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> StreamName.of(prefix + number))
                .filter(name -> cluster.registry().view().slotOf(name).get(0) == home)
                .limit(count)
                .map(cluster::stream)
                .toList();
        streams.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        return streams;
    }

    private long count(String counter) {
        return cluster.counters().getOrDefault(counter, 0L);
    }
}
