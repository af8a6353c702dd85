package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.protocol.client.Request;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** No recent id is stored twice. */
@ExtendWith(ExpectedToFail.class)
class EventIdsIssues {
    @Test
    void anIdFromTheMiddleOfABulkAppendIsNotStoredAgain() {
        var cluster = SimulatedCluster.of(1);
        SimNode node = cluster.addNode("a", new Hardware("zone", 1, 8 << 20, false));
        cluster.startAll();
        SimStream stream = cluster.createStreamOn("a");
        String[] texts = Collections.nCopies(2_000, "").toArray(String[]::new);
        List<Append> batches = Stream.generate(() -> stream.prepare(Request.ANY_POSITION, texts))
                .limit(20)
                .toList();
        batches.forEach(batch -> assumeTrue(cluster.await(stream.send(batch)) == SimClient.Outcome.STORED));

        Append part = stream.history().prepare(batches.getLast().events().subList(1_000, 1_001), Request.ANY_POSITION);
        cluster.await(node.door().append(stream, part, true));

        assertThat(stream.inspectOn("a").committedEnd()).as("events").isEqualTo(40_000);
    }
}
