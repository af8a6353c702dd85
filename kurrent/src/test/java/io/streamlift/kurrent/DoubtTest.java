package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.StreamliftClient;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.DeleteRequest;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Target;
import java.nio.ByteBuffer;
import java.util.UUID;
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
    void aSecondMessageDoesNotDenyADeletion() {
        DeleteRequest request = DeleteRequest.newBuilder().setTarget(target).build();

        assertThat(answerTo("Delete", GrpcFuzzTest.body(request, request))).contains(UNKNOWN);
    }

    private String answerTo(String method, byte[] body) {
        return GrpcFuzzTest.answerTo(GrpcFuzzTest.call(method, body), () -> true, unreachable);
    }
}
