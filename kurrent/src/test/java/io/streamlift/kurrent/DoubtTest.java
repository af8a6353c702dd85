package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.StreamliftClient;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.DeleteRequest;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.protocol.client.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Whatever ends a call while one of its changes is under way, it ends as unknown. */
class DoubtTest {
    private static final String UNKNOWN = "the outcome is unknown";

    private final StreamliftClient unreachable = StreamliftClient.connect("127.0.0.1:1");
    private final Target target = Target.newBuilder()
            .setStream(GrpcFuzzTest.name("a"))
            .setAnything(Wire.NOTHING)
            .build();

    @AfterEach
    void close() {
        unreachable.close();
    }

    @Test
    void aMalformedMessageDoesNotDenyTheAppendsBeforeIt() {
        NewEvent event =
                NewEvent.newBuilder().setId(Wire.id(new UUID(1, 2), true)).build();
        byte[] sound = GrpcFuzzTest.body(BatchPart.newBuilder()
                .setAppend(event.getId())
                .setTarget(target)
                .addEvents(event)
                .setLast(true)
                .build());
        byte[] withoutId = GrpcFuzzTest.body(BatchPart.getDefaultInstance());

        assertThat(answerTo("BatchAppend", withoutId))
                .contains("must be a UUID")
                .doesNotContain(UNKNOWN);
        assertThat(answerTo(
                        "BatchAppend",
                        ByteBuffer.allocate(sound.length + withoutId.length)
                                .put(sound)
                                .put(withoutId)
                                .array()))
                .contains(UNKNOWN);
    }

    @Test
    void aSecondMessageDoesNotDenyADeletion() throws IOException {
        byte[] request =
                GrpcFuzzTest.body(DeleteRequest.newBuilder().setTarget(target).build());
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        try (ScriptedNode node = new ScriptedNode(asked -> {
                    begun.complete(true);
                    return new Response.Deferred(asked.id(), false);
                });
                RawCaller caller = new RawCaller(node)) {
            caller.open("Delete");
            caller.sendMessages(request);
            caller.answer(caller.awaitPingOrEnd());
            caller.answer(caller.awaitPingOrEnd());
            begun.join();

            caller.sendMessages(request);

            assertThat(caller.awaitEnd()).contains(UNKNOWN);
        }
    }

    private String answerTo(String method, byte[] body) {
        return GrpcFuzzTest.answerTo(GrpcFuzzTest.call(method, body), () -> true, unreachable);
    }
}
