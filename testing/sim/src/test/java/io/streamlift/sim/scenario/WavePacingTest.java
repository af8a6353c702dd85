package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a wave moves first, whom a strained node holds up, and what a deadline overrides. */
class WavePacingTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(21, "a", "b", "c");

    @Test
    void aLongStreamThatIsBeingWrittenGoesFirstWhateverItsName() {
        List<SimStream> others = streamsOnA("first/", 2_000);
        SimStream giant = giant("last/", 20);

        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withCap(2 << 20));
        cluster.runUntil(giant::isMoving);

        assertThat(others.stream().filter(stream -> stream.record().epoch() > 1).count())
                .isLessThan(100);
    }

    @Test
    void longStreamsAreCopiedToANodeOneAfterAnother() {
        for (int i = 0; i < 8; i++) {
            giant("long/" + i + "/", 4);
        }
        cluster.runFor(ofSeconds(30));
        List<StreamName> pieces = new ArrayList<>();
        cluster.onSentTo((_, message) -> {
            if (message.body() instanceof StreamMessage.History history
                    && !history.piece().slice().runs().isEmpty()) {
                pieces.add(message.stream());
            }
        });

        long wave = cluster.startWave(onto("long/", "b").withCap(4 << 20));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());

        assertThat(cluster.wave(wave).upgraded()).isEqualTo(8);
        assertThat(Set.copyOf(pieces.subList(0, pieces.size() / 4))).hasSizeBetween(2, 4);
    }

    @Test
    void aLongCopyIsNotThrownAwayForAStallOfHalfASecond() {
        SimStream giant = giant("giant/", 20);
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
        cluster.runUntil(() -> cluster.node("b").stats().getOrDefault("fitness", 0L) == Fitness.SLOW.ordinal());

        long held = cluster.startWave(onto("to-b/", "b"));
        long free = cluster.startWave(onto("to-c/", "c"));
        cluster.runFor(ofSeconds(6));

        assertThat(cluster.wave(free).hasEnded()).isTrue();
        assertThat(cluster.wave(held).upgraded()).isLessThan(500);
    }

    @Test
    void aSlowRegistryIsNotGivenALongQueueOfMoves() {
        streamsOnA("idle/", 2_000);
        cluster.registry().slowBy(ofMillis(300));

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withFinishIn(1_000));

        cluster.runUntil(() -> {
            assertThat(count("moves_planned_total") - count("moves_promoted_total"))
                    .isLessThan(512);
            return cluster.wave(wave).hasEnded();
        });
        assertThat(cluster.wave(wave).upgraded()).isEqualTo(2_000);
    }

    /** Left alone, the pace would fall to its floor until the slower disk had been learnt. */
    @Test
    void aDeadlineIsKeptOnAStrainedNode() {
        streamsOnA("idle/", 4_000);
        strainA();

        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withFinishIn(4_000));
        cluster.runFor(ofSeconds(4));

        assertThat(cluster.wave(wave).upgraded()).isGreaterThan(3_900);
    }

    @Test
    void aLongStreamWrittenInLargeBatchesIsMoved() {
        SimStream stream = giant("giant/", 20);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        String half = "y".repeat(300_000);
        for (int i = 0; i < 80 && !cluster.wave(wave).hasEnded(); i++) {
            stream.appendAndAwaitAck(half, half);
            cluster.runFor(ofMillis(500));
        }
        assertThat(cluster.wave(wave).hasEnded())
                .as("joint %s aborted %s", count("moves_joint_total"), count("moves_aborted_total"))
                .isTrue();
    }

    @Test
    void aDeadlineIsKeptBesideAWaveWithNone() {
        streamsOnA("idle/", 4_000);
        streamsOnA("due/", 20);
        strainA();
        cluster.startWave(prefix("idle/"));
        cluster.runFor(ofSeconds(1));
        long wave = cluster.startWave(prefix("due/").withFinishIn(3_000));
        cluster.runFor(ofSeconds(3));
        assertThat(cluster.wave(wave).upgraded()).isEqualTo(20);
    }

    @Test
    void withoutItsDeadlineTheStrainedWaveIsLate() {
        streamsOnA("idle/", 4_000);
        strainA();
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runFor(ofSeconds(4));
        assertThat(cluster.wave(wave).upgraded()).isLessThan(3_900);
    }

    @Test
    void aDeadlineIsKeptForMiddlingStreams() {
        String large = "x".repeat(500_000);
        streamsOnA("mid/", 10).forEach(each -> IntStream.range(0, 16).forEach(_ -> each.appendAndAwaitAck(large)));
        strainA();
        long wave = cluster.startWave(prefix("mid/").withFinishIn(6_000));
        cluster.runFor(ofSeconds(6));
        assertThat(cluster.wave(wave).upgraded()).isEqualTo(10);
    }

    @Test
    void aStalledTargetHoldsNoAppendOfALongStreamForTwoSeconds() {
        SimStream giant = giant("giant/", 20);
        var traffic = new Traffic(cluster, giant, ofMillis(20));
        giant.moveTo("a", "b");
        cluster.runUntil(() -> count("moves_joint_total") > 0);
        cluster.node("b").disk().stall();
        cluster.runFor(ofSeconds(4));
        cluster.node("b").disk().recover();
        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
    }

    @Test
    void aSmallWavesDeadlineDoesNotUnpaceAnotherWavesGiant() {
        long alone = new WavePacingTest().giantBytesCopied(false);
        assertThat(giantBytesCopied(true)).isLessThan(2 * alone);
    }

    private long giantBytesCopied(boolean beside) {
        var _ = giant("giant/", 80);
        streamsOnA("due/", 20);
        strainA();
        cluster.startWave(prefix("giant/"));
        cluster.runFor(ofSeconds(1));
        long before = count("copied_bytes_total");
        cluster.startWave(prefix("due/").withFinishIn(beside ? 2_000 : 0));
        cluster.runFor(ofSeconds(2));
        return count("copied_bytes_total") - before;
    }

    @Test
    void aCapBeatsADeadline() {
        var _ = giant("giant/", 20);
        cluster.startWave(prefix("giant/").withFinishIn(2_000).withCap(1 << 20));
        cluster.runFor(ofSeconds(10));
        assertThat(count("copied_bytes_total")).isBetween(1L, 11L << 20);
    }

    /** At the least even pace these streams take 18 s, and at the floor twice as long. */
    @Test
    void hostsThatStopEveryNodeNowAndThenDoNotSlowAWave() {
        streamsOnA("idle/", 6_000);
        List<Traffic> traffic = Stream.of("a", "b", "c")
                .map(node -> new Traffic(cluster, cluster.createStreamOn(node), ofMillis(10)))
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        IntStream.range(0, 5).forEach(_ -> runOnNoisyHosts(random, 20));

        long wave = cluster.startWave(prefix("idle/"));
        IntStream.range(0, 11).forEach(spell -> runOnNoisyHosts(random, 30 + 4 * spell));

        assertThat(cluster.wave(wave).upgraded()).isEqualTo(6_000);
        traffic.forEach(Traffic::finishWithNothingLost);
    }

    private void runOnNoisyHosts(SplittableRandom random, int stopMillis) {
        Stream.of("a", "b", "c")
                .forEach(node -> cluster.node(node).stutter(ofMillis(stopMillis), random.nextDouble(0.05, 0.25)));
        cluster.runFor(ofSeconds(2));
    }

    @Test
    void aNodeUnderLoadEasesIntoAWaveAndKeepsToItsEvenPace() {
        streamsOnA("idle/", 2_000);
        var traffic = new Traffic(cluster, cluster.createStreamOn("a"), ofMillis(1));
        cluster.runFor(ofSeconds(2));

        long wave = cluster.startWave(prefix("idle/"));

        cluster.runFor(ofSeconds(3));
        assertThat(cluster.wave(wave).upgraded()).isBetween(1L, 200L);
        cluster.runFor(ofSeconds(6));
        assertThat(cluster.wave(wave).upgraded()).isBetween(800L, 1_500L);
        cluster.runFor(ofSeconds(4));
        assertThat(cluster.wave(wave).upgraded()).isEqualTo(2_000);
        traffic.finishWithNothingLost();
    }

    private static WaveSpec prefix(String prefix) {
        return WaveSpec.of(new Selection(prefix, null, null, null), 3);
    }

    private SimStream giant(String prefix, int megabytes) {
        SimStream giant = streamsOnA(prefix, 1).getFirst();
        String large = "x".repeat(500_000);
        IntStream.range(0, 2 * megabytes).forEach(_ -> giant.appendAndAwaitAck(large));
        return giant;
    }

    private void strainA() {
        var _ = new Traffic(cluster, cluster.createStreamOn("a"), ofMillis(10));
        cluster.runFor(ofSeconds(5));
        cluster.node("a").disk().slowTo(ofMillis(15));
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
