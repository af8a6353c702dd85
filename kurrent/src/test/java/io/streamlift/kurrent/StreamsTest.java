package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Events;
import io.streamlift.gateway.access.Auditor;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StreamsTest {
    @Test
    void anAppendThatRecreatedAStreamIsRecognisedOnceItsIdIsForgotten() throws IOException {
        // The stream was deleted at 1, and the append then took that position. The node knows it only there.
        try (ScriptedNode node = new ScriptedNode(request -> switch (request) {
            case Request.Append append when append.expected() == 1 -> new Response.Appended(request.id(), 1, 2);
            case Request.Append _ -> new Response.WrongPosition(request.id(), 2);
            default -> ScriptedNode.retained(request, Retention.EVERYTHING.from(1), 2);
        })) {
            Streams.Outcome outcome = node.streams()
                    .append("s", new Expectation(0), List.of(Events.json("t", "{}")))
                    .join();

            assertThat(outcome).isEqualTo(new Streams.Outcome(true, 2));
        }
    }

    @Test
    void deletingAStreamThatDoesNotExistTakesANewEpoch() throws IOException {
        AtomicInteger epoch = new AtomicInteger(1);
        try (ScriptedNode node = new ScriptedNode(request -> {
            epoch.addAndGet(((Request.Retain) request).onlyAsks() ? 0 : 1);
            var record = new StreamRecord(epoch.get(), NodeList.of(1), NodeList.EMPTY);
            return new Response.Retained(request.id(), record, 0, 0);
        })) {
            Streams.Outcome outcome = node.streams()
                    .delete("s", new Expectation(Request.ANY_POSITION), false, Auditor.NONE)
                    .join();

            assertThat(outcome).isEqualTo(new Streams.Outcome(true, 0));
            assertThat(epoch).hasValue(2);
        }
    }
}
