package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.streamlift.kurrent.grpc.Receiver;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Target;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** No message is turned into far more memory than it was charged for. */
class SwellingMessagesTest {
    @Test
    void aMethodWithoutEventsTakesOnlySmallMessages() {
        byte[] prefix = ByteBuffer.allocate(5)
                .putInt(1, Receiver.SMALL_MESSAGE_BYTES + 1)
                .array();
        for (String method : List.of(
                "gossip.Gossip/Read",
                "server_features.ServerFeatures/GetSupportedMethods",
                "streams.Streams/Read",
                "streams.Streams/Delete")) {
            assertThat(answerTo(GrpcFuzzTest.callPath("/event_store.client." + method, prefix)))
                    .contains("4096 bytes at most");
        }
    }

    @Test
    void theUnknownFieldsOfATargetAreNotKept() throws InvalidProtocolBufferException {
        byte[] twoEmptyGroupsInTheTarget = {0x12, 4, 0x7b, 0x7c, 0x7b, 0x7c};

        BatchPart part =
                new EventsMessage(twoEmptyGroupsInTheTarget, BatchPart.EVENTS_FIELD_NUMBER).rest(BatchPart.parser());

        assertThat(Wire.valuesOf(part.getTarget()))
                .isEqualTo(Target.newBuilder().setStream(GrpcFuzzTest.name("")).build());
    }

    @Test
    void anEventWithManyPropertiesIsRefusedUnparsed() {
        NewEvent.Builder event = NewEvent.newBuilder().setId(Wire.id(new UUID(1, 2), true));
        for (int i = 0; i < 200; i++) {
            event.putProperties("p" + i, "");
        }
        BatchPart part = BatchPart.newBuilder()
                .setAppend(event.getId())
                .setTarget(Target.newBuilder().setStream(GrpcFuzzTest.name("a")).setAnything(Wire.NOTHING))
                .addEvents(event)
                .setLast(true)
                .build();

        assertThat(answerTo(GrpcFuzzTest.call("BatchAppend", GrpcFuzzTest.body(part))))
                .contains("100 fields at most");
    }

    private static String answerTo(byte[] frames) {
        return GrpcFuzzTest.answerTo(frames, () -> true, GrpcFuzzTest.CLIENT);
    }
}
