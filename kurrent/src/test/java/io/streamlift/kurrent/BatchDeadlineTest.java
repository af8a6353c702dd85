package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.StreamliftClient;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.kurrent.schema.Time;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Each append of a BatchAppend is held to its own deadline. */
class BatchDeadlineTest {
    private static final String TOO_LATE = "its deadline passed";

    @Test
    void anAppendWhoseDeadlineHasPassedIsNotStarted() {
        StreamliftClient closed = GrpcFuzzTest.CLIENT;
        assertThat(answerTo(closed, target().setAnswerBy(Wire.time(Instant.now().minusMillis(1)))))
                .contains(TOO_LATE);
        assertThat(answerTo(closed, within(Time.newBuilder().setNanos(1)))).contains(TOO_LATE);
        assertThat(answerTo(closed, within(Time.newBuilder().setNanos(-1_000_000))))
                .as("what .NET sends for no deadline")
                .contains("the client is closed");
    }

    @Test
    void anAppendThatWaitsBehindASlowOneIsAnsweredAtItsOwnDeadline() {
        try (StreamliftClient unreachable = StreamliftClient.connect("127.0.0.1:1")) {
            assertThat(answerTo(unreachable, target(), within(Time.newBuilder().setNanos(200_000_000))))
                    .contains(TOO_LATE);
        }
    }

    private static Target.Builder target() {
        return Target.newBuilder().setStream(GrpcFuzzTest.name("a")).setAnything(Wire.NOTHING);
    }

    private static Target.Builder within(Time.Builder time) {
        return target().setAnswerWithin(time);
    }

    private static String answerTo(StreamliftClient client, Target.Builder... targets) {
        BatchPart[] parts = new BatchPart[targets.length];
        for (int i = 0; i < parts.length; i++) {
            NewEvent event =
                    NewEvent.newBuilder().setId(Wire.id(new UUID(1, i), true)).build();
            parts[i] = BatchPart.newBuilder()
                    .setAppend(event.getId())
                    .setTarget(targets[i])
                    .addEvents(event)
                    .setLast(true)
                    .build();
        }
        return GrpcFuzzTest.answerTo(GrpcFuzzTest.call("BatchAppend", GrpcFuzzTest.body(parts)), () -> true, client);
    }
}
