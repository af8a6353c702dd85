package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream that is being written is moved, though its targets answer slowly and there are no others. */
class SlowMoveTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c", "d");
    private final SimStream stream = cluster.createStreamOn("a");

    @ParameterizedTest
    @CsvSource({"abc, 560", "c, 560", "c, 1000"})
    void itGrowsFromOneNodeOverLongLinks(String farNodes, int roundTripMillis) {
        lengthenLinksOf(farNodes, roundTripMillis);

        assertThat(moveUnderLoadTo("a", "b", "c").slowest()).isLessThan(ofSeconds(2));
    }

    @ParameterizedTest
    @CsvSource({"abcd, 560", "abcd, 1000", "a, 560", "b, 560", "d, 560"})
    void itChangesAMemberOverLongLinks(String farNodes, int roundTripMillis) {
        stream.moveAndAwaitSettled("a", "b", "c");
        lengthenLinksOf(farNodes, roundTripMillis);

        moveUnderLoadTo("a", "b", "d");
    }

    @Test
    void aWaveGrowsItWithinAMinuteOfEveryLinkGrowingLong() {
        var three = SimulatedCluster.of(1, "a", "b", "c");
        SimStream written = three.createStreamOn("a");
        for (SimNode from : three.nodes()) {
            three.nodes().forEach(to -> from.endpoint().to(to.endpoint()).lagBy(ofMillis(280)));
        }
        three.startWave(WaveSpec.of(Selection.ofPrefix(""), 3));

        var traffic = new Traffic(three, written, ofMillis(100));
        three.runFor(ofSeconds(60));

        assertThat(written.quorum()).hasSize(3);
        traffic.finishWithNothingLost();
    }

    @Test
    void itGrowsOntoSlowDisks() {
        cluster.node("b").disk().slowTo(ofMillis(299), ofMillis(300));
        cluster.node("c").disk().slowTo(ofMillis(299), ofMillis(300));

        assertThat(moveUnderLoadTo("a", "b", "c").slowest()).isLessThan(ofSeconds(2));
    }

    private Traffic moveUnderLoadTo(String... nodes) {
        var traffic = new Traffic(cluster, stream, ofMillis(20));
        stream.moveAndAwaitSettled(nodes);
        traffic.finishWithNothingLost();
        return traffic;
    }

    private void lengthenLinksOf(String farNodes, int roundTripMillis) {
        for (SimNode from : cluster.nodes()) {
            cluster.nodes().stream()
                    .filter(to -> farNodes.contains(from.name()) || farNodes.contains(to.name()))
                    .forEach(to -> from.endpoint().to(to.endpoint()).lagBy(ofMillis(roundTripMillis / 2)));
        }
        cluster.runFor(ofSeconds(5));
    }
}
