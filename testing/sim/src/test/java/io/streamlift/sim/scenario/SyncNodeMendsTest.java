package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stream is growing from a to a, b and c. When b holds all of it, and c is still behind, a bit rots in a's history. Only that
 * one disk is harmed, and b has every event, so they must not end up nowhere. In the controls nothing rots.
 */
class SyncNodeMendsTest {
    private static final int EVENTS = 100;

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aSyncNodesSoundCopyIsNotDroppedForTheOwnersDamagedOne(long seed, boolean damaged) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        for (int i = 0; i < EVENTS; i++) {
            stream.appendAndAwaitAck("x".repeat(40_000));
        }
        cluster.runFor(ofSeconds(30));

        new Move(cluster, stream, "a", "b", "c").runTo(Move.Step.SYNC);
        cluster.node("c").pause();
        cluster.runUntil(() -> stream.inspectOn("b").end() == EVENTS);
        assertThat(stream.isMoving()).isTrue();
        for (int flips = 0; damaged && flips < 5; flips++) {
            cluster.node("a").rotHistory();
        }
        cluster.node("c").resume();
        cluster.runFor(ofSeconds(50));

        if (stream.tryReadAll().map(List::size).orElse(0) != EVENTS) {
            assertThat(stream.inspectOn("b").end())
                    .as("the stream cannot be read; the events on b, which had them all")
                    .isEqualTo(EVENTS);
        }
    }
}
