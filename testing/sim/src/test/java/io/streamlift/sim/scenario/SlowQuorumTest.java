package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that are all slow make appends slow, and do not stop them. A simulated flush takes two steps of the given length. */
class SlowQuorumTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final List<SimStream> streams = Stream.of("a", "b", "c", "a", "b", "c", "a", "b", "c")
            .map(cluster::createStreamOn)
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {400, 700, 900, 1_400})
    void replicatedStreamsTakeAppends(int stepMillis) {
        replicate();
        slowAllDisksTo(stepMillis);

        requireAppendsAreStored();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 900})
    void theyElectALeaderInPlaceOfADeadOne(int stepMillis) {
        replicate();
        slowAllDisksTo(stepMillis);
        cluster.node("a").kill();

        requireAppendsAreStored();
    }

    /** The first such flushes pass for stalls, and the election after them outlasts a client's deadline. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyTakeAppendsThoughEveryFlushTakesFourSeconds(boolean oneIsDead) {
        replicate();
        slowAllDisksTo(2_000);
        if (oneIsDead) {
            cluster.node("a").kill();
        }
        var _ = appendInTurn(600);

        requireAppendsAreStored();
    }

    @Test
    void aWaveDoesNotStopStreamsAtFactorOne() {
        slowAllDisksTo(700);
        cluster.startWave(WaveSpec.of(Selection.ofPrefix(""), 3));

        requireAppendsAreStored();
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 700, 1_200, 4_000})
    void aStreamStillDoesNotWaitForOneSuchDisk(int stepMillis) {
        SimStream stream = streams.getFirst();
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(5));
        cluster.node("a").disk().slowTo(ofMillis(stepMillis - 1), ofMillis(stepMillis));
        var traffic = new Traffic(cluster, stream, ofMillis(50));

        for (int i = 0; i < 100; i++) {
            var _ = streams.get(3).append("keeps that disk busy");
            cluster.runFor(ofMillis(300));
        }

        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).isLessThan(ofSeconds(2));
    }

    private void replicate() {
        long wave = cluster.startWave(WaveSpec.of(Selection.ofPrefix(""), 3));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        cluster.runFor(ofSeconds(3));
    }

    private void slowAllDisksTo(int stepMillis) {
        cluster.nodes().forEach(node -> node.disk().slowTo(ofMillis(stepMillis - 1), ofMillis(stepMillis)));
    }

    /** The load goes on after the appends that count, so none is stored only because it has ended. */
    private void requireAppendsAreStored() {
        assertThat(appendInTurn(1_500).subList(0, 1_200))
                .allMatch(CompletableFuture::isDone)
                .filteredOn(outcome -> outcome.join() != SimClient.Outcome.STORED)
                .isEmpty();
    }

    private List<CompletableFuture<SimClient.Outcome>> appendInTurn(int count) {
        List<CompletableFuture<SimClient.Outcome>> outcomes = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            outcomes.add(streams.get(i % streams.size()).append("x"));
            cluster.runFor(ofMillis(33));
        }
        return outcomes;
    }
}
