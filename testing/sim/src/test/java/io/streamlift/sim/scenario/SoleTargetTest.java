package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stream is moving to d alone, and d's disk damages a part of what it is sent, while the copy is still under way. No
 * member of the stream's quorum fails. In the controls d's disk is sound.
 */
class SoleTargetTest {
    private static final int EVENTS = 100;

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void threeSoundCopiesAreNotDroppedForADamagedOne(long seed, boolean damaged) {
        moveToD(seed, damaged, "a", "b", "c");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aSoundOwnersCopyIsNotDroppedForADamagedOne(long seed, boolean damaged) {
        moveToD(seed, damaged, "a");
    }

    private static void moveToD(long seed, boolean damaged, String... quorum) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c", "d");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled(quorum);
        for (int i = 0; i < EVENTS; i++) {
            stream.appendAndAwaitAck("x".repeat(40_000));
        }
        cluster.runFor(ofSeconds(30));

        Move move = new Move(cluster, stream, "d");
        cluster.runUntil(() -> cluster.node("d").stats().getOrDefault("imported_bytes_total", 0L) > 500_000);
        cluster.runUntil(() -> stream.inspectOn("d").end() > 0);
        assertThat(move.steps()).doesNotContain(Move.Step.JOINT);
        for (int flips = 0; damaged && flips < 5; flips++) {
            cluster.node("d").rotHistory();
        }
        cluster.runFor(ofSeconds(50));

        assertThat(stream.tryReadAll().map(events -> events.size())).hasValue(EVENTS);
    }
}
