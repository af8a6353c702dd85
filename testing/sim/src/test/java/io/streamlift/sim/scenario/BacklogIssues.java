package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The simulator has no slow processors. The least window and a slow disk bound the node to a few hundred old calls a second. */
@ExtendWith(ExpectedToFail.class)
class BacklogIssues {
    @Test
    void aCallThatIsMadeJustBeforeItsNodeReturnsDoesNotWaitForTheWholeBacklog() {
        var cluster = SimulatedCluster.of(1, "a", "b", "c");
        cluster.client().keepToTheLeastWindow();
        SimNode a = cluster.node("a");
        SimStream busy = cluster.createStreamOn("a");
        SimStream quiet = cluster.createStreamOn("a");
        a.kill();
        for (int call = 0; call < 4_000; call++) {
            var _ = busy.append("old");
            cluster.runFor(ofMillis(1));
        }
        var last = quiet.append("last");
        cluster.runFor(ofMillis(500));

        a.start();
        cluster.runUntil(a::isServing);
        a.disk().slowTo(ofMillis(20));
        long began = cluster.world().nowNanos();
        assumeTrue(cluster.await(last) == SimClient.Outcome.STORED);

        assertThat(cluster.world().nowNanos() - began)
                .as("nanoseconds from the node's return")
                .isLessThan(ofSeconds(3).toNanos());
    }
}
