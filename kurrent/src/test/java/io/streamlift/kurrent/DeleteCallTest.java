package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.kurrent.schema.DeleteRequest;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeleteCallTest {
    /** A TCP proxy that has held the request up passes on its bytes, but cannot answer a ping for a caller that has gone. */
    @ParameterizedTest
    @ValueSource(strings = {"Delete", "Tombstone"})
    void nothingIsDeletedUntilTheCallerShowsThatItIsStillThere(String method) throws IOException {
        AtomicInteger requests = new AtomicInteger();
        var deletion = DeleteRequest.newBuilder()
                .setTarget(Target.newBuilder().setStream(GrpcFuzzTest.name("s")).setAnything(Wire.NOTHING));
        try (ScriptedNode node = new ScriptedNode(request -> {
                    requests.incrementAndGet();
                    return new Response.Failure(request.id(), ErrorCode.DENIED, "it got as far as the leader");
                });
                RawCaller caller = new RawCaller(node)) {
            caller.send(GrpcFuzzTest.call(method, GrpcFuzzTest.body(deletion.build())));

            assertThat(caller.awaitPingOrEnd().isPing()).isTrue();
        }

        assertThat(requests).hasValue(0);
    }
}
