package io.streamlift.sim.scenario;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.node.log.Creations;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What is promised of a retry that comes very late, and of a change that ended "unknown" and is made afterwards. */
class LateChangesTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aConditionalRetryEndsUnknownOnceItsEventHasBeenFreed() {
        Append append = stream.prepare(0, "x".repeat(20_000));
        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
        stream.appendAndAwaitAck("kept");
        stream.retainAndAwait(new RetentionChange(1, null, false));
        cluster.runFor(ofMinutes(10));

        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.UNKNOWN);
        assertThat(stream.readAll()).containsExactly("kept");
    }

    /** A gRPC append that expects no stream is made again at the end of one that has been emptied. */
    @Test
    void aLateRetryOfACreationIsNewOnlyIfMoreHaveFollowedThanAStreamRemembers() {
        List<Append> creations = new ArrayList<>();
        for (int position = 0; position < Creations.MAX_KEPT + 4; position++) {
            creations.add(stream.prepare(position, "deleted"));
            assertThat(cluster.await(stream.send(creations.getLast()))).isEqualTo(SimClient.Outcome.STORED);
            stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        }
        cluster.runFor(ofMinutes(10));
        int end = creations.size();

        assertThat(answerToRetry(creations.get(end - Creations.MAX_KEPT), end))
                .isEqualTo(new Response.Failure(1, ErrorCode.UNKNOWN, Response.Failure.PLACE_IS_GONE));
        assertThat(answerToRetry(creations.get(1), end)).isEqualTo(new Response.Appended(1, end, end + 1));
    }

    @Test
    void aTruncationThatEndedUnknownTakesOnlyWhatItNamedWhenItIsMadeLater() {
        leaveATruncationUnderWay();
        stream.appendAndAwaitAck("third");

        awaitTheSlowCommit();

        assertThat(stream.readAll()).containsExactly("second", "third");
    }

    @Test
    void aChangeThatIsAnsweredShutsItOut() {
        leaveATruncationUnderWay();
        cluster.registry().slowBy(ofSeconds(0));
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, 100), false));

        awaitTheSlowCommit();

        assertThat(stream.readAll()).containsExactly("first", "second");
    }

    /** The registry will take two minutes to commit it, and its leader dies before it has told the other members. */
    private void leaveATruncationUnderWay() {
        stream.appendAndAwaitAck("first", "second");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(3));
        List<RecordChange> asked = new ArrayList<>();
        cluster.registry().onAsked(asked::add);
        cluster.registry().slowBy(ofMinutes(2));
        var truncation = stream.retain(Request.ANY_POSITION, new RetentionChange(1, null, false));
        cluster.runUntil(() -> !asked.isEmpty());
        cluster.node("a").crash();
        assertThat(cluster.await(truncation))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNKNOWN));
        assertThat(stream.readAll()).contains("first");
    }

    /** A change that changes nothing then makes the leader learn the record. */
    private void awaitTheSlowCommit() {
        cluster.runFor(ofMinutes(3));
        cluster.registry().slowBy(ofSeconds(0));
        stream.retainAndAwait(new RetentionChange(0, null, false));
    }

    private Response answerToRetry(Append creation, long end) {
        List<Response> answers = new ArrayList<>();
        var retry = new Request.Append(1, stream.name(), 0, true, end, EventBlock.of(creation.events()));
        cluster.node("a").door().connect(answers::add).accept(List.of(retry));
        cluster.runUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }
}
