package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What shows as a stream's metadata has been written by someone who also puts it in force. */
class MetadataStreamTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a");

    @Test
    void aPlainAppendIsRefused() {
        assertThat(append(false))
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID));
        assertThat(append(true)).isEqualTo(new Response.Appended(1, 0, 1));
    }

    private Response append(boolean setsMetadata) {
        var stream = cluster.stream("s$$");
        EventBlock events = EventBlock.of(stream.prepare(0, "limits").events());
        byte[] sent = ClientCodec.encodeRequests(
                List.of(new Request.Append(1, stream.name(), 0, true, 0, events, setsMetadata)));
        List<Response> answers = new ArrayList<>();
        cluster.node("a").door().connect(answers::add).accept(ClientCodec.decodeRequests(sent, answers::add));
        cluster.runUntil(() -> answers.stream().anyMatch(MetadataStreamTest::isFinal));
        return answers.stream().filter(MetadataStreamTest::isFinal).findFirst().orElseThrow();
    }

    private static boolean isFinal(Response answer) {
        return answer.id() == 1 && !(answer instanceof Response.Deferred);
    }
}
