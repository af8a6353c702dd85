package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.node.log.Creations;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A deletion neither keeps a retry from its answer, nor leaves anything to be lost. */
@ExtendWith(ExpectedToFail.class)
class RetentionIssues {

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b");

    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aConditionalRetryGetsItsFirstAnswerAfterItsEventHasBeenFreed() {
        Append append = stream.prepare(0, "x".repeat(20_000));
        assumeTrue(cluster.await(stream.send(append)) == SimClient.Outcome.STORED);
        stream.appendAndAwaitAck("kept");
        stream.retainAndAwait(new RetentionChange(1, null, false));
        cluster.runFor(ofMinutes(10));

        assertThat(cluster.await(stream.send(append))).as("the retry").isEqualTo(SimClient.Outcome.STORED);
    }

    /** A gRPC append that expects no stream is made again at the end of one that has been emptied. */
    @Test
    void aLateRetryOfACreationIsNotStoredHoweverManyHaveFollowed() {
        List<Append> creations = new ArrayList<>();
        for (int position = 0; position < Creations.MAX_KEPT + 4; position++) {
            creations.add(stream.prepare(position, "deleted"));
            assumeTrue(cluster.await(stream.send(creations.getLast())) == SimClient.Outcome.STORED);
            stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        }
        cluster.runFor(ofMinutes(10));
        var retry = new Request.Append(
                1,
                stream.name(),
                0,
                true,
                creations.size(),
                EventBlock.of(creations.get(1).events()));

        assertThat(answerTo(retry)).isNotInstanceOf(Response.Appended.class);
    }

    @Test
    void aTruncationThatEndedUnknownDoesNotLandAfterAnotherLeaderHasServed() {
        SimulatedCluster three = SimulatedCluster.of(1, "a", "b", "c");
        SimStream replicated = three.createStreamOn("a");
        replicated.appendAndAwaitAck("first", "second");
        replicated.moveAndAwaitSettled("a", "b", "c");
        three.runFor(ofSeconds(3));
        List<RecordChange> asked = new ArrayList<>();
        three.registry().onAsked(asked::add);
        three.registry().slowBy(ofMinutes(2));
        var truncation = replicated.retain(Request.ANY_POSITION, new RetentionChange(1, null, false));
        three.runUntil(() -> !asked.isEmpty());
        three.node("a").crash();
        assumeTrue(!(three.await(truncation) instanceof Response.Retained), "the truncation ends unknown");
        assumeTrue(replicated.readAll().contains("first"));

        three.runFor(ofMinutes(3));
        three.registry().slowBy(ofSeconds(0));
        replicated.retainAndAwait(new RetentionChange(0, null, false));

        assertThat(replicated.readAll()).contains("first");
    }

    private Response answerTo(Request request) {
        List<Response> answers = new ArrayList<>();
        cluster.node("a").door().connect(answers::add).accept(List.of(request));
        cluster.runUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }
}
