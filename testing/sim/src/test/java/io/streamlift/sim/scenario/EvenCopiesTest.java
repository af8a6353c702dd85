package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No part of a copy escapes the pacer, and a hot stream's copy still ends, before the others if it is a repair. */
class EvenCopiesTest {
    private static final int MIB = 1 << 20;

    private final SimulatedCluster cluster = SimulatedCluster.of(33, "a", "b", "c", "d");

    @Test
    void whatAHotStreamGainsDuringItsCopyIsSentAsItComes() {
        SimStream hot = hot(cluster.createStreamOn("a"), 10);
        Map<Long, Integer> sentBySecond = new HashMap<>();
        cluster.onSentTo((_, message) -> {
            if (message.body() instanceof StreamMessage.Replicate piece) {
                sentBySecond.merge(
                        cluster.world().nowNanos() / 1_000_000_000,
                        piece.slice().sizeBytes(),
                        Integer::sum);
            }
        });

        // The stream grows twice as fast as the cap.
        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 2).withCap(MIB));
        cluster.runUntil(() -> hot.record().factor() == 2);

        assertThat(Collections.max(sentBySecond.values())).isLessThan(5 * MIB);
        assertThat(count("moves_aborted_total")).isZero();
    }

    @Test
    void aHotStreamIsRepairedAheadOfThousandsOfOthers() {
        List<SimStream> others = streamsOnA("idle/", 3_000);
        SimStream hot = hot(cluster.createStreamOn("a"), 30);
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3).withOnto(List.of("a", "b", "c")));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        // With every disk strained, repairs get little more than their floor. A slower one could not read that fast.
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(3), ofMillis(4)));

        int lost = retire("c");
        cluster.runUntil(() -> !hot.record().quorum().contains(lost));

        assertThat(others.stream()
                        .filter(stream -> !stream.record().quorum().contains(lost))
                        .count())
                .isLessThan(1_000);
        cluster.runUntil(() ->
                others.stream().noneMatch(stream -> stream.record().quorum().contains(lost)));
    }

    /** Each read of its history takes milliseconds, during which the copy asks for nothing. */
    @Test
    void aHotStreamKeepsItsShareOfTheBudgetForRepairsBesideShortOnesAndAWave() {
        List<SimStream> others = streamsOnA("repaired/", 3_000);
        streamsOnA("upgraded/", 2_000);
        SimStream hot = hot(streamsOnA("repaired/hot/", 1).getFirst(), 60);
        WaveSpec first = WaveSpec.of(Selection.ofPrefix("repaired/"), 3).withOnto(List.of("a", "b", "c"));
        long wave = cluster.startWave(first);
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        cluster.runFor(ofSeconds(5));
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(2), ofMillis(3)));
        cluster.startWave(WaveSpec.of(Selection.ofPrefix("upgraded/"), 3).withOnto(List.of("a", "b", "d")));

        int lost = retire("c");
        cluster.runFor(ofSeconds(5));
        assertThat(hot.record().quorum().contains(lost)).isFalse();

        cluster.runFor(ofSeconds(4));
        assertThat(others).noneMatch(stream -> stream.record().quorum().contains(lost));
    }

    /** Returns its id. Its machine soon joins again under the same name, and may then be given streams. */
    private int retire(String node) {
        int id = cluster.node(node).id();
        cluster.node(node).retire();
        return id;
    }

    private List<SimStream> streamsOnA(String prefix, int count) {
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

    /** Gives it a past of that many megabytes, and then 2 MB a second. */
    private SimStream hot(SimStream stream, int megabytes) {
        String large = "x".repeat(500_000);
        IntStream.range(0, 2 * megabytes).forEach(_ -> stream.appendAndAwaitAck(large));
        cluster.runFor(ofSeconds(1));
        String event = "y".repeat(50_000);
        cluster.world().every(ofMillis(25), () -> {
            var _ = stream.append(event);
        });
        return stream;
    }

    private long count(String counter) {
        return cluster.counters().getOrDefault(counter, 0L);
    }
}
