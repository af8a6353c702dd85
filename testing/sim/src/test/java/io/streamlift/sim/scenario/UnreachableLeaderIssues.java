package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import io.streamlift.sim.world.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Where large packets are dropped, a client's connection can hang while the small acknowledgements of the peers get through. */
@ExtendWith(ExpectedToFail.class)
class UnreachableLeaderIssues {
    @Test
    void aClientThatReachesOnlyTheFollowersIsServed() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));

        cluster.client().endpoint().to(cluster.node("a").endpoint()).cut(Wire.Cut.HOLDS);
        var append = stream.append("next");
        cluster.runFor(ofSeconds(3));

        assertThat(append).isCompletedWithValue(SimClient.Outcome.STORED);
    }
}
