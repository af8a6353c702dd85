package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.cluster.Wiping;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(ExpectedToFail.class)
class WipeIssues {
    @Test
    void aWipeLeavesNoHashOfADeletedEvent() {
        SimulatedCluster cluster = SimulatedCluster.of(1, "a");
        SimStream stream = cluster.stream("chat");
        Append first = stream.prepare(0, "secret");
        cluster.await(stream.send(first));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));

        Wiping.require(cluster);

        assertThat(Wiping.holds(cluster.node("a"), first.encode().digestOfFirst()))
                .as("the files hold the hash")
                .isFalse();
    }
}
