package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A client that gives up in the midst of an append may end its side of the call as usual, and only then cancel. */
class AppendCallTest {
    private final AtomicInteger appends = new AtomicInteger();

    @Test
    void anAppendThatIsEndedAndThenCancelledIsNotStored() throws IOException {
        try (ScriptedNode node = new ScriptedNode(this::store);
                RawCaller caller = new RawCaller(node)) {
            caller.send(GrpcFuzzTest.call("Append", GrpcFuzzTest.bodies().getFirst()));

            // The answer to a ping goes ahead of the reset, which is queued already.
            RawCaller.Frame first = caller.awaitPingOrEnd();
            assertThat(first.isPing()).as("the node waits for the caller").isTrue();
            caller.answer(first);
            RawCaller.Frame second = caller.awaitPingOrEnd();
            assertThat(second.isPing()).as("it still waits").isTrue();
            caller.cancel();
            caller.answer(second);
        }

        assertThat(appends).hasValue(0);
    }

    @Test
    void oneThatIsNotCancelledIs() throws IOException {
        try (ScriptedNode node = new ScriptedNode(this::store);
                RawCaller caller = new RawCaller(node)) {
            caller.send(GrpcFuzzTest.call("Append", GrpcFuzzTest.bodies().getFirst()));

            var _ = caller.awaitEnd();
        }

        assertThat(appends).hasValue(1);
    }

    private Response store(Request request) {
        appends.incrementAndGet();
        return new Response.Appended(request.id(), 4, 5);
    }
}
