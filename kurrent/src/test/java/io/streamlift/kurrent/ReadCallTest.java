package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Events;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.EventBlock;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReadCallTest {
    @Test
    void aReadOfAStreamThatKeepsGrowingEndsWhereTheStreamDid() throws IOException {
        EventBlock event = EventBlock.of(List.of(Events.json("t", "1")));
        var query = ReadRequest.Query.newBuilder()
                .setCount(100)
                .setStream(ReadRequest.Start.newBuilder()
                        .setStream(GrpcFuzzTest.name("s"))
                        .setBeginning(Wire.NOTHING));
        try (ScriptedNode node = new ScriptedNode(request -> request instanceof Request.Read read
                        ? new Response.Page(request.id(), read.from(), event)
                        : ScriptedNode.retained(request, Retention.EVERYTHING, 5));
                RawCaller caller = new RawCaller(node)) {
            caller.send(GrpcFuzzTest.call(
                    "Read",
                    GrpcFuzzTest.body(ReadRequest.newBuilder().setQuery(query).build())));

            assertThat(caller.awaitMessages()).hasSize(5);
        }
    }

    @Test
    void aStreamThatIsCreatedAnewDuringAReadIsNotShownAsEmpty() throws IOException {
        // It was deleted at 1, and the append comes just after the first page.
        AtomicBoolean appended = new AtomicBoolean();
        EventBlock event = EventBlock.of(List.of(Events.json("t", "\"anew\"")));
        try (ScriptedNode node = new ScriptedNode(request -> request instanceof Request.Read
                ? new Response.Page(request.id(), 1, appended.getAndSet(true) ? event : EventBlock.EMPTY)
                : ScriptedNode.retained(request, Retention.EVERYTHING.from(1), 2))) {
            var query = ReadRequest.Query.newBuilder()
                    .setCount(1)
                    .setStream(ReadRequest.Start.newBuilder()
                            .setStream(GrpcFuzzTest.name("s"))
                            .setBeginning(Wire.NOTHING));
            try (RawCaller caller = new RawCaller(node)) {
                caller.send(GrpcFuzzTest.call(
                        "Read",
                        GrpcFuzzTest.body(
                                ReadRequest.newBuilder().setQuery(query).build())));

                assertThat(caller.awaitEnd()).contains("anew");
            }
        }
    }
}
