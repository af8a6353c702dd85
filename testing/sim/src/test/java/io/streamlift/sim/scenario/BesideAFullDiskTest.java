package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member whose disk is full costs its streams no more than a dead one would. */
class BesideAFullDiskTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d", "e");

    @Test
    void aFullFollowerIsSentNothingUntilItHasRoomAndThenCatchesUpUnasked() {
        List<SimStream> streams = Stream.generate(this::replicated).limit(20).toList();
        // Or repair would replace it.
        List.of("d", "e").forEach(spare -> cluster.node(spare).stop());
        fill("c");
        streams.forEach(stream -> stream.appendAndAwaitAck("second"));
        cluster.runFor(ofSeconds(20));
        streams.forEach(stream -> stream.appendAndAwaitAck("third"));
        long mismatches = count("follower_mismatches_total");
        cluster.runFor(ofSeconds(20));

        assertThat(count("pieces_shed_total")).isZero();
        assertThat(count("follower_mismatches_total")).isEqualTo(mismatches);

        cluster.node("c").disk().setCapacity(Long.MAX_VALUE);
        cluster.runFor(ofSeconds(5));
        assertThat(streams).allMatch(stream -> stream.inspectOn("c").end() == 3);
    }

    @Test
    void aDrainThatWouldKeepAFullMemberReplacesItToo() {
        SimStream stream = replicated();
        fill("c");
        stream.appendAndAwaitAck("second");

        drain("b", 0);
        cluster.runFor(ofSeconds(30));

        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "d", "e");
    }

    @Test
    void aMoveEndsThoughAMemberFillsInTheMidstOfIt() {
        SimStream stream = replicated();
        Traffic.fill(stream, 4_096);
        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 4).withCap(500_000));
        cluster.runUntil(stream::isMoving);
        fill("c");
        stream.appendAndAwaitAck("more");
        cluster.runFor(ofSeconds(45));

        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "b", "d", "e");
    }

    @Test
    void aFullLeaderThatIsBeingDrainedPassesItsStreamOn() {
        SimStream stream = replicated();
        Traffic.fill(stream, 4_096);
        fill("a");
        drain("a", 200_000);
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.await(stream.append("more"))).isEqualTo(SimClient.Outcome.STORED);
        assertThat(stream.isMoving()).isTrue();
        cluster.runFor(ofSeconds(40));
        assertThat(stream.quorum()).doesNotContain("a");
    }

    @Test
    void aWaveDoesNotShrinkAStreamOntoAFullMemberAndSaysWhy() {
        SimStream stream = replicated();
        fill("a");
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 2).withOnto(List.of("a", "b")));
        cluster.runFor(ofSeconds(10));

        assertThat(stream.isSettledOn("a", "b", "c")).isTrue();
        assertThat(cluster.wave(wave).obstacle()).contains("full: a");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aStreamThatShrinksKeepsMembersWithRoom(int factor) {
        SimStream stream = replicated();
        fill("a");
        cluster.startWave(WaveSpec.of(Selection.EVERYTHING, factor));
        cluster.runFor(ofSeconds(10));

        assertThat(stream.quorum()).hasSize(factor).doesNotContain("a");
    }

    private SimStream replicated() {
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("first");
        return stream;
    }

    private void fill(String node) {
        cluster.runFor(ofSeconds(1));
        cluster.node(node).disk().setCapacity(0);
        cluster.runFor(ofSeconds(2));
    }

    private void drain(String node, long capBytesPerSecond) {
        var _ = cluster.registry().administer(new AdminRequest.Drain(new UUID(1, 1), node, capBytesPerSecond));
    }

    private long count(String counter) {
        return cluster.counters().getOrDefault(counter, 0L);
    }
}
