package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What shows as a stream's metadata has been put in force. */
class MetadataStreamTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a");

    @Test
    void aPlainAppendIsRefused() {
        assertThat(append())
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID));
    }

    @Test
    void soIsARevisionThatNoOtherCouldFollow() {
        SimStream stream = cluster.createStreamOn("a");
        var metadata =
                new StreamMetadata(Long.MAX_VALUE, 0, new Event(new UUID(1, 1), "", new byte[0], new byte[9], false));
        var set = new Request.Retain(
                1,
                stream.name(),
                0,
                true,
                stream.record().epoch(),
                Request.ANY_POSITION,
                Retention.EVERYTHING,
                true,
                metadata,
                Request.Retain.Intent.UNSAID);

        assertThat(answerTo(set))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void wheneverTheLeaderOrTheRegistryDiesASetIsMadeWholeOrNotAtAll(boolean leaderDies) {
        Set<Boolean> outcomes = new HashSet<>();
        for (int micros = 0; micros < 80_000; micros += 2_000) {
            SimulatedCluster three = SimulatedCluster.of(micros, "a", "b", "c");
            SimStream stream = three.createStreamOn("a");
            stream.appendAndAwaitAck("first", "second");
            stream.moveAndAwaitSettled("a", "b", "c");
            var metadata = new StreamMetadata(0, 0, new Event(new UUID(1, 1), "", new byte[0], new byte[9], false));
            var change = new RetentionChange(0, new RetentionChange.Limits(0, 1), false).with(metadata);
            var _ = stream.retain(
                    Request.ANY_POSITION, change.onlyIn(stream.record().epoch()));
            three.runFor(Duration.ofNanos(1_000L * micros));

            if (leaderDies) {
                three.node("a").crash();
            } else {
                three.registry().stop();
            }
            three.runFor(Duration.ofSeconds(100));
            three.healAndVerify();

            var shown = (RegistryReply.Metadata)
                    three.registry().administer(new AdminRequest.GetMetadata(stream.name(), null));
            boolean made = metadata.equals(shown.latest());
            assertThat(stream.readAll().size() == 1).as("the count is in force").isEqualTo(made);
            outcomes.add(made);
        }
        assertThat(outcomes)
                .as("some faults came before the set was made, and some after")
                .hasSize(2);
    }

    @Test
    void whatTheFirstReleaseKeptCannotBeReadOnceItsStreamIsDeletedForGood() {
        SimStream owner = cluster.stream("s");
        owner.appendAndAwaitAck("first");
        StreamName old = cluster.stream("s$$").name();
        Request read = new Request.Read(1, old, 0, true, 0, 1, false);
        Request follow = new Request.Subscribe(1, old, 0, true, 0, 0, true);
        assertThat(answerTo(follow)).isInstanceOf(Response.Subscribed.class);

        owner.retainAndAwait(new RetentionChange(Request.END, null, true));

        assertThat(answerTo(read))
                .isInstanceOfSatisfying(
                        Response.Page.class,
                        page -> assertThat(page.events().count()).isZero());
        assertThat(answerTo(follow))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DELETED));
    }

    private Response append() {
        var stream = cluster.stream("s$$");
        EventBlock events = EventBlock.of(stream.prepare(0, "limits").events());
        return answerTo(new Request.Append(1, stream.name(), 0, true, 0, events));
    }

    private Response answerTo(Request request) {
        byte[] sent = ClientCodec.encodeRequests(List.of(request));
        List<Response> answers = new ArrayList<>();
        cluster.node("a").door().connect(answers::add).accept(ClientCodec.decodeRequests(sent, answers::add));
        cluster.runUntil(() -> answers.stream().anyMatch(MetadataStreamTest::isFinal));
        return answers.stream().filter(MetadataStreamTest::isFinal).findFirst().orElseThrow();
    }

    private static boolean isFinal(Response answer) {
        return answer.id() == 1 && !(answer instanceof Response.Deferred);
    }
}
