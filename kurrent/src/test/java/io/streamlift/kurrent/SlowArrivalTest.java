package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.streamlift.kurrent.grpc.InputWatch;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.DeleteRequest;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Target;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A change whose parts are minutes apart is timed from the first. */
class SlowArrivalTest {
    private static final String TOO_LATE = "its deadline passed";

    private final Target target = Target.newBuilder()
            .setStream(GrpcFuzzTest.name("a"))
            .setAnything(Wire.NOTHING)
            .build();

    @Test
    void aDeletionIsTimedFromItsHeaders() {
        assertThat(answerTo(
                        "Delete",
                        GrpcFuzzTest.body(
                                DeleteRequest.newBuilder().setTarget(target).build()),
                        0))
                .contains(TOO_LATE);
    }

    @Test
    void anAppendOfABatchIsTimedFromItsFirstPart() {
        NewEvent event =
                NewEvent.newBuilder().setId(Wire.id(new UUID(1, 2), true)).build();
        BatchPart.Builder part = BatchPart.newBuilder().setAppend(event.getId());
        byte[] body = GrpcFuzzTest.body(
                part.clone().setTarget(target).addEvents(event).build(),
                part.setLast(true).build());

        assertThat(answerTo("BatchAppend", body, 1)).contains(TOO_LATE);
    }

    private static String answerTo(String method, byte[] body, int oldPart) {
        return GrpcFuzzTest.answerTo(
                GrpcFuzzTest.call(method, body), () -> true, GrpcFuzzTest.CLIENT, new OneOldPart(oldPart));
    }

    /** The headers are part 0, and each message is another. */
    private static final class OneOldPart extends ChannelInboundHandlerAdapter implements InputWatch {
        private int partsBefore;

        OneOldPart(int partsBefore) {
            this.partsBefore = partsBefore;
        }

        @Override
        public long arrivedNanos() {
            return System.nanoTime() - (partsBefore-- == 0 ? TimeUnit.MINUTES.toNanos(5) : 0);
        }

        @Override
        public boolean isAlert() {
            return true;
        }
    }
}
