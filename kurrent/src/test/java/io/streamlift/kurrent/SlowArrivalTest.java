package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.streamlift.client.core.Consent;
import io.streamlift.gateway.InputWatch;
import io.streamlift.gateway.Standstills;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.DeleteRequest;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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

    @Test
    void aStandstillBeforeAnAppendOfABatchBeganIsNotHeldAgainstIt() {
        NewEvent event =
                NewEvent.newBuilder().setId(Wire.id(new UUID(1, 2), true)).build();
        byte[] body = GrpcFuzzTest.body(BatchPart.newBuilder()
                .setAppend(event.getId())
                .setTarget(target)
                .addEvents(event)
                .setLast(true)
                .build());
        OneOldPart oldHeaders = new OneOldPart(0, Duration.ofMillis(500));
        long before = System.nanoTime();

        var _ = GrpcFuzzTest.answerTo(
                GrpcFuzzTest.call("BatchAppend", body), () -> true, GrpcFuzzTest.CLIENT, oldHeaders);

        assertThat(oldHeaders.guardedSince).singleElement().matches(nanos -> nanos - before >= 0);
    }

    private static String answerTo(String method, byte[] body, int oldPart) {
        return GrpcFuzzTest.answerTo(
                GrpcFuzzTest.call(method, body),
                () -> true,
                GrpcFuzzTest.CLIENT,
                new OneOldPart(oldPart, Duration.ofMinutes(5)));
    }

    /** The headers are part 0, and each message is another. */
    private static final class OneOldPart extends ChannelInboundHandlerAdapter implements InputWatch, Standstills {
        final List<Long> guardedSince = new ArrayList<>();
        private final Duration age;
        private int partsBefore;

        OneOldPart(int partsBefore, Duration age) {
            this.age = age;
            this.partsBefore = partsBefore;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            context.channel().attr(KEY).set(this);
        }

        @Override
        public CompletableFuture<Boolean> since(long nanos) {
            return CompletableFuture.completedFuture(false);
        }

        @Override
        public Consent guard(long begunNanos, Consent given) {
            guardedSince.add(begunNanos);
            return given;
        }

        @Override
        public long arrivedNanos() {
            return System.nanoTime() - (partsBefore-- == 0 ? age.toNanos() : 0);
        }

        @Override
        public boolean isAlert() {
            return true;
        }
    }
}
