package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node a asks its peers for a damaged chunk, and b's answer is held up. The stream leaves a and b, is lost, and is started
 * again on a, empty, where new events are acknowledged. Then the answer arrives. In the controls a has no damage, and asks nothing.
 */
class LateMendTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void anAnswerThatWasHeldUpDoesNotReplaceNewEventsWithOld(long seed, boolean damaged) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SimNode a = cluster.node("a");
        SimNode b = cluster.node("b");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("old" + "x".repeat(2_000));
        cluster.runFor(ofSeconds(40));
        if (damaged) {
            a.rotHistory();
        }
        b.endpoint().to(a.endpoint()).cut(Wire.Cut.HOLDS);
        assertThat(stream.readAll()).hasSize(1);

        stream.moveAndAwaitSettled("c");
        cluster.runFor(ofSeconds(1));
        cluster.node("c").wipeDisk();
        cluster.node("c").retire();
        cluster.runFor(ofSeconds(1));
        stream.salvageOnto("a");
        String fresh = "new" + "x".repeat(200_000);
        stream.appendAndAwaitAck(fresh);
        cluster.runFor(ofSeconds(30));
        assertThat(stream.readAll().equals(List.of(fresh))).isTrue();
        cluster.network().heal();
        cluster.runFor(ofSeconds(30));

        assertThat(stream.readAll().equals(List.of(fresh)))
                .as("the new event is read")
                .isTrue();
    }
}
