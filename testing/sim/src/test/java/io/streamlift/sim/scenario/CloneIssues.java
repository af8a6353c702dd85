package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** As in {@link CloneTest}, but a snapshot of the witness is started too. */
@ExtendWith(ExpectedToFail.class)
class CloneIssues {
    @Test
    void aPositionHasOneWinnerThoughANodeAndItsWitnessAreBothStartedFromSnapshots() {
        var cluster = SimulatedCluster.of(1, "a", "b");
        SimStream stream = cluster.createStreamOn("a");
        stream.appendAndAwaitAck("base");
        cluster.runFor(ofSeconds(2));
        List<SimNode> originals = List.of(cluster.node("a"), cluster.node("b"));
        List<SimNode> clones = originals.stream()
                .map(node -> node.cloneAs(node.name() + "-clone"))
                .toList();
        for (SimNode original : originals) {
            cluster.cut(original.endpoint(), cluster.registry().endpoint());
            clones.forEach(clone -> cluster.cut(original.endpoint(), clone.endpoint()));
        }
        clones.forEach(SimNode::start);
        cluster.runUntil(() -> clones.stream().allMatch(SimNode::isServing));
        cluster.runFor(ofSeconds(1));
        Response first = cluster.await(clones.getFirst().door().append(stream, stream.prepare(1, "on the copy"), true));
        assumeTrue(first instanceof Response.Appended);

        // Past the checks of the door, which would report the fork as a violation.
        List<Response> answers = new ArrayList<>();
        EventBlock rival = EventBlock.of(stream.prepare(1, "on the original").events());
        originals
                .getFirst()
                .door()
                .connect(answers::add)
                .accept(List.of(new Request.Append(1, stream.name(), 0, true, 1, rival)));
        cluster.runFor(ofSeconds(10));

        assertThat(answers)
                .as("the original's answer for the same position")
                .noneMatch(Response.Appended.class::isInstance);
    }
}
