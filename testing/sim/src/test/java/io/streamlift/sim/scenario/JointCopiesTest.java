package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stream is growing from a to a, b and c, and the registry stops in mid-promotion. An append is acknowledged under the
 * joint ballot, and is on all three disks. Then a comes back on a disk that lacks it. The stream may wait, or answer "lost", but
 * the event must not vanish from b and c. In the controls a only loses power.
 */
class JointCopiesTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void anEventOnThreeDisksSurvivesTheRollbackOfOne(long seed, boolean rolledBack) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("before");
        cluster.runFor(ofSeconds(3));
        new Move(cluster, stream, "a", "b", "c").runTo(Move.Step.JOINT);
        cluster.registry().stop();
        cluster.runFor(ofSeconds(2));
        Backup old = cluster.node("a").backUp();
        stream.appendAndAwaitAck("on three disks");
        cluster.runFor(ofSeconds(2));
        assertThat(List.of("a", "b", "c"))
                .allSatisfy(node -> assertThat(stream.inspectOn(node).end()).isEqualTo(2));

        if (rolledBack) {
            cluster.node("a").restore(old);
        } else {
            cluster.node("a").crash();
        }
        cluster.registry().start();
        cluster.node("a").start();
        cluster.runFor(ofSeconds(30));

        stream.tryReadAll()
                .ifPresent(events -> assertThat(events).as("a read").containsExactly("before", "on three disks"));
        assertThat(List.of("b", "c"))
                .anySatisfy(node -> assertThat(stream.inspectOn(node).end()).isEqualTo(2));
    }
}
