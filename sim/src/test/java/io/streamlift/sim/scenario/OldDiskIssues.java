package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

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
}
