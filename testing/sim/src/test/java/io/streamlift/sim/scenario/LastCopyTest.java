package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stream leaves node c while that is down, so c keeps its copy. The stream is then lost, and the registry knows it. When
 * c returns, it has the only copy there is, and must not delete it.
 */
class LastCopyTest {
    @ParameterizedTest
    @CsvSource({"1", "2", "3", "4"})
    void aNodeThatReturnsDoesNotDeleteTheLastCopyOfALostStream(long seed) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        stream.appendAndAwaitAck("one", "two", "three");
        cluster.runFor(ofSeconds(3));
        assertThat(stream.inspectOn("c").end()).isEqualTo(3);
        cluster.node("c").stop();
        cluster.runFor(ofSeconds(3));
        stream.moveAndAwaitSettled("a");
        cluster.runFor(ofSeconds(3));

        cluster.node("a").wipeDisk();
        cluster.node("a").retire();
        cluster.runFor(ofSeconds(10));
        assertThat(stream.isLost()).isTrue();
        cluster.node("c").start();
        cluster.runUntil(cluster.node("c")::isServing);
        cluster.runFor(ofSeconds(30));

        assertThat(stream.inspectOn("c").end()).as("the events on c").isEqualTo(3);
    }
}
