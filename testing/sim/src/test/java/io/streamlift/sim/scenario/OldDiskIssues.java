package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** An old disk that nobody is left to expose. */
@ExtendWith(ExpectedToFail.class)
class OldDiskIssues {
    @Test
    void aStreamDoesNotComeBackShorterThoughItsWitnessesHaveForgottenToo() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimNode a = cluster.node("a");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        cluster.registry().stop();
        Backup old = a.backUp();
        stream.appendAndAwaitAck("second");

        a.restore(old);
        for (SimNode witness : List.of(cluster.node("b"), cluster.node("c"))) {
            witness.forgetWhatItWitnessed();
            witness.start();
        }
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(30));

        stream.tryReadAll().ifPresent(events -> assertThat(events).contains("second"));
    }

    @Test
    void norThoughItsMachineIsPutBackTogetherWithItsMemoryWhileItsWitnessesAreDown() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimNode a = cluster.node("a");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        cluster.registry().stop();
        Runnable putBack = a.snapshotWithMemory();
        stream.appendAndAwaitAck("second");

        putBack.run();
        cluster.node("b").crash();
        cluster.node("c").crash();
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(30));

        // The simulator's check of each read is what fails.
        assertThatCode(stream::tryReadAll).doesNotThrowAnyException();
    }
}
